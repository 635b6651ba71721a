package node

import (
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 105. After a restart of all, nobody witnesses a cut until the gap counts as a halt. That is no proposer's fault.
func TestTheWaitForWitnessesAfterARestartIsNotHeldAgainstProposers(t *testing.T) {
	n := newComebackNetwork(t)
	n.configs[0].Genesis.Upgrade.Founding = genesis.Protocol3 // Floors outlive a restart, so later protocols have no such wait.
	haltGap := genesis.DefaultRules().HaltGap
	n.configs[0].Genesis.Rules.HaltGap = haltGap
	var judge atomic.Pointer[node]
	n.configs[0].Taps.App = func(inner engine.App, _ Parts) engine.App {
		judge.Store(inner.(*app).node)
		return inner
	}
	all := []int{0, 1, 2, 3}
	n.start(all...)
	n.ready(all...)
	n.pass(0, 8)
	waitEnds := (unit.Time(n.status(0).GetTime()) + haltGap).Clock()
	n.stop(all...)
	before := monitor{judge.Swap(nil)}.turn().Rota

	n.start(all...)
	n.setUp("the restart", func() bool { return judge.Load() != nil })
	n.setUp("a cut after the wait", func() bool { return judge.Load().voter.Head.Load().State.Time().Clock().After(waitEnds) })
	n.setUp("the next turn", func() bool { return monitor{judge.Load()}.turn().Rota.Failed(0) == 0 })
	for v := range all {
		if got := (monitor{judge.Load()}).turn().Rota.Strikes(v); got > 0 && before.Strikes(v) == 0 {
			t.Errorf("validator %d has %d strikes, though nobody could have witnessed its block", v, got)
		}
	}
	n.ready(all...)
}
