package history

import (
	"encoding/binary"
	"errors"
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

func numberedName(n int) (name unit.ClientID) {
	binary.BigEndian.PutUint64(name[8:], uint64(n))
	return name
}

// endNamedOrders has the index store a segment for each of so many blocks, in which ana's orders end unfilled.
// Their IDs and their names count up from first.
func endNamedOrders(t testing.TB, x *Index, first, blocks, each int) {
	s := x.orders
	for n := first; n < first+blocks*each; {
		if err := s.seal(); err != nil {
			t.Fatal(err)
		}
		s.time += 5 * unit.Second
		s.tail.start = s.time
		for i := range each {
			ended := block.Outcome{ID: unit.ID(n), ClientID: numberedName(n), Status: block.Cancelled}
			s.tail.addOrder(s.tail.chunk(series{unfilledOrders, ana}), Place{s.height, s.time, uint32(i)}, &ended, new(match.Terms))
			n++
		}
	}
}

// forgetFilters leaves the index as the first release would have written it.
func forgetFilters(t *testing.T, x *Index) {
	err := errors.Join(x.orders.seal(), x.db.Delete(x.orders.filteredFromKey(), nil))
	b := x.db.NewBatch()
	err = errors.Join(err, x.orders.deleteFrom(b, filledNames, 0), x.orders.deleteFrom(b, unfilledNames, 0), b.Commit(nil), x.orders.load())
	if err != nil {
		t.Fatal(err)
	}
}

func TestABusyAccountFindsAnyOrderByItsClientID(t *testing.T) {
	const blocks, each = 12, 25_000
	for name, between := range map[string]func(*testing.T, *Index){"a new index": func(*testing.T, *Index) {}, "an index from before filters": forgetFilters} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, 1, minute)
			order := envelope.Order{Price: c.price, Size: 100, Expiry: 1000, ClientID: unit.ClientID{7}}
			filled := c.act(unit.Second, "ana", testkit.Place(order))
			order.Side = unit.Sell
			c.act(unit.Second, "ben", testkit.Place(order))
			v := c.validator(forever).run().follow()
			v.stopRun()
			x := v.Index
			endNamedOrders(t, x, 1, blocks, each)
			between(t, x)
			endNamedOrders(t, x, 1+blocks*each, blocks, each)

			wanted := map[unit.ClientID]unit.ID{order.ClientID: filled, {8}: 0}
			for n := 1; n <= 2*blocks*each; n += each {
				wanted[numberedName(n)] = unit.ID(n)
			}
			for name, id := range wanted {
				if o, found, err := x.OrderByClientID(t.Context(), ana, name); err != nil || found != (id != 0) || o.ID != id {
					t.Errorf("%x is order %d (%v), want %d", name, o.ID, err, id)
				}
				if o, found, err := x.Order(t.Context(), ana, id); id != 0 && (!found || o.ClientID != name) {
					t.Errorf("order %d has the name %x (%v), want %x", id, o.ClientID, err, name)
				}
			}
		})
	}
}

// A filter that outlasted its chunk would fill the disk, and use up the bytes that a search may read.
func TestAFilterIsPrunedWithItsChunk(t *testing.T) {
	for chunks, filters := range filterKinds {
		if chunks.table() != filters.table() {
			t.Errorf("chunks of kind %d and their filters are kept for different times", chunks)
		}
	}
}

// Each order has a segment of its own, on one side or the other of the age from which its ID is in a filter.
func TestAnOrderIsFoundByItsIDHoweverLongItLived(t *testing.T) {
	c := newChain(t, 1, minute)
	c.act(unit.Second, "ben", testkit.Place(envelope.Order{Price: c.price, Size: 100, Expiry: 1000}))
	v := c.validator(forever).run().follow()
	v.stopRun()
	s := v.Index.orders
	for _, life := range []unit.Time{0, longLife - 1, longLife, longLife + 1, longLife + 2, 10 * longLife} {
		s.time += hour
		s.tail.start = s.time
		ended := block.Outcome{ID: unit.ID(s.time - life), Status: block.Cancelled}
		s.tail.addOrder(s.tail.chunk(series{unfilledOrders, ana}), Place{s.height, s.time, 0}, &ended, new(match.Terms))
		if err := s.seal(); err != nil {
			t.Fatal(err)
		}
		if _, found, err := v.Index.Order(t.Context(), ana, ended.ID); !found {
			t.Errorf("an order that lived for %d µs is not found: %v", life, err)
		}
		if found, _ := v.Index.OrdersWithIDs(t.Context(), ana, ended.ID-1, 3); len(found) != 1 {
			t.Errorf("an order that lived for %d µs is not found among its neighbours", life)
		}
	}
}

func TestExitsDoNotHideTheEntryWhoseNameTheyShare(t *testing.T) {
	c := newChain(t, 1, minute)
	v := c.validator(forever).run()
	shared, other := unit.ClientID{7}, unit.ClientID{8}
	enter := func(entryName, exitName unit.ClientID) unit.ID {
		c.act(unit.Second, "ben", testkit.Place(envelope.Order{Side: unit.Sell, Price: c.price, Size: 100, Expiry: 1000}))
		exit := func(trigger envelope.Trigger, at unit.Ticks) envelope.Order {
			return envelope.Order{Trigger: trigger, TriggerPrice: at, Price: at, Expiry: 1000, ClientID: exitName}
		}
		entry := envelope.Order{Side: unit.Buy, Price: c.price, Size: 100, Expiry: 1000, ClientID: entryName}
		return c.actFor(ana, envelope.Bracket(entry, exit(envelope.Stop, c.price-5000), exit(envelope.TakeProfit, c.price+5000))...)
	}
	expect := func(when string, id unit.ID, status block.Status) {
		t.Helper()
		if o, _, err := v.follow().OrderByClientID(t.Context(), ana, shared); o.ID != id || o.Status != status {
			t.Errorf("%s: found %+v, %v; want order %d, %v", when, o, err, id, status)
		}
	}
	entry := enter(shared, shared)
	expect("while the exits are armed", entry, block.Filled)
	c.actFor(ana, envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: shared}})
	expect("once they are cancelled", entry, block.Filled)
	expect("when a later entry's exits have the name to themselves", enter(other, shared)+2, block.Armed)
}
