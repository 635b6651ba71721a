package node

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A noticeWaster offers empty blocks before a decree while it is told to, and then in the first rounds of the whole notice.
type noticeWaster struct {
	idleProposer
	parts Parts
}

func (p noticeWaster) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if _, begins := p.parts.Head.Load().State.Charters().Pending(unit.Height(height)); begins != 0 && round < 2 {
		return nil
	}
	return p.idleProposer.Propose(ctx, height, round)
}

// A lateLane is a proposer's view in which lane 0 has yet to come, while it is told so.
type lateLane struct {
	witness.Lanes
	isLate func() bool
}

func (l lateLane) hide(credits lane.Credits) lane.Credits {
	if credits = slices.Clone(credits); l.isLate() {
		credits[0] = 0
	}
	return credits
}

func (l lateLane) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	return l.Lanes.Choose(from, l.hide(credits), room)
}

// Fallback gives the cut after an even number of empty blocks.
func (l lateLane) Fallback(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	return l.Lanes.Fallback(from, l.hide(credits), room)
}

// The decree's block is cut too soon after a receipt to have to read the cancel.
func TestAReceivedCancelIsReadBeforeThoseWhoAnswerForItAreReplaced(t *testing.T) {
	for name, founding := range map[string]genesis.Protocol{"a seat retires": genesis.Protocol4, "floors begin": genesis.Protocol3} {
		t.Run(name, func(t *testing.T) { simtest.Run(t, func(t *testing.T) { wasteANotice(t, founding) }) })
	}
}

func wasteANotice(t *testing.T, founding genesis.Protocol) {
	n := newComebackOf(t, 5)
	g := testkit.WithOperators(n.configs[0].Genesis)
	g.Upgrade.Founding, g.Rules.DecreeNotice = founding, 16
	amendment := charter.Amendment{Protocol: genesis.Protocol4}
	if founding == genesis.Protocol4 {
		amendment = charter.Amendment{Seats: charter.SeatChanges{Retire: []string{g.Validators[4].Key.String()}}}
	}
	var isIdle, hidesCancel atomic.Bool
	parts := make([]atomic.Pointer[Parts], len(n.configs))
	charters := func(v int) charter.History { return parts[v].Load().Head.Load().State.Charters() }
	for v := range n.configs {
		n.configs[v].Taps.App = func(app engine.App, p Parts) engine.App {
			parts[v].Store(&p)
			return noticeWaster{idleProposer{app, &isIdle}, p}
		}
		isLate := func() bool { return hidesCancel.Load() && charters(v).Last() == charter.OfUpgrade }
		n.configs[v].Taps.Lanes = func(lanes witness.Lanes) witness.Lanes { return lateLane{lanes, isLate} }
	}
	n.start(n.all()...)
	n.ready(n.all()...)
	quote := n.do(0, "ana", comebackQuote(), "resting")

	isIdle.Store(true)
	time.Sleep(500 * time.Millisecond)
	n.send(1, "bo", testkit.Enact(testkit.Amend(charters(1), amendment)))
	n.send(0, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(quote.Id)})
	hidesCancel.Store(true)
	isIdle.Store(false)

	var ending uint64
	n.setUp("the cancel", func() bool {
		last, _ := n.outcome(1, quote.Height, "ana", unit.ID(quote.Id))
		ending = last.GetHeight()
		return last.GetStatus() == "cancelled"
	})
	require.Greater(t, charters(1).Last(), charter.OfUpgrade)
	require.Equal(t, charters(1)[charters(1).Last()].Height-1, unit.Height(ending), "not in the last block of the notice")
	n.fill(1)
}
