package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// No validator is faulty, all report in every block, and no cancel is backed up. The hosts are only slow.
func TestSlowBlocksAreNotCancelOnlyForEver(t *testing.T) {
	t.Run("control: they come 4 s apart", func(t *testing.T) {
		expectShortSpells(t, 4*unit.Second)
	})
	t.Run("they come 6 s apart", func(t *testing.T) {
		if knownbug.Open(t, 113, "cancel-only for") {
			return
		}
		expectShortSpells(t, 6*unit.Second)
	})
}

// expectShortSpells requires that after a halt, blocks at that pace are never cancel-only for much longer than maxSpell.
func expectShortSpells(t *testing.T, pace unit.Time) {
	c := newModeChain()
	if !c.block(60*unit.Second, validators, 0) {
		t.Fatal("the first block after a halt may trade")
	}
	var spell, longest unit.Time
	for range 100 {
		if c.block(pace, validators, 0) {
			spell += pace
		} else {
			spell = 0
		}
		longest = max(longest, spell)
	}
	if longest > maxSpell+pace {
		t.Errorf("blocks were cancel-only for %v at a stretch", longest.Duration())
	}
}
