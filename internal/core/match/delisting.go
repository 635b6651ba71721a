package match

import (
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// settledOrders yields the orders of settled markets. Exits that wait for their entries come first, or an entry's end would arm them.
func (r *liquidator) settledOrders() iter.Seq[book.Handle] {
	return func(yield func(book.Handle) bool) {
		for m := range r.genesis.Markets {
			if !r.genesis.Markets[m].IsSettled() {
				continue
			}
			for _, ladder := range []book.Ladder{book.Dormant, book.Bids, book.Asks, book.Falling, book.Rising, book.Scheduled} {
				for h := range r.book.Orders(unit.Market(m), ladder) {
					if !yield(h) {
						return
					}
				}
			}
		}
	}
}

// dropSettled drops as many of those as a block has room for. The ledger lets none of the others fill.
func (r *liquidator) dropSettled() {
	var drops [shard.Count][]drop
	room := r.room.settled
	for h := range r.settledOrders() {
		if room == 0 {
			break
		}
		o, owner := r.book.Order(h)
		i := shard.Of(owner.Address())
		drops[i], room = grow.Append(drops[i], drop{r.traderOf(owner), h, o.ID}), room-1
	}
	if room < r.room.settled {
		r.enlargeCrew(r.room.settled - room)
		r.book.ByShard(func(i int) { r.endAll(&r.desks[i], drops[i], block.Dropped, refusal.UnknownMarket) })
	}
}

// listSettled lists for markDead those that the block has left in the book.
func (r *liquidator) listSettled() {
	if !r.hasProtocol3() {
		return
	}
	for h := range r.settledOrders() {
		d := &r.desks[r.book.ShardOf(h)]
		d.dying = grow.Append(d.dying, h)
	}
}
