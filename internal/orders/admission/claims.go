package admission

// This file says which cancels go first: those that reach an open order which no earlier urgent cancel has claimed.
// So each urgent cancel is paid for by an order, and they cannot come faster than orders are admitted.
//
// A cancel by ID claims its order. A wide cancel claims all the orders of its scope that are below its own ID.

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// blindInterval is how far apart the urgent wide cancels of one scope must be, while the validator may not know their orders.
const blindInterval = unit.ID(100 * unit.Millisecond)

// A wideClaim is that of the newest urgent cancel in a scope.
type wideClaim struct {
	below unit.ID
	until unit.Time
}

// isUrgent reports whether a cancel would end an open order that no earlier urgent one has claimed.
func (o *openOrders) isUrgent(t target) bool {
	switch {
	case !o.mayBeOpen(t):
		return false
	case !t.isWide():
		return !o.keys.has(t.claim)
	}
	return o.reachesKnownOrder(t) || o.mayHaveMissed(t) && t.id >= o.wideClaims[t.claim].below+blindInterval
}

// reachesKnownOrder is isUrgent without the benefit of any doubt.
func (o *openOrders) reachesKnownOrder(t target) bool {
	if !t.isWide() {
		return o.remembers(t.orders) && !o.keys.has(t.claim)
	}
	from := o.wideClaims[t.claim].below
	return from < t.reach() && (o.hasOrderBetween(t, from) || o.hasHeardOrderBetween(t, from))
}

func (o *openOrders) claim(t target, now unit.Time) {
	if !t.isWide() {
		o.keys.put(t.claim, leaseUntil(now+inFlightTime))
	} else if t.reach() > o.wideClaims[t.claim].below {
		o.wideClaims[t.claim] = wideClaim{t.reach(), now + inFlightTime}
	}
}

// expireClaims lets another cancel go first if an order has outlived the one that claimed it.
func (o *openOrders) expireClaims(knownUntil unit.Time) {
	if second := knownUntil / unit.Second; second != o.claimsExpired {
		o.claimsExpired = second
		maps.DeleteFunc(o.wideClaims, func(_ key, c wideClaim) bool { return c.until < knownUntil })
	}
}

// reach is the ID below which a wide cancel ends orders. A noop voids a request whose IDs begin at its own.
func (t target) reach() unit.ID {
	if t.kind == envelope.Noop {
		return t.id + 1
	}
	return t.id
}

// isOfOneMarket reports whether a wide cancel spares the orders of other markets.
func (t target) isOfOneMarket() bool {
	return t.kind == envelope.CancelMarket || t.kind == envelope.Quote
}

// hasOrderBetween reports whether the book has an order that t reaches, with an ID of at least from.
// It looks at the oldest and the newest. One between those is found once the claimed ones have ended.
func (o *openOrders) hasOrderBetween(t target, from unit.ID) bool {
	isBetween := func(id unit.ID) bool { return from <= id && id < t.id }
	if t.kind == envelope.CancelByClientID {
		if ids := o.namesakes[t.orders]; ids != nil {
			return o.hasOrderBelow(ids, t) && (isBetween((*ids)[0]) || isBetween((*ids)[len(*ids)-1]))
		}
		id, isInUse := o.named[t.orders]
		return isInUse && isBetween(id)
	}
	markets := o.accounts[t.account].filed()
	for i := range markets {
		m := &markets[i]
		isReached := !t.isOfOneMarket() || m.market == t.market
		if isReached && o.hasOrderBelow(&m.ids, t) && (isBetween(m.ids[0]) || isBetween(m.newest)) {
			return true
		}
	}
	return false
}

// hasHeardOrderBetween is hasOrderBetween for the orders that lanes have lately carried.
func (o *openOrders) hasHeardOrderBetween(t target, from unit.ID) bool {
	for _, period := range o.heard.periods {
		list := period[t.orders]
		if list == nil {
			continue
		}
		list.sort()
		if t.isOfOneMarket() {
			if o.hasListedOrderBetween(list, t, t.market, from) {
				return true
			}
			continue
		}
		for market, exists := list.marketFrom(0); exists; market, exists = list.marketFrom(market + 1) {
			if o.hasListedOrderBetween(list, t, market, from) {
				return true
			}
		}
	}
	return false
}

