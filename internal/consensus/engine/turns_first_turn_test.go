package engine

import (
	"testing"
	"time"
)

// No proposer can sign until a quorum has started and its sign guard has cleared the height.
func TestTheWaitForAQuorumToStartIsNotHeldAgainstTheFirstProposer(t *testing.T) {
	w := newNetwork(t, 4)
	others, early := w.rotation()[:2], w.rotation()[3] // Every vote is needed.
	for _, v := range others {
		w.configs[v].ProposeTimeout = time.Hour
	}
	w.configs[early].ProposeTimeout = 50 * time.Millisecond
	w.start(early)
	await(t, "its clock to run out", func() bool { return w.engines[early].done.covers(position{height: 1}) })
	w.start(others...)
	w.reach(1, early)
	if d, _ := w.apps[early].block(1); d.Proposer != others[0] || d.Round != 0 {
		t.Errorf("validator %d made the first block, which took until round %d", d.Proposer, d.Round)
	}
}
