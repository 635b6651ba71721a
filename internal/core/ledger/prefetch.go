package ledger

// A trade's time goes in waiting for memory: an account, its positions and an order's record are each at the
// end of a chain of cold references. The functions here follow a few dozen such chains one link at a time, so that
// the waits overlap, as those of package book do. They change nothing but speed.

import (
	"iter"
	"slices"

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
func (d *Draft) PrefetchAccounts(addresses []unit.Address) {
	var room [ahead]pageSearch
	for some := range slices.Chunk(addresses, ahead) {
		d.parent.directory.findAll(some, &room)
	}
}

// PrefetchKeys prepares for ReadKeys with each address. Any goroutine may call it.
func (d *Draft) PrefetchKeys(addresses []unit.Address) {
	var room [ahead]pageSearch
	for some := range slices.Chunk(addresses, ahead) {
		for _, s := range d.parent.directory.findAll(some, &room) {
			if e := s.found; e != nil && !e.isPacked {
				prefetch.Slice(s.node.unpacked[e.first].keys)
			}
		}
	}
}

// peekAll yields those of some accounts that exist, and reads ahead in them. Each is valid only until the next.
func (d directory) peekAll(accounts []*watched) iter.Seq2[*watched, *Account] {
	return func(yield func(*watched, *Account) bool) {
		var searches [ahead]pageSearch
		var addresses [ahead]unit.Address
		var room Account
		for some := range slices.Chunk(accounts, ahead) {
			for i := range some {
				addresses[i] = some[i].address
			}
			for i, s := range d.findAll(addresses[:len(some)], &searches) {
				if s.found != nil && !yield(some[i], s.node.account(s.found, &room)) {
					return
				}
			}
		}
	}
}

// A pageSearch is a bisection of a page that has yet to be finished.
type pageSearch struct {
	node      *directoryNode
	low, high int
	found     *pageEntry
}

// findAll searches for up to ahead addresses together, and asks for the accounts that it finds.
func (d directory) findAll(addresses []unit.Address, room *[ahead]pageSearch) []pageSearch {
	searches := room[:len(addresses)]
	clear(searches)
	findPages(d.top, 0, addresses, searches)
	findEntries(addresses, searches)
	for _, s := range searches {
		if e := s.found; e != nil && e.isPacked {
			prefetch.Of(e)
			prefetch.Slice(s.node.positions[e.first:][:e.positions])
		} else if e != nil {
			prefetch.Of(&s.node.unpacked[e.first])
		}
	}
	for _, s := range searches {
		if e := s.found; e != nil && !e.isPacked {
			prefetch.Slice(s.node.unpacked[e.first].positions)
		}
	}
	return searches
}

// findPages descends from top, which is so deep, to the page of each address.
func findPages(top *directoryNode, depth int, addresses []unit.Address, searches []pageSearch) {
	for i := range searches {
		searches[i].node = top
	}
	for descending := true; descending; depth++ {
		descending = false
		for i := range searches {
			if n := searches[i].node; n != nil && (n.child[0] != nil || n.child[1] != nil) {
				searches[i].node, descending = n.child[bitOf(&addresses[i], depth)], true
				prefetch.Line(searches[i].node)
			}
		}
	}
	for i := range searches {
		if n := searches[i].node; n != nil {
			searches[i].high = len(n.entries)
		}
	}
}

// prefetchPages prepares for copying the pages of up to ahead edits, which belong below a node of that depth.
func prefetchPages(n *directoryNode, depth int, edits []addressedAccount) {
	var addresses [ahead]unit.Address
	var searches [ahead]pageSearch
	for i := range edits {
		addresses[i] = edits[i].address
	}
	findPages(n, depth, addresses[:len(edits)], searches[:len(edits)])
	for i := range edits {
		prefetch.Of(edits[i].Account)
		if page := searches[i].node; page != nil {
			page.prefetch()
		}
	}
}

// prefetch prepares for reading the whole page.
func (p *accountPage) prefetch() {
	prefetch.Slice(p.entries)
	prefetch.Slice(p.positions)
	prefetch.Slice(p.unpacked)
}

func findEntries(addresses []unit.Address, searches []pageSearch) {
	for searching := true; searching; {
		searching = false
		for i := range searches {
			if s := &searches[i]; s.low < s.high {
				prefetch.Line(&s.node.entries[(s.low+s.high)/2])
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
}

// prefetch prepares for finding the pages in which some keys belong. There must be no more than ahead.
func (e *recordEditor) prefetch(keys []orderKey) {
	var room [ahead][orderKeyBytes]byte
	var encoded [ahead][]byte
	var pages [ahead]page
	for i, k := range keys {
		encoded[i] = k.append(room[i][:0])
	}
	e.pages.Nearest(encoded[:len(keys)], pages[:])
	for _, p := range pages[:len(keys)] {
		prefetch.Slice(p)
	}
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
		o.Trader.PrefetchAccount()
	}
	for _, o := range orders {
		if !o.Trader.isCopy {
			o.Trader.PrefetchPositions()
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
			if o.ID < o.Trader.account.unrecorded {
				keys = append(keys, orderKey{o.Trader.address, o.ID})
			}
		}
		d.filled.prefetch(keys)
	}
}

// Plan adds to a plan what a trade of k's order reads of the ledger.
func (k *Ticket) Plan(plan *prefetch.Plan, market unit.Market) {
	a := k.trader.account
	prefetch.Add(plan, k)
	prefetch.Add(plan, k.trader)
	prefetch.Add(plan, a)
	prefetch.AddSlice(plan, a.touchedByFill(market))
}

// PlanMarket adds to a plan what every trade in a market reads of the ledger.
func (d *Draft) PlanMarket(plan *prefetch.Plan, market unit.Market) {
	prefetch.Add(plan, &d.markets[market])
	prefetch.Add(plan, d.markets[market].spec)
}

// touchedByFill is the position in that market, or else those that must make room for it.
func (a *Account) touchedByFill(market unit.Market) []margin.Position {
	i, isHeld := a.find(market)
	if isHeld {
		return a.positions[i : i+1]
	}
	return a.positions[i:cap(a.positions)]
}

// PrefetchAccount prepares for reading t's keys, and for PrefetchPositions.
func (t *Trader) PrefetchAccount() { prefetch.Of(t.account) }

// PrefetchPositions prepares for reading them all.
func (t *Trader) PrefetchPositions() { prefetch.Slice(t.account.positions) }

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
	for i, k := range tickets {
		if k != nil {
			prefetch.Of(k.trader)
			prefetch.Slice(orders[i].Path)
		}
	}
	for i, k := range tickets {
		if k.isOf(d, &orders[i]) {
			k.trader.PrefetchAccount()
		} else {
			tickets[i] = nil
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
	if i, isHeld := t.account.find(market); isHeld {
		prefetch.Line(&t.account.positions[i])
	}
}
