package liar

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// The lies in this file use up the honest validators' timeout, which a liar knows from the rota.

// lastMomentMargin is how long before the timeout a liar sends its block. The others give the round up only once their
// notices have crossed the network, and the block has that time for its own journey.
const lastMomentMargin = 30 * time.Millisecond

func (t *turn) sleepUntilLastMoment() {
	due := t.began
	if earliest := t.Head.Load().Earliest().Clock(); earliest.After(due) {
		due = earliest
	}
	_ = watch.Sleep(t.ctx, time.Until(due.Add(t.Turn().Timeout-lastMomentMargin))) // It ends early once the others have left.
}

// uselessBlock has a cut witnessed that reads nothing. Such a cut is level, and its block is not an empty one.
func (t *turn) uselessBlock() [][]byte {
	nothing := block.Cut(t.state.Cut())
	t.lanes.hiding.Store(&nothing)
	defer t.lanes.hiding.Store(nil)
	return t.App.Propose(t.ctx, uint64(t.height), t.round)
}

// stallInside proposes a useless block at the last moment at which it still commits.
func (t *turn) stallInside() ([][]byte, bool) {
	txs := t.uselessBlock()
	t.sleepUntilLastMoment()
	return txs, true
}

// stallSplit sends a useless block to half of the validators at the last moment. Their votes then disagree with the
// others', and both sides wait for more.
func (t *turn) stallSplit() ([][]byte, bool) {
	t.consensus.split(int64(t.height), t.round, (*consensus).sendToHalf)
	return t.stallInside()
}

// stallBeyond has had a true block witnessed, and does not propose it while anyone is waiting.
func (t *turn) stallBeyond() ([][]byte, bool) {
	<-t.ctx.Done()
	return nil, true
}
