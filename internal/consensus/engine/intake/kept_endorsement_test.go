package intake

import (
	"testing"

	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// A liar shows its block to one honest validator while the cut is fresh, and the round fails. Rounds later another liar
// proposes it again. Every voter finds the cut outdated, but an endorsed block gets its prevote all the same.
func TestLiarsCannotKeepAnEndorsementForALaterRound(t *testing.T) {
	if knownbug.Open(t, 67, "is still endorsed") {
		return
	}
	p := newPoll()
	for _, liarsAndOneMore := range []int{0, 1, 2} {
		p.send(liarsAndOneMore, p.prevote(liarsAndOneMore, testHeight, 0, "kept"))
	}
	for honest := 2; honest < 7; honest++ {
		vote := p.prevote(honest, testHeight, 1, "")
		vote.BlockID = types.BlockID{}
		p.send(honest, p.sign(vote))
	}
	if p.Endorsed(idOf("kept").Hash, p.counted, 2) {
		t.Error("a block on which nobody can be locked is still endorsed two rounds later")
	}
}
