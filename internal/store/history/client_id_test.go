package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// act adds a block, after a pause, in which one trader does one thing. It returns the action's ID.
func (c *chain) act(pause unit.Time, name string, action envelope.Action) unit.ID {
	now := c.state.Time() + pause
	r := c.matcher.Run(c.state, match.Input{
		Height: c.height() + 1, Time: now, Cut: c.state.Cut(), Reports: testkit.Reports(c.genesis, now, c.price, c.price),
		Envelopes: []*envelope.Envelope{testkit.Sign(testkit.Key(name), unit.ID(now), action)},
	})
	c.matcher.Commit()
	c.commit(r)
	return unit.ID(now)
}

// Orders that never filled are pruned long before those that did.
func TestAPrunedOrderIsNotTakenForAnEarlierOneWithItsClientID(t *testing.T) {
	c := newChain(t, 1, minute)
	v := c.validator(Options{Keep: forever.Keep, KeepUnfilled: time.Minute}).run()
	name := unit.ClientID{7}
	order := func(side unit.Side) envelope.Action {
		return testkit.Place(envelope.Order{Side: side, Price: c.price, Size: 100, Expiry: 1000, ClientID: name})
	}
	expect := func(id unit.ID, status block.Status) {
		t.Helper()
		if o, _, err := v.follow().OrderByClientID(t.Context(), ana, name); o.ID != id || o.Status != status {
			t.Fatalf("found %+v, %v; want order %d, %v", o, err, id, status)
		}
	}
	c.act(unit.Second, "ben", order(unit.Sell))
	filled := c.act(unit.Second, "ana", order(unit.Buy))
	expect(filled, block.Filled)
	unfilled := c.act(unit.Second, "ana", order(unit.Buy))
	c.act(unit.Second, "ana", envelope.Action{Kind: envelope.Cancel, Target: unfilled})
	expect(unfilled, block.Cancelled)

	for range 5 {
		c.act(minute, "cy", envelope.Action{Kind: envelope.CancelAll})
	}
	o, _, err := v.follow().OrderByClientID(t.Context(), ana, name)
	if refusal.CodeOf(err) != refusal.NotKept || !strings.Contains(err.Error(), fmt.Sprint(filled)) {
		t.Errorf("order %d was the last with that name, and is pruned, but the answer is %+v, %v", unfilled, o, err)
	}
	if o, _, err := v.Order(t.Context(), ana, filled); o.Status != block.Filled {
		t.Errorf("by its ID, the earlier order is %+v, %v", o, err)
	}
}
