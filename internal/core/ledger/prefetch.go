package ledger

// A trade's time goes in waiting for memory: an account, its positions and an order's record are each at the
// end of a chain of cold references. The functions here follow a few dozen such chains one link at a time, so that
// the waits overlap, as those of package book do. They change nothing but speed. What they return means nothing:
// the caller must keep it, or the compiler would drop the loads.

import (
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ahead is how many chains are followed together.
const ahead = trie.Ahead

// PrefetchAccounts prepares for the first call of Trader with each address. Any goroutine may call it.
func (d *Draft) PrefetchAccounts(addresses []unit.Address) (sum uint64) {
	for first := 0; first < len(addresses); first += ahead {
		sum += d.parent.directory.prefetch(addresses[first:min(first+ahead, len(addresses))])
	}
	return sum
}

// prefetchWatched prepares for valuing the first of some accounts.
func (d directory) prefetchWatched(accounts []watched) uint64 {
	addresses := make([]unit.Address, 0, ahead)
	for _, w := range accounts[:min(len(accounts), ahead)] {
		addresses = append(addresses, w.address)
	}
	return d.prefetch(addresses)
}

// A pageSearch is a bisection of a page that has yet to be finished.
type pageSearch struct {
	node      *directoryNode
	low, high int
	found     *pageEntry
}

func (d directory) prefetch(addresses []unit.Address) (sum uint64) {
	var room [ahead]pageSearch
	searches := room[:len(addresses)]
	d.findPages(addresses, searches)
	sum = findEntries(addresses, searches)
	var positions [ahead][]margin.Position
	for i := range searches {
		if e := searches[i].found; e != nil && e.isPacked {
			positions[i] = searches[i].node.positions[e.first:][:e.positions]
			sum += uint64(e.held) + uint64(e.unrecorded)
		} else if e != nil {
			a := &searches[i].node.unpacked[e.first]
			positions[i] = a.positions
			sum += uint64(a.held)
		}
	}
	for _, held := range positions[:len(addresses)] {
		for i := range held {
			sum += uint64(held[i].Size) + uint64(held[i].Margin.Int64())
		}
	}
	return sum
}

func (d directory) findPages(addresses []unit.Address, searches []pageSearch) {
	for i := range searches {
		searches[i].node = d.top
	}
	for depth, descending := 0, true; descending; depth++ {
		descending = false
		for i := range searches {
			if n := searches[i].node; n != nil && n.child != [2]*directoryNode{} {
				searches[i].node, descending = n.child[bitOf(&addresses[i], depth)], true
			}
		}
	}
	for i := range searches {
		if n := searches[i].node; n != nil {
			searches[i].high = len(n.entries)
		}
	}
}

func findEntries(addresses []unit.Address, searches []pageSearch) (sum uint64) {
	for searching := true; searching; {
		searching = false
		for i := range searches { // This loop has no branch on what it loads, which the next one has.
			if s := &searches[i]; s.low < s.high {
				sum += uint64(s.node.entries[(s.low+s.high)/2].address[0])
				searching = true
			}
		}
		for i := range searches {
			s := &searches[i]
			if s.low >= s.high {
				continue
			}
			mid := (s.low + s.high) / 2
			switch e := &s.node.entries[mid]; compareAddresses(e.address, addresses[i]) {
			case 0:
				s.found, s.high = e, 0
			case -1:
				s.low = mid + 1
			default:
				s.high = mid
			}
		}
	}
	return sum
}

// prefetch prepares for finding the pages in which some keys belong. There must be no more than ahead.
func (e *recordEditor) prefetch(keys []orderKey) (sum uint64) {
	var room [ahead][orderKeyBytes]byte
	var encoded [ahead][]byte
	var pages [ahead]page
	for i, k := range keys {
		encoded[i] = k.append(room[i][:0])
	}
	e.pages.Nearest(encoded[:len(keys)], pages[:])
	for _, p := range pages[:len(keys)] {
		for i := 0; i < len(p); i += 2 { // two records to a cache line
			sum += uint64(p[i].id)
		}
	}
	return sum
}

// An Expected order is likely to trade in this block.
type Expected struct {
	Trader *Trader
	ID     unit.ID
}

// PrefetchFills prepares for ExpectFill, and may be called wherever that may.
func (d *Draft) PrefetchFills(orders []Expected) uint64 {
	for _, o := range orders {
		prefetch.Of(o.Trader)
	}
	for _, o := range orders {
		prefetch.Of(o.Trader.account)
	}
	for _, o := range orders {
		if !o.Trader.isCopy {
			prefetch.Slice(o.Trader.account.positions)
		}
	}
	return d.prefetchRecords(orders)
}

// prefetchRecords prepares for making the orders' Tickets.
func (d *Draft) prefetchRecords(orders []Expected) (sum uint64) {
	var room [ahead]orderKey
	for first := 0; first < len(orders); first += ahead {
		keys := room[:0]
		for _, o := range orders[first:min(first+ahead, len(orders))] {
			if o.ID < o.Trader.account.unrecorded {
				keys = append(keys, orderKey{o.Trader.address, o.ID})
			}
		}
		sum += d.filled.prefetch(keys)
	}
	return sum
}

// Plan adds to a plan what a trade of k's order reads of the ledger.
func (k *Ticket) Plan(plan *prefetch.Plan, market unit.Market) {
	a := k.trader.account
	prefetch.Add(plan, k)
	prefetch.Add(plan, k.trader)
	prefetch.Add(plan, a)
	prefetch.AddSlice(plan, a.touchedByFill(market))
}

// touchedByFill is the position in that market, or else those that must make room for it.
func (a *Account) touchedByFill(market unit.Market) []margin.Position {
	i, isHeld := a.find(market)
	if isHeld {
		return a.positions[i : i+1]
	}
	return a.positions[i:cap(a.positions)]
}

// PrefetchTraders prepares for reading all the positions of some Traders, of which any may be nil.
func PrefetchTraders(traders []*Trader) {
	for _, t := range traders {
		if t != nil {
			prefetch.Of(t)
		}
	}
	for _, t := range traders {
		if t != nil {
			prefetch.Of(t.account)
		}
	}
	for _, t := range traders {
		if t != nil {
			prefetch.Slice(t.account.positions)
		}
	}
}

// prefetchOrders prepares a voter for the orders that its next trades will be the first to use.
func (d *Draft) prefetchOrders(orders []envelope.Excerpt) {
	first := len(d.replayTickets)
	if first > len(d.body.Orders)+1 || first >= len(orders) {
		return
	}
	orders = orders[first:min(len(orders), first+ahead)]
	var room [ahead]*Ticket
	tickets := room[:len(orders)]
	copy(tickets, d.hints[min(first, len(d.hints)):])
	prefetchHinted(orders, tickets)
	for i := range orders {
		if !tickets[i].isOf(d, &orders[i]) {
			tickets[i] = nil
		}
	}
	d.findTickets(orders, tickets)
	for _, k := range tickets {
		d.replayTickets = grow.Append(d.replayTickets, k)
	}
}

// prefetchHinted prepares for the trades of some orders, as far as their Tickets are not nil.
func prefetchHinted(orders []envelope.Excerpt, tickets []*Ticket) {
	for i, k := range tickets {
		if k != nil {
			prefetch.Of(k)
			prefetch.Of(&orders[i])
		}
	}
	for i, k := range tickets {
		if k != nil {
			prefetch.Of(k.trader)
			prefetch.Slice(orders[i].Path)
		}
	}
	for _, k := range tickets {
		if k != nil {
			prefetch.Of(k.trader.account)
		}
	}
	for i, k := range tickets {
		if k != nil {
			prefetch.Slice(k.trader.account.touchedByFill(orders[i].Action.Order.Market))
		}
	}
}

// findTickets sets those that are nil, unless the order has no account.
func (d *Draft) findTickets(orders []envelope.Excerpt, tickets []*Ticket) {
	unknown, expected := make([]unit.Address, 0, ahead), make([]Expected, 0, ahead)
	for i := range orders {
		if account := orders[i].Account; tickets[i] == nil && d.traders[shard.Of(account)][account] == nil {
			unknown = append(unknown, account)
		}
	}
	d.prefetched += d.PrefetchAccounts(unknown)
	var traders [ahead]*Trader
	for i := range orders {
		if tickets[i] != nil {
			continue
		}
		if traders[i] = d.Trader(orders[i].Account); traders[i] != nil {
			expected = append(expected, Expected{traders[i], orders[i].ID()})
		}
	}
	d.prefetched += d.prefetchRecords(expected)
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
