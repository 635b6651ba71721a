package ledger

// A mass liquidation changes tens of thousands of accounts that no order has named. Finding, valuing and copying one
// takes longer than its fill, and depends on no other account. So that is done side by side, before the first fill.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// itemsPerHelper is how many accounts or fills are worth waking one more goroutine for.
const itemsPerHelper = 512

func crewFor(items int) shard.Crew { return min(shard.Crew(1+items/itemsPerHelper), scanCrew) }

// takeUp returns the Trader of each of some accounts, which must exist and are likely to change.
func (d *Draft) takeUp(addresses []unit.Address) []*Trader {
	var places [shard.Count][]int
	for i, address := range addresses {
		places[shard.Of(address)] = append(places[shard.Of(address)], i)
	}
	traders := make([]*Trader, len(addresses))
	crewFor(len(addresses)).Each(shard.Count, func(ofShard int) {
		var sought [ahead]unit.Address
		for some := range slices.Chunk(places[ofShard], ahead) {
			for i, place := range some {
				sought[i] = addresses[place]
			}
			d.PrefetchAccounts(sought[:len(some)])
			for _, place := range some {
				traders[place] = d.Trader(addresses[place])
				traders[place].copyAccount(0)
			}
		}
	})
	return traders
}

// tradersAhead is by how many Traders each link of their chains is asked for ahead of the next.
const tradersAhead = 4

// prefetchTraders is called before the first of some Traders is changed, and brings later ones a link nearer to the cache.
func prefetchTraders[T any](items []T, traderOf func(T) *Trader) {
	if len(items) > 2*tradersAhead {
		prefetch.Of(traderOf(items[2*tradersAhead]))
		positions := traderOf(items[tradersAhead]).own.positions
		prefetch.Slice(positions[:min(len(positions), maxPackedPositions)])
	}
}

func itself(t *Trader) *Trader { return t }

func (p pool) owner() *Trader { return p.trader }
