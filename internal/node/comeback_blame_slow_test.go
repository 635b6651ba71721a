package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 105. After a restart of all, nobody witnesses a cut until the gap counts as a halt. That is no proposer's fault.
func TestTheWaitForWitnessesAfterARestartIsNotHeldAgainstProposers(t *testing.T) {
	n := newComebackNetwork(t)
	haltGap := genesis.DefaultRules().HaltGap
	n.configs[0].Genesis.Rules.HaltGap = haltGap
	all := []int{0, 1, 2, 3}
	n.start(all...)
	n.ready(all...)
	n.pass(0, 8)
	waitEnds := (unit.Time(n.status(0).GetTime()) + haltGap).Clock()
	n.stop(all...)

	var judge atomic.Pointer[node]
	n.configs[0].Taps.App = func(inner engine.App, _ Parts) engine.App {
		judge.Store(inner.(*app).node)
		return inner
	}
	n.start(all...)
	n.setUp("the restart", func() bool { return judge.Load() != nil })
	for ; time.Now().Before(waitEnds); time.Sleep(50 * time.Millisecond) {
		for v := range unit.Validator(len(all)) {
			isSuspected := judge.Load().jury.Tally(v, nil, time.Now()).Suspecting > 0
			if isSuspected && time.Now().Before(waitEnds) {
				t.Fatalf("validator %d is suspected, though nobody could have witnessed its block", v)
			}
		}
	}
	n.ready(all...)
}
