package workload

import (
	"slices"
	"time"
)

// openOrders holds the resting orders for which the generator has sent no cancel.
type openOrders struct {
	due []dueHeap // by trader

	// An order that is left to expire is kept only if a price jump may yet pull it.
	expiring  []openOrder
	jumps     []time.Duration
	sweepSize int // the length at which expiring is next cleared of expired orders
}

type openOrder struct {
	number  uint64
	at      time.Duration // when its cancel falls due, or else when it expires
	price   Ticks
	account int32
	market  uint16
	side    Side
}

func newOpenOrders(w *Workload) openOrders {
	o := openOrders{due: make([]dueHeap, w.Accounts.Count)}
	for _, event := range w.Events {
		if jump, ok := event.(PriceJump); ok {
			o.jumps = append(o.jumps, jump.At)
		}
	}
	return o
}

func newOpenOrder(account int, m Message, at time.Duration) openOrder {
	return openOrder{m.Order, at, m.Price, int32(account), uint16(m.Market), m.Side}
}

func (o *openOrders) cancelAt(account int, m Message, due time.Duration) {
	o.due[account-1].push(newOpenOrder(account, m, due))
}

func (o *openOrders) leaveToExpire(account int, m Message, now time.Duration) {
	if !slices.ContainsFunc(o.jumps, func(jump time.Duration) bool { return now <= jump && jump < m.Expires }) {
		return
	}
	if len(o.expiring) >= o.sweepSize {
		o.expiring = slices.DeleteFunc(o.expiring, func(e openOrder) bool { return e.at <= now })
		o.sweepSize = 2 * len(o.expiring)
	}
	o.expiring = append(o.expiring, newOpenOrder(account, m, m.Expires))
}

// takeDue removes the account's order whose cancel has been due the longest.
func (o *openOrders) takeDue(account int, now time.Duration) (openOrder, bool) {
	h := &o.due[account-1]
	if len(*h) == 0 || (*h)[0].at > now {
		return openOrder{}, false
	}
	return h.pop(), true
}

// pull makes the cancel of each chosen order fall due no later than due.
func (o *openOrders) pull(now, due time.Duration, chosen func(openOrder) bool) {
	for i := range o.due {
		for j, order := range o.due[i] {
			if order.at > due && chosen(order) {
				o.due[i][j].at = due
			}
		}
		o.due[i].restore()
	}
	kept := o.expiring[:0]
	for _, order := range o.expiring {
		if order.at > now && chosen(order) {
			order.at = due
			o.due[order.account-1].push(order)
		} else {
			kept = append(kept, order)
		}
	}
	o.expiring = kept
}

// dueHeap is a binary heap of one account's orders, by when their cancels fall due. It is written
// out because container/heap is slower, and the generator must give 600,000 messages a second on one core.
type dueHeap []openOrder

func (h *dueHeap) push(o openOrder) {
	*h = append(*h, o)
	orders := *h
	i := len(orders) - 1
	for i > 0 {
		parent := (i - 1) / 2
		if orders[parent].at <= o.at {
			break
		}
		orders[i] = orders[parent]
		i = parent
	}
	orders[i] = o
}

func (h *dueHeap) pop() openOrder {
	orders := *h
	first := orders[0]
	last := len(orders) - 1
	orders[0] = orders[last]
	*h = orders[:last]
	if last > 0 {
		h.sink(0)
	}
	return first
}

// restore makes h a heap again after times in it have changed.
func (h dueHeap) restore() {
	for i := len(h)/2 - 1; i >= 0; i-- {
		h.sink(i)
	}
}

// sink moves the order at i down to its place.
func (h dueHeap) sink(i int) {
	o := h[i]
	for 2*i+1 < len(h) {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].at < h[child].at {
			child++
		}
		if h[child].at >= o.at {
			break
		}
		h[i] = h[child]
		i = child
	}
	h[i] = o
}
