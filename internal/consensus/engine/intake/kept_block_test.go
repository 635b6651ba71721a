package intake

import (
	"testing"

	"github.com/cometbft/cometbft/types"
)

// An endorsed block gets prevotes though its cut is outdated, since an honest validator may be locked on it. So liars
// can keep a block for a later round, but only one that an honest validator prevoted for while its cut was fresh.
func TestLiarsCanKeepABlockOnlyIfAnHonestValidatorPrevotedForIt(t *testing.T) {
	const liars = 2
	for prevotes, want := range map[int]bool{liars: false, liars + 1: true} {
		p := newPoll()
		for v := range prevotes {
			p.send(v, p.prevote(v, testHeight, 0, "kept"))
		}
		for v := range 7 {
			vote := p.prevote(v, testHeight, 1, "kept")
			if v >= liars {
				vote.BlockID = types.BlockID{}
			}
			p.send(v, p.sign(vote))
		}
		if got := p.Endorsed(idOf("kept").Hash, p.counted, 2); got != want {
			t.Errorf("after %d prevotes, the block is endorsed two rounds later: %v", prevotes, got)
		}
	}
}
