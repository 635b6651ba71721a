package ledger

// A mass liquidation changes tens of thousands of accounts that no order has named. Finding, valuing and copying one
// takes longer than its fill, and depends on no other account. So that is done side by side, before the first fill.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// itemsPerHelper is how many accounts or fills are worth waking one more goroutine for.
const itemsPerHelper = 512

func crewFor(items int) shard.Crew { return min(shard.Crew(1+items/itemsPerHelper), scanCrew) }

// inBatchesByShard deals out the numbers below count by their accounts' shards, for goroutines to go through side by side.
// It gives them to do a few dozen at a time, when it has asked for those accounts.
func (d *Draft) inBatchesByShard(count int, addressOf func(i int) *unit.Address, do func(some []int)) {
	if count == 0 {
		return
	}
	numbers := make([]int, count)
	for i := range numbers {
		numbers[i] = i
	}
	ofShard := dealToShards(numbers, func(i *int) *unit.Address { return addressOf(*i) })
	crewFor(count).Each(shard.Count, func(own int) {
		unknown := make([]unit.Address, 0, ahead)
		for some := range slices.Chunk(ofShard[own], ahead) {
			for _, i := range some {
				d.prefetchPlace(addressOf(i))
			}
			for _, i := range some {
				d.prefetchKnown(addressOf(i))
			}
			unknown = unknown[:0]
			for _, i := range some {
				if d.knownTrader(addressOf(i)) == nil {
					unknown = append(unknown, *addressOf(i))
				}
			}
			d.PrefetchAccounts(unknown)
			do(some)
		}
	})
}

// takeUp returns the Trader of each of some accounts, which must exist and are likely to change.
func (d *Draft) takeUp(addresses []unit.Address) []*Trader {
	return d.fetch(addresses, (*Trader).copyAccount)
}

// fetch returns the Trader of each of some accounts, which must exist. Each one's shard calls ready with it.
func (d *Draft) fetch(addresses []unit.Address, ready func(*Trader)) []*Trader {
	traders := make([]*Trader, len(addresses))
	if len(addresses) < ahead {
		d.PrefetchAccounts(addresses)
		for i, address := range addresses {
			traders[i] = d.Trader(address)
			ready(traders[i])
		}
		return traders
	}
	d.tradersPerShard = max(d.tradersPerShard, len(addresses)/shard.Count)
	d.inBatchesByShard(len(addresses), func(i int) *unit.Address { return &addresses[i] }, func(some []int) {
		for _, i := range some {
			traders[i] = d.Trader(addresses[i])
			ready(traders[i])
		}
	})
	return traders
}

// takeUpOrders is ExpectFill for all the orders of a body that a voter is about to check. An order with no account gets no Ticket.
func (d *Draft) takeUpOrders(orders []envelope.Excerpt) []*Ticket {
	tickets := make([]*Ticket, len(orders))
	d.inBatchesByShard(len(orders), func(i int) *unit.Address { return &orders[i].Account }, func(some []int) {
		expected, numbers := make([]Expected, 0, ahead), make([]int, 0, ahead)
		for _, i := range some {
			if t := d.Trader(orders[i].Account); t != nil {
				expected, numbers = append(expected, Expected{t, orders[i].ID()}), append(numbers, i)
			}
		}
		d.PrefetchFills(expected)
		for j, i := range numbers {
			tickets[i] = expected[j].Trader.ExpectFill(expected[j].ID, orders[i].Action.Order.Market)
		}
	})
	return tickets
}

// tradersAhead is by how many Traders each link of their chains is asked for ahead of the next.
const tradersAhead = 4

// prefetchTraders is called before the first of some Traders is changed, and brings later ones a link nearer to the cache.
func prefetchTraders[T any](items []T, traderOf func(T) *Trader) {
	if len(items) > 2*tradersAhead {
		prefetch.Of(traderOf(items[2*tradersAhead]))
		if t := traderOf(items[tradersAhead]); t != nil {
			prefetch.Slice(t.own.positions[:min(len(t.own.positions), maxPackedPositions)])
		}
	}
}

// prefetchStandings is prefetchTraders for a caller that reads no position.
func prefetchStandings(traders []*Trader) { prefetch.Of(traders[min(2*tradersAhead, len(traders)-1)]) }

func itself(t *Trader) *Trader { return t }

func (p pool) owner() *Trader { return p.trader }
