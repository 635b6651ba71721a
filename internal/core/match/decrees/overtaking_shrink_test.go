package decrees

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAShrinkThatOvertakesAStopsReplacementLeavesAStop(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		old, moved := c.sign("ana", stop(0, unit.Buy, 2*start, 2*start)), stop(0, unit.Buy, 3*start, 3*start)
		c.commit(old)
		equal(c, "the number of stops at first", len(c.matcher.OpenOrders(testkit.Address("ana"))), 1)
		moved.Order.Replaces = old.Nonce
		late := c.sign("ana", moved)
		c.expect("ana", shrink(late.Nonce, 5), refusal.None)
		c.commit(late)
		left := c.openIDs("ana")
		if len(left) != 1 {
			c.Fatalf("the stops that are left are %v", left)
		}
		corrected(c, "the stop that is left", left[0], late.Nonce, old.Nonce)
	})
}

func TestAReplacementThatAShrinkUndoesEndsOnlyAnUnprotectedOrder(t *testing.T) {
	bid, guard := order(0, unit.Buy, 10, start-500), stop(0, unit.Buy, 2*start, 2*start)
	entry, exit := bid, stop(0, unit.Sell, start-2000, start-3000)
	entry.Order.Link, exit.Order.Link, exit.Order.ReduceOnly = envelope.Entry, envelope.EntryExit, true
	for _, story := range []struct {
		name  string
		old   []envelope.Action
		next  envelope.Action
		stays bool
	}{
		{"a stop", []envelope.Action{guard}, guard, true},
		{"an entry", []envelope.Action{entry, exit}, bid, true},
		{"a bid", []envelope.Action{bid}, guard, false},
	} {
		for _, when := range []string{"before", "with", "after"} {
			t.Run(story.name+" that comes "+when+" it", func(t *testing.T) {
				c := newChain(t, governed(1))
				old, next := c.sign("ana", story.old...), story.next
				next.Order.Replaces = old.Nonce
				late := c.sign("ana", next)
				c.expect("ana", shrink(late.Nonce, 5), refusal.None)
				envelopes := []*envelope.Envelope{late}
				switch when {
				case "before":
					c.commit(old)
				case "with":
					envelopes = append(envelopes, old)
				}
				made := c.commit(envelopes...)
				if story.stays {
					equal(c, "that the replacement is unheeded", slices.Contains(made.Unheeded, late), true)
				}
				if when == "before" {
					equal(c, "its status", c.lastOutcome(made, late).Status, block.Cancelled)
				}
				if when == "after" {
					c.commit(old)
				}
				var want []unit.ID
				for i := range story.old {
					if story.stays {
						want = append(want, old.ID(i))
					}
				}
				for stale := c.now + 2*c.state.Terms().Rules.NonceBehind; c.now < stale; c.commit(late) {
					if open := c.openIDs("ana"); !slices.Equal(open, want) {
						t.Fatalf("at height %d the open orders are %v, want %v", c.height, open, want)
					}
				}
			})
		}
	}
}

func (c *chain) openIDs(name string) (ids []unit.ID) {
	for _, o := range c.matcher.OpenOrders(testkit.Address(name)) {
		ids = append(ids, o.ID)
	}
	slices.Sort(ids)
	return ids
}
