package match

import (
	"fmt"
	"math"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// TestDeskActionsAgreeWithModel is TestAgreesWithModel for traffic that has the actions of protocol 2.
func TestDeskActionsAgreeWithModel(t *testing.T) {
	actions := 60_000
	if raceDetector || testing.Short() {
		actions /= 3
	}
	for seed := uint64(100); seed < 104; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, seed, false)
			c.traffic.desks = true
			for c.seen["actions"] < actions {
				c.traffic.signed = c.seen["actions"] < actions/5
				c.block()
			}
			c.requireSeen("shrunk in place", "shrunk on its way", "held to what is left", "stopped at its own order",
				"quote overtaken", "quote switch", "cancelled protection")
		})
	}
}

// TestEdgesAgreeWithModel is the same for traffic with edges, whose book is reset now and then.
func TestEdgesAgreeWithModel(t *testing.T) {
	for seed := uint64(200); seed < 202; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, seed, false)
			c.traffic.desks, c.traffic.edges = true, true
			c.traffic.genesis.Rules.MinOrderValue = 15 * unit.USD // which is more than a lot
			for blocks := 1; blocks <= 160; blocks++ {
				c.traffic.signed = blocks <= 2*unpricedBlocks
				if c.block(); blocks%50 == 0 {
					c.reset()
				}
			}
			c.requireSeen("a move of a move that is out of bounds", "a shrink refused in its order's block",
				"cancelled by a shrink on its way", "a pause shortened", "a due trigger replaced")
		})
	}
}

func (c *comparison) requireSeen(cases ...string) {
	for _, what := range cases {
		if c.seen[what] == 0 {
			c.Errorf("the traffic never caused %q", what)
		}
	}
}

// reset loses the book. The comparison still knows which IDs have ended, and lets none of them come back.
func (c *comparison) reset() {
	c.traffic.height++
	c.state, c.next = c.state.Reset(c.traffic.height).State, nil
	for _, m := range []**Matcher{&c.matcher, &c.steady} {
		lost := *m
		*m = New(c.traffic.genesis)
		(*m).limits, (*m).crew = lost.limits, lost.crew
	}
	for a, p := range c.model.people {
		c.model.people[a] = &person{deadline: p.deadline}
	}
	c.model.orders, c.model.measured = nil, [randomMarkets][2]unit.Ticks{}
	c.bases, c.baseArrivals = nil, nil
	clear(c.mirror)
}

func (t *traffic) withDeskActions(account int, actions []envelope.Action) (more []envelope.Action) {
	for _, a := range actions {
		o := &a.Order
		switch {
		case a.Kind == envelope.Cancel && t.oneIn(2):
			a.Kind, o.Size = envelope.Shrink, unit.Lots(1+t.IntN(1<<t.IntN(6)))
		case a.Kind == envelope.Place && o.Trigger == envelope.NoTrigger && t.oneIn(3):
			options := []envelope.Options{0, envelope.CancelTaker, envelope.CancelBoth, envelope.AcrossOwner}[t.IntN(4)]
			if !o.ReduceOnly && o.TimeInForce != envelope.FOK && t.oneIn(2) {
				o.Replaces = t.target(account)
				options |= envelope.OnlyWhatIsLeft
			}
			more = append(more, envelope.Action{Kind: envelope.WithOptions, Options: options})
		}
		more = append(more, a)
	}
	switch t.IntN(40) {
	case 0:
		deadlines := []unit.Time{0, -1, math.MaxInt64, t.time + unit.Time(t.IntN(9_000_000)) - unit.Second}
		more = append(more, envelope.Action{Kind: envelope.CancelQuotesAfter, Deadline: deadlines[min(t.IntN(8), 3)]})
	case 1:
		p := envelope.Protection{Limit: unit.Micros(t.IntN(12)) * 40 * unit.USD, Window: unit.Time(t.IntN(4_000_000)), Pause: unit.Time(t.IntN(2_000_000))}
		more = append(more, []envelope.Protection{{}, p}[min(t.IntN(4), 1)].Action())
	case 2, 3, 4:
		more = append(more, t.massQuote(account)...)
	}
	return more
}

func (t *traffic) massQuote(account int) []envelope.Action {
	market := unit.Market(t.IntN(randomMarkets*8+1) / 8)
	actions := []envelope.Action{{Kind: envelope.Quote, Order: envelope.Order{Market: market}}}
	for range t.IntN(12) {
		if o := t.order(account); o.Market == market {
			level := envelope.Order{Market: market, Side: o.Side, TimeInForce: envelope.PostOnly, Price: o.Price, Size: o.Size, Expiry: t.height + 15}
			actions = append(actions, envelope.Action{Kind: envelope.Place, Order: level})
		}
	}
	return actions
}
