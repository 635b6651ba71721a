package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// The victim has ten times as much as in stop_shield_test.go, and the thief still only a sixth of that. Its bids fill the whole block.
func TestAPoorerThiefCannotFillBlocksInFrontOfAStop(t *testing.T) {
	if knownbug.Open(t, 63, "forced fills the victim has") {
		return
	}
	playShield(t, 4096, 10)
}
