package node

import (
	"flag"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	spentCreditWait = flag.Duration("spent-credit-wait", 20*time.Second,
		"how long TestLiarsThatSpendTheirCreditDoNotStopTradingForGood waits for a cut after the liars have left")
	spentCreditValidators = flag.Int("spent-credit-validators", 16, "how many validators it has, of which four lie")
	spentCreditInterval   = flag.Duration("spent-credit-interval", 100*time.Millisecond, "its block interval")
)

// A creditSpender is a liar that runs no validator. All that it does is to push batches of its own lane,
// and every one of them is sound.
type creditSpender struct {
	self   int
	orders *mesh.Mesh
	last   block.Tip
	sealed map[block.Tip]lane.Work // the work of each batch and those before it
	given  []*lane.Batch           // to every honest validator
}

func newCreditSpender(t *testing.T, cfg Config, self int) *creditSpender {
	m := mesh.Config{Self: self, Key: cfg.Key, ChainID: cfg.Genesis.ChainID + "/orders", Listen: cfg.Settings.Listen.Orders}
	for v, peer := range cfg.Settings.Peers {
		key := cfg.Genesis.Validators[v].Node()
		m.Keys, m.Addresses = append(m.Keys, key[:]), append(m.Addresses, peer.Orders)
	}
	orders, err := mesh.Listen(m)
	if err != nil {
		t.Fatal(err)
	}
	orders.Start()
	t.Cleanup(func() { _ = orders.Close() })
	return &creditSpender{self: self, orders: orders, last: block.Tip{Incarnation: 1}, sealed: map[block.Tip]lane.Work{}}
}

func (l *creditSpender) sealAfter(parent block.Tip, c *lane.Contents) *lane.Batch {
	h := lane.Header{
		Origin: unit.Validator(l.self), Incarnation: parent.Incarnation, Number: parent.Number + 1, Previous: parent.Hash,
		Stamp: unit.TimeOf(time.Now()),
	}
	return lane.Seal(testkit.ChainID, testkit.ValidatorKey(l.self), h, c)
}

func (l *creditSpender) push(b *lane.Batch, to []int) {
	for _, v := range to {
		l.orders.Send(v, mesh.KindPush, b.Raw)
	}
}

func (l *creditSpender) extend(c *lane.Contents, to []int) {
	b := l.sealAfter(l.last, c)
	l.sealed[b.Tip()] = l.sealed[l.last] + b.Work()
	l.last = b.Tip()
	l.given = append(l.given, b)
	l.push(b, to)
}

// pushAgain repeats what the cut has not read of its incarnation. A burst can overflow a queue, and this liar answers no pull.
func (l *creditSpender) pushAgain(read block.Tip, to []int) {
	for _, b := range l.given {
		if tip := b.Tip(); tip.Incarnation == read.Incarnation && tip.Number > read.Number {
			l.push(b, to)
		}
	}
}

// claimDemand reports more demand than the network has room for. Every other lane is then left with its floor.
func (l *creditSpender) claimDemand(to []int) {
	report := &block.Report{
		Validator: unit.Validator(l.self), Time: unit.TimeOf(time.Now()), Prices: []unit.Ticks{100_000},
		Load: block.Load{Demand: unit.MaxWork},
	}
	report.Signature = signature.Sign(testkit.ValidatorKey(l.self), report.Message(testkit.ChainID))
	l.extend(&lane.Contents{Report: report}, to)
}

// spentCreditFiller is so many actions of an account that does not exist.
func spentCreditFiller(actions int) *lane.Contents {
	c := new(lane.Contents)
	for part := range slices.Chunk(slices.Repeat([]envelope.Action{{Kind: envelope.CancelAll}}, actions), envelope.MaxActions) {
		c.Envelopes = append(c.Envelopes, testkit.Sign(testkit.Key("nobody"), 1, part...))
	}
	return c
}

// Three liars spend their lanes' credit. Each lane then goes on in two ways that make no fork: by a large batch, which
// a third of the honest validators hold and the credit does not cover, and by the small first batch of a later
// incarnation, which all hold. Whoever has the large one reads nothing of that lane, and the other two thirds insist on
// the small one. So every proposer is refused for one of the three lanes. Credit grows only in a block with a cut.
//
// The fourth liar only claims the spare budget, so that a block gives a lane less credit than the largest batch takes.
// With 60 validators that is so at the default block interval. With 16, each lane's floor is four times as high.
func TestLiarsThatSpendTheirCreditDoNotStopTradingForGood(t *testing.T) {
	t.Run("control: every validator is given the large batches", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { spendCredit(t, false) })
	})
	t.Run("each large batch goes to a third of them", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { spendCredit(t, true) })
	})
}

