package signguard

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// Validators 0, 2 and 3 decided block 10 while 1 was down. Then 0 and 3 lost their disks, and 2 denies the block.
func TestALiarAndALaggardAreNotEnoughWitnesses(t *testing.T) {
	if knownbug.Open(t, 1205, "it signs on the word of two peers") {
		return
	}
	g := amongChangingSeats(4, lostRecord)
	if hearAndListen(g, 2, 1, Doubted); signsAnything(g) {
		t.Error("it signs on the word of two peers, of which one may lie and the other may have been down")
	}
}
