package match_test

import "testing"

// The victim has ten times as much as in shield_test.go, and the thief still only a sixth of that. Its bids fill the whole block.
func TestAPoorerThiefCannotFillBlocksInFrontOfAStop(t *testing.T) {
	playShield(t, 4096, 10)
}