// hasListedOrderBetween removes from the list the ended orders that it meets, so that no later cancel has to pass them.
func (o *openOrders) hasListedOrderBetween(list *heardList, t target, market unit.Market, from unit.ID) bool {
	first, _ := slices.BinarySearch(list.orders, listOrder(from, market))
	next, isFound := first, false
	for ; next < len(list.orders) && list.orders[next].market() == market && list.orders[next].id() < t.reach(); next++ {
		if isFound = o.remembers(orderKey(t.account, list.orders[next].id())); isFound {
			break
		}
	}
	list.orders = slices.Delete(list.orders, first, next)
	list.sorted = len(list.orders)
	return isFound
}

// heardOrders lists the orders that lanes have lately carried, under their accounts and their client IDs.
// It forgets a whole period at a time.
type heardOrders struct {
	periods    [2]map[key]*heardList // the present one first
	lastEnding unit.Time             // when the earlier period ended
}

func newHeardOrders() heardOrders { return heardOrders{periods: [2]map[key]*heardList{{}, {}}} }

func (h *heardOrders) listOf(k key) *heardList {
	list := h.periods[0][k]
	if list == nil {
		list = new(heardList)
		h.periods[0][k] = list
	}
	return list
}

// expire begins a new period once the book has all that it ever will of the earlier one.
func (h *heardOrders) expire(knownUntil, now unit.Time) {
	if knownUntil > h.lastEnding+inFlightTime {
		clear(h.periods[1])
		h.periods[0], h.periods[1] = h.periods[1], h.periods[0]
		h.lastEnding = min(now, knownUntil+lateOrderTime) // See hearFrom.
	}
}

// A heardList is sorted by market and ID, but only when a wide cancel asks. Most accounts never send one.
type heardList struct {
	orders []listedOrder
	sorted int // how many of the first are in order
}

func (l *heardList) add(id unit.ID, market unit.Market) {
	l.orders = append(l.orders, listOrder(id, market))
}

// sort merges the new orders into the others, from the back.
func (l *heardList) sort() {
	if l.sorted == len(l.orders) {
		return
	}
	news := slices.Clone(l.orders[l.sorted:])
	slices.Sort(news)
	end := l.sorted
	for i, order := range slices.Backward(news) {
		place, _ := slices.BinarySearch(l.orders[:end], order)
		copy(l.orders[place+i+1:], l.orders[place:end])
		l.orders[place+i], end = order, place
	}
	l.sorted = len(l.orders)
}

// marketFrom is the first market, from that one on, in which a sorted list has an order.
func (l *heardList) marketFrom(least unit.Market) (_ unit.Market, exists bool) {
	i, _ := slices.BinarySearchFunc(l.orders, least, func(o listedOrder, m unit.Market) int { return int(o.market()) - int(m) })
	if i == len(l.orders) {
		return 0, false
	}
	return l.orders[i].market(), true
}

// forRate is t with claims of its own, which are apart from those that give priority.
func (t target) forRate() target {
	t.claim = orderKey(t.claim, 1)
	return t
}

// OrdersWouldPay reports whether e cancels an open order that has not lately paid for a cancel.
// Such a cancel need not be charged to its account's rate, since the order was.
func (q *Queue) OrdersWouldPay(e *envelope.Envelope) bool { return q.orders.wouldPay(e) }

func (o *openOrders) wouldPay(e *envelope.Envelope) bool {
	for t := range o.targetsOf(e) {
		if !t.isSafeguard() && o.reachesKnownOrder(t.forRate()) {
			return true
		}
	}
	return false
}

// ChargeOrders notes that the orders which e cancels have paid for it.
func (q *Queue) ChargeOrders(e *envelope.Envelope, now unit.Time) { q.orders.charge(e, now) }

func (o *openOrders) charge(e *envelope.Envelope, now unit.Time) {
	for t := range o.targetsOf(e) {
		o.claim(t.forRate(), now)
	}
}
