package ledger

// A trade's time goes in waiting for memory: an account, its positions and an order's record are each at the
// end of a chain of cold references. The functions here follow a few dozen such chains one link at a time, so that
// the waits overlap, as those of package book do. They change nothing but speed.

import (
	"unsafe"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ahead is how many chains are followed together.
const ahead = 32

// PrefetchAccounts prepares for the first call of Trader with each address. Any goroutine may call it.
func (d *Draft) PrefetchAccounts(addresses []unit.Address) {
	d.accounts.prefetch(addresses, (*accountPage).prefetchLoosePositions)
}

// PrefetchKeys prepares for ReadKeys with each address. Any goroutine may call it.
func (d *Draft) PrefetchKeys(addresses []unit.Address) {
	d.accounts.prefetch(addresses, func(p *accountPage, i slot) {
		if i >= 0 && p.isLoose.has(i) {
			prefetch.Slice(p.looseAccount(i).keys)
		}
	})
}

// An Expected order is likely to trade in this block.
type Expected struct {
	Trader *Trader
	ID     unit.ID
}

// PrefetchFills prepares for ExpectFill, and may be called wherever that may.
func (d *Draft) PrefetchFills(orders []Expected) {
	for _, o := range orders {
		prefetch.Of(o.Trader)
	}
	for _, o := range orders {
		d.rosterOf(&o.Trader.address).tickets.prefetch(hashOf(&o.Trader.address, o.ID))
		if t := o.Trader; t.pending.markets != nil {
			prefetch.Of(t.pending.markets)
			prefetch.Slice(t.pending.positions)
			prefetch.Of(t.own.allHeld)
		} else if t.own.allHeld != nil {
			prefetch.Of(t.own.allHeld)
		} else if !t.own.isLarge() {
			t.PrefetchPositions()
		}
	}
	d.prefetchRecords(orders)
}

// prefetchRecords prepares for making the orders' Tickets.
func (d *Draft) prefetchRecords(orders []Expected) {
	var room [ahead]orderKey
	for first := 0; first < len(orders); first += ahead {
		keys := room[:0]
		for _, o := range orders[first:min(first+ahead, len(orders))] {
			if o.ID < o.Trader.fields().unrecorded {
				keys = append(keys, orderKey{o.Trader.address, o.ID})
			}
		}
		d.filled.prefetch(keys)
	}
}

// Plan adds to a plan what a trade of k's order reads of the ledger.
func (k *Ticket) Plan(plan *prefetch.Plan, market unit.Market) {
	prefetch.Add(plan, k)
	prefetch.Add(plan, k.trader)
	prefetch.AddSlice(plan, k.touchedByFill(market))
}

// PlanMarket adds to a plan what every trade in a market reads of the ledger.
func (d *Draft) PlanMarket(plan *prefetch.Plan, market unit.Market) {
	prefetch.Add(plan, &d.markets[market])
	prefetch.Add(plan, d.markets[market].spec)
}

// touchedByFill is the position in that market, or else those that must make room for it.
func (k *Ticket) touchedByFill(market unit.Market) []margin.Position {
	t, p := k.trader, k.position
	if p == nil || t.isCopy {
		p = t.position(market)
	}
	if p != nil {
		return unsafe.Slice(p, 1)
	}
	return t.own.positions[:min(cap(t.own.positions), maxPackedPositions)]
}

// PrefetchAccount prepares for reading t's keys, and for PrefetchPositions.
func (t *Trader) PrefetchAccount() { prefetch.Of(&t.own) }

// PrefetchPositions prepares for reading them all.
func (t *Trader) PrefetchPositions() { prefetch.Slice(t.own.positions) }

// prefetchOrders prepares a voter for the orders that its next trades will be the first to use.
func (d *Draft) prefetchOrders(orders []envelope.Excerpt) {
	first := len(d.replayTickets)
	if first > len(d.orders)+1 || first >= len(orders) {
		return
	}
	orders = orders[first:min(len(orders), first+ahead)]
	var room [ahead]*Ticket
	tickets := room[:len(orders)]
	copy(tickets, d.hints[min(first, len(d.hints)):])
	d.checkHints(orders, tickets)
	d.findTickets(orders, tickets)
	for _, k := range tickets {
		d.replayTickets = grow.Append(d.replayTickets, k)
	}
}

// checkHints drops those of the Tickets that are not d's own for their orders, and prepares for the trades of the others.
func (d *Draft) checkHints(orders []envelope.Excerpt, tickets []*Ticket) {
	for i, k := range tickets {
		if k != nil {
			prefetch.Of(k)
			prefetch.Of(&orders[i])
		}
	}
	for _, k := range tickets {
		if k != nil {
			prefetch.Of(k.trader)
		}
	}
	for i, k := range tickets {
		if k.isOf(d, &orders[i]) {
			prefetch.Slice(k.touchedByFill(orders[i].Action.Order.Market))
		} else {
			tickets[i] = nil
		}
	}
}

// findTickets sets those that are nil, unless the order has no account.
func (d *Draft) findTickets(orders []envelope.Excerpt, tickets []*Ticket) {
	unknown, expected := make([]unit.Address, 0, ahead), make([]Expected, 0, ahead)
	for i := range orders {
		if account := orders[i].Account; tickets[i] == nil && d.knownTrader(&account) == nil {
			unknown = append(unknown, account)
		}
	}
	d.PrefetchAccounts(unknown)
	var traders [ahead]*Trader
	for i := range orders {
		if tickets[i] != nil {
			continue
		}
		if traders[i] = d.Trader(orders[i].Account); traders[i] != nil {
			expected = append(expected, Expected{traders[i], orders[i].ID()})
		}
	}
	d.prefetchRecords(expected)
	for i, t := range traders[:len(orders)] {
		if t != nil {
			tickets[i] = t.ticket(orders[i].ID())
		}
	}
}

// replayedOrder is one of those orders, with its Ticket if prefetchOrders has made that.
func (d *Draft) replayedOrder(orders []envelope.Excerpt, index uint32) Order {
	o := Order{Excerpt: &orders[index]}
	if int(index) < len(d.replayTickets) {
		o.Ticket = d.replayTickets[index]
	}
	return o
}

// PrefetchPosition prepares for reading the one in that market.
func (t *Trader) PrefetchPosition(market unit.Market) {
	prefetch.Line(t.position(market))
}
