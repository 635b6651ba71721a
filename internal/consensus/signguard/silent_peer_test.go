package signguard

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// The peers had precommitted block 10 before the validator heard them.
func TestOneSilentPeerDoesNotStopAValidatorThatCameBackToALock(t *testing.T) {
	if knownbug.Open(t, 136, "it still waits for") {
		return
	}
	g := past{locked: 6, lost: 3}.guard()
	if g.SittingOut() {
		t.Fatal("it has not come back")
	}
	if !signsAtSecondHeight(g, 2) {
		t.Errorf("the chain needs its vote, and after an hour it still waits for %v", g.Unheard())
	}
}
