package admission

// This file finds the oldest open order that a wide cancel could reach. Such a cancel ends only orders with a
// lower ID than its own. So once it has done its work there is none, and a replay of it is seen to end nothing.

import (
	"container/heap"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// spareIDs is how many IDs may be kept beyond twice the number of their open orders, before the others are removed.
const spareIDs = 16

// An idHeap holds the IDs of some of an account's orders, with the lowest first. An ID is not removed when its
// order ends, which would need a search for every order. It goes when it is the first, or with many others at once.
type idHeap []unit.ID

func (h *idHeap) Len() int           { return len(*h) }
func (h *idHeap) Less(i, j int) bool { return (*h)[i] < (*h)[j] }
func (h *idHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *idHeap) Push(id any)        { *h = append(*h, id.(unit.ID)) }

func (h *idHeap) Pop() any {
	last := len(*h) - 1
	id := (*h)[last]
	*h = (*h)[:last]
	return id
}

// add is heap.Push, which would allocate for every order.
func (h *idHeap) add(id unit.ID) {
	*h = append(*h, id)
	heap.Fix(h, len(*h)-1)
}

// marketOrders is the orders of one account in one market.
type marketOrders struct {
	market unit.Market
	ids    idHeap
	newest unit.ID // of all that it has had
}

// accountOrders is the orders of one account. Most accounts never send a wide cancel, and each heap is a
// cache miss. So a new order is only listed, and joins its market's heap when a wide cancel asks.
type accountOrders struct {
	key     key
	open    int32
	signers []key // see numberOf
	markets []marketOrders
	unfiled []listedOrder
}

// count is how many orders the book has. A nil a has none.
func (a *accountOrders) count() int32 {
	if a == nil {
		return 0
	}
	return a.open
}

// A listedOrder is an order's ID, with its market in the bits above. There are millions.
type listedOrder uint64

const (
	idBits = 53
	// These fail to compile unless both parts fit.
	_ = listedOrder(1<<idBits-1) - listedOrder(unit.MaxID)
	_ = listedOrder(genesis.MaxMarkets << idBits)
)

func listOrder(id unit.ID, market unit.Market) listedOrder {
	return listedOrder(id) | listedOrder(market)<<idBits
}

func (l listedOrder) id() unit.ID { return unit.ID(l & (1<<idBits - 1)) }

func (l listedOrder) market() unit.Market { return unit.Market(l >> idBits) }

// filed returns all the orders, by market. A nil a has none.
func (a *accountOrders) filed() []marketOrders {
	if a == nil {
		return nil
	}
	for _, listed := range a.unfiled {
		i := slices.IndexFunc(a.markets, func(m marketOrders) bool { return m.market == listed.market() })
		if i < 0 {
			i = len(a.markets)
			a.markets = append(a.markets, marketOrders{market: listed.market()})
		}
		a.markets[i].ids.add(listed.id())
		a.markets[i].newest = max(a.markets[i].newest, listed.id())
	}
	a.unfiled = nil
	return a.markets
}

func (o *openOrders) isInBook(account key, id unit.ID) bool {
	l, _ := o.keys.find(orderKey(account, id))
	return l.isForever()
}

// hasOlderOrder reports whether the book has an order that the wide cancel t would end.
func (o *openOrders) hasOlderOrder(t target) bool {
	switch t.kind {
	case envelope.CancelByClientID:
		if ids := o.namesakes[t.orders]; ids != nil {
			return o.hasOrderBelow(ids, t)
		}
		id, isInUse := o.named[t.orders]
		return isInUse && id < t.id
	case envelope.CancelMarket, envelope.Quote, envelope.CancelAll:
		markets := o.accounts[t.account].filed()
		for i := range markets {
			isReached := t.kind == envelope.CancelAll || markets[i].market == t.market
			if isReached && o.hasOrderBelow(&markets[i].ids, t) {
				return true
			}
		}
	}
	return false
}

func (o *openOrders) hasOrderBelow(ids *idHeap, t target) bool {
	for len(*ids) > 0 && (*ids)[0] < t.id {
		if o.isInBook(t.account, (*ids)[0]) {
			return true
		}
		heap.Pop(ids)
	}
	return false
}

// withoutEnded returns the IDs of the orders that are still open, each once. They are sorted, and so are a heap.
func (o *openOrders) withoutEnded(account key, ids idHeap) idHeap {
	ids = slices.DeleteFunc(ids, func(id unit.ID) bool { return !o.isInBook(account, id) })
	slices.Sort(ids)
	return slices.Clone(slices.Compact(ids))
}

// prune forgets an account's orders that have ended, if those are most of what is kept of it.
func (o *openOrders) prune(a *accountOrders) {
	account, open := a.key, int(a.open)
	kept := len(a.unfiled)
	for _, m := range a.markets {
		kept += len(m.ids)
	}
	if kept <= 2*open+spareIDs {
		return
	}
	for i := range a.markets {
		a.markets[i].ids = o.withoutEnded(account, a.markets[i].ids)
	}
	unfiled := o.stillOpen(account, a.unfiled)
	a.unfiled = unfiled
	if cap(unfiled) > 2*(2*open+spareIDs) { // Otherwise the list would only grow to this size again.
		a.unfiled = slices.Clone(unfiled)
	}
}

// stillOpen removes the orders that have ended from a list. Traders wait meanwhile, so the keys are fetched side by side.
func (o *openOrders) stillOpen(account key, orders []listedOrder) []listedOrder {
	const fetchedAtOnce = 64
	open := orders[:0]
	for part := range slices.Chunk(orders, fetchedAtOnce) {
		for _, listed := range part {
			o.keys.fetch(orderKey(account, listed.id()))
		}
		for _, listed := range part {
			if o.isInBook(account, listed.id()) {
				open = append(open, listed)
			}
		}
	}
	return open
}

// openName notes an order that has just opened under a client ID.
func (o *openOrders) openName(account, name key, id unit.ID) {
	o.count(name, 1)
	o.appeared(name)
	first, isInUse := o.named[name]
	if !isInUse {
		o.named[name] = id
		return
	}
	ids := o.namesakes[name]
	if ids == nil {
		ids = &idHeap{first}
		o.namesakes[name] = ids
	}
	ids.add(id)
}

// endName notes that an order under a client ID has just ended.
func (o *openOrders) endName(account, name key) {
	o.count(name, -1)
	open := int(o.counts[name])
	if open == 0 {
		delete(o.named, name)
		delete(o.namesakes, name)
		return
	}
	if ids := o.namesakes[name]; ids != nil && len(*ids) > 2*open+spareIDs {
		*ids = o.withoutEnded(account, *ids)
	}
}
