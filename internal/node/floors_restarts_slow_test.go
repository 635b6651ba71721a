package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An idleProposer offers empty blocks while it is told to, as a row of liars would.
type idleProposer struct {
	engine.App
	isIdle *atomic.Bool
}

func (p idleProposer) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if p.isIdle.Load() {
		time.Sleep(100 * time.Millisecond) // Empty blocks wait for no interval.
		return nil
	}
	return p.App.Propose(ctx, height, round)
}

// A runSkipper is a liar's view of the lanes. While it strikes, its cuts pass over the rest of lane 0's run, and it objects to nothing.
type runSkipper struct {
	witness.Lanes
	strikes *atomic.Bool
}

func (s runSkipper) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	if !s.strikes.Load() {
		return s.Lanes.Choose(from, credits, room)
	}
	const oneReport = 16
	start, credits := slices.Clone(from), slices.Clone(credits)
	start[0], credits[0] = block.Tip{Incarnation: from[0].Incarnation + 1}, oneReport
	cut := s.Lanes.Choose(start, credits, room)
	if cut[0] == start[0] {
		cut[0] = from[0]
	}
	return cut
}

func (s runSkipper) Fallback(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	return s.Choose(from, credits, room)
}

func (s runSkipper) FloorsAt(then floor.Instant) block.Cut {
	return s.unlessStriking(s.Lanes.FloorsAt(then))
}
func (s runSkipper) Claimed(power int64) block.Cut { return s.unlessStriking(s.Lanes.Claimed(power)) }

func (s runSkipper) unlessStriking(cut block.Cut) block.Cut {
	if s.strikes.Load() {
		clear(cut)
	}
	return cut
}

func (runSkipper) Judge(_, _ block.Cut, _ lane.Credits) error        { return nil }
func (runSkipper) PassesAssured(_, _ block.Cut, _ lane.Credits) bool { return false }

// Each time, validator 0 calls a cancel received and then restarts without its saved book. A liar has the next turns.
func TestAReceivedCancelWinsHoweverOftenItsOriginRestarts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const origin, liar, restarts = 0, 3, 8
		n := newSimulatedComeback(t)
		n.configs[0].Genesis.Rules.ReportLife = 600 * unit.Second // so that only the cancel protects the quote
		var honestAreIdle, liarIsIdle, strikes atomic.Bool
		for v := range n.configs {
			isIdle := &honestAreIdle
			if v == liar {
				isIdle = &liarIsIdle
			}
			n.configs[v].Taps.App = func(app engine.App, _ Parts) engine.App { return idleProposer{app, isIdle} }
		}
		n.configs[liar].Taps.Lanes = func(lanes witness.Lanes) witness.Lanes { return runSkipper{lanes, &strikes} }
		n.start(n.all()...)
		n.ready(n.all()...)
		n.fill(1)

		for restart := 1; restart <= restarts; restart++ {
			quote := n.do(origin, "ana", comebackQuote(), "resting")
			honestAreIdle.Store(true)
			liarIsIdle.Store(true)
			time.Sleep(500 * time.Millisecond)
			n.send(origin, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(quote.Id)})
			n.stop(origin)
			require.NoError(t, os.RemoveAll(filepath.Join(n.configs[origin].Dir, bookDir)))
			n.start(origin)
			time.Sleep(unit.Time(floor.Grace).Duration() + 500*time.Millisecond)
			n.send(liar, "bo", testkit.Place(envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_000, Size: 100, Expiry: 100_000}))
			time.Sleep(100 * time.Millisecond)
			strikes.Store(true)
			liarIsIdle.Store(false)
			time.Sleep(2 * time.Second)
			strikes.Store(false)
			honestAreIdle.Store(false)

			var ending string
			n.setUp("the quote to end", func() bool {
				last, _ := n.outcome(1, quote.Height, "ana", unit.ID(quote.Id))
				ending = last.GetStatus()
				return ending == "cancelled" || ending == "filled"
			})
			require.Equal(t, "cancelled", ending, "at restart %d", restart)
			n.ready(n.all()...)
		}
	})
}

// A block reads one run of a lane, and an index needs the reports of these lanes.
func TestTradingResumesInTimeHoweverOftenValidatorsRestartedInTheHalt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const restarts, longestPause = 60, 10 * time.Second
		n := newSimulatedComeback(t)
		rules := &n.configs[0].Genesis.Rules
		rules.BlockInterval, rules.HaltGap = 250*unit.Millisecond, 5*unit.Second
		n.start(n.all()...)
		n.ready(n.all()...)
		n.stop(0, 1, 3)
		for run := range 2 * restarts { // Two are never a quorum.
			n.start(run % 2)
			time.Sleep(unit.Time(floor.Grace).Duration() + time.Second)
			n.stop(run % 2)
		}
		n.start(0, 1, 3)
		n.setUp("a cut", func() bool { return n.trades(2, time.Minute) })
		resumed := time.Now()
		n.fill(2)
		require.Less(t, time.Since(resumed), longestPause+2*time.Second)
	})
}

// A proposer that has restarted lacks the old runs, and so passes over them. Here the only cuts are by those that hold them all.
func TestTradingResumesInTimeThoughEveryProposerHoldsTheOldRuns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const restarts, longestPause = 60, 10 * time.Second
		n := newSimulatedComeback(t)
		rules := &n.configs[0].Genesis.Rules
		rules.BlockInterval, rules.HaltGap = 250*unit.Millisecond, 5*unit.Second
		var restartedAreIdle, holdersAreIdle atomic.Bool
		for v, isIdle := range []*atomic.Bool{&restartedAreIdle, &restartedAreIdle, &holdersAreIdle, &holdersAreIdle} {
			n.configs[v].Taps.App = func(app engine.App, _ Parts) engine.App { return idleProposer{app, isIdle} }
		}
		n.start(n.all()...)
		n.ready(n.all()...)
		n.fill(3)
		restartedAreIdle.Store(true)
		holdersAreIdle.Store(true)
		n.stop(0, 1)
		for run := range 2 * restarts {
			n.start(run % 2)
			time.Sleep(2 * time.Second)
			n.stop(run % 2)
		}
		n.start(0, 1)
		holdersAreIdle.Store(false)
		n.setUp("a cut", func() bool { return n.trades(3, time.Minute) })
		resumed := time.Now()
		n.fill(3)
		t.Log("the first fill came after", time.Since(resumed))
		require.Less(t, time.Since(resumed), longestPause+2*time.Second)
	})
}