func spendCredit(t *testing.T, split bool) {
	const traps, attempts = 3, 3
	n := *spentCreditValidators
	configs := localNetwork(t, n)
	configs[0].Genesis.Rules.BlockInterval = unit.Time(spentCreditInterval.Microseconds())
	var honest []int
	var heads atomic.Pointer[watch.Value[voter.Head]]
	for v, cfg := range configs[:n-traps-1] {
		cfg.Taps.Pardoned = nil // These liars run no engine, and have no use for turns.
		cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
			if v == 0 {
				heads.Store(parts.Head)
			}
			go reportPrice(t.Context(), parts, 100_000)
			return app
		}
		if v != 0 {
			cfg.Logger = slog.New(slog.DiscardHandler)
		}
		launch(t, cfg)
		honest = append(honest, v)
	}
	var liars []*creditSpender
	for v := len(honest); v < n; v++ {
		liars = append(liars, newCreditSpender(t, configs[v], v))
	}
	spenders, claimant := liars[:traps], liars[traps]

	var claimed time.Time
	within := func(limit time.Duration, done func(voter.Head) bool) bool {
		for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if h := heads.Load(); h != nil && done(h.Load()) {
				return true
			}
		}
		return false
	}
	lieUntil := func(what string, done func(voter.Head) bool) {
		t.Helper()
		if !within(time.Minute, func(h voter.Head) bool {
			if time.Since(claimed) > time.Second {
				claimed = time.Now()
				claimant.claimDemand(honest)
				for _, l := range spenders {
					l.pushAgain(h.State.Cut()[l.self], honest)
				}
			}
			return done(h)
		}) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
	sinceCut := func(h voter.Head) time.Duration { return time.Since(h.State.Time().Clock()) }
	if !within(time.Minute, func(h voter.Head) bool { return int(h.Height) > n && sinceCut(h) < time.Second }) {
		t.Fatal("the network did not start")
	}

	small, large := spentCreditFiller(32), spentCreditFiller(1990)
	for range attempts {
		var lanes []budget.Lane
		lieUntil("the spare budget to be claimed", func(h voter.Head) bool {
			b := h.State.Budget()
			l := b.Lanes[spenders[0].self]
			lanes = b.Lanes
			return b.Lanes[claimant.self].Rate > b.Total/2 && l.Credit < 8*l.Rate+1<<14
		})
		for _, l := range spenders {
			share := lanes[l.self].Credit + 3*lanes[l.self].Rate // An earlier attempt may have left them unequal.
			for goal := l.sealed[l.last] + share; l.sealed[l.last] < goal; {
				l.extend(large, honest)
			}
		}
		// Once the credit is spent, each backlog is lengthened so that all three end in one block, about 5 s from now.
		var spent voter.Head
		lieUntil("the credit to be spent", func(h voter.Head) bool {
			spent = h
			return !slices.ContainsFunc(spenders, func(l *creditSpender) bool {
				now := h.State.Budget().Lanes[l.self]
				return now.Credit > lane.MaxBatchWork+now.Rate || h.State.Cut()[l.self].Incarnation != l.last.Incarnation
			})
		})
		for _, l := range spenders {
			now := spent.State.Budget().Lanes[l.self]
			for goal := l.sealed[spent.State.Cut()[l.self]] + now.Credit + 5*now.Rate; l.sealed[l.last] < goal; {
				l.extend(small, honest)
			}
		}
		ends := make([]block.Tip, traps)
		for i, l := range spenders {
			ends[i], l.last = l.last, block.Tip{Incarnation: l.last.Incarnation + 1}
			l.extend(new(lane.Contents), honest)
		}
		time.Sleep(300 * time.Millisecond)
		for i, l := range spenders {
			given := slices.DeleteFunc(slices.Clone(honest), func(v int) bool { return split && v%traps != i })
			l.push(l.sealAfter(ends[i], large), given)
		}
		stalled := false
		lieUntil("the backlogs to end", func(h voter.Head) bool {
			stalled = sinceCut(h) > 4*time.Second
			return stalled || !slices.ContainsFunc(spenders, func(l *creditSpender) bool { return h.State.Cut()[l.self] != l.last })
		})
		if stalled {
			break
		}
	}

	for _, l := range liars {
		_ = l.orders.Close()
	}
	before := heads.Load().Load()
	if !within(*spentCreditWait, func(h voter.Head) bool { return h.State.Time() > before.State.Time() }) {
		after := heads.Load().Load()
		t.Errorf("no cut has committed for %v, though the %d liars of %d left %v ago. Blocks %d to %d were empty, and the lanes' credit is still %v",
			sinceCut(after).Round(time.Second), len(liars), n, *spentCreditWait, after.Height-unit.Height(after.Idle)+1, after.Height,
			after.State.Budget().Credits()[spenders[0].self:claimant.self])
	}
}
