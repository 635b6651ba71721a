package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// dropSettled drops the orders of settled markets, as many as a block has room for. The ledger lets none of the others fill.
// Exits that wait for their entries go first, or an entry's end would arm them.
func (r *liquidator) dropSettled() {
	var drops [shard.Count][]drop
	room := r.room.settled
	for m := range r.genesis.Markets {
		if !r.genesis.Markets[m].IsSettled() {
			continue
		}
		for _, ladder := range []book.Ladder{book.Dormant, book.Bids, book.Asks, book.Falling, book.Rising, book.Scheduled} {
			for h := range r.book.Orders(unit.Market(m), ladder) {
				if room == 0 {
					break
				}
				o, owner := r.book.Order(h)
				i := shard.Of(owner.Address())
				drops[i], room = grow.Append(drops[i], drop{r.trader(owner.Address()), h, o.ID}), room-1
			}
		}
	}
	if room < r.room.settled {
		r.enlargeCrew(r.room.settled - room)
		r.book.ByShard(func(i int) { r.endAll(&r.desks[i], drops[i], block.Dropped, refusal.UnknownMarket) })
	}
}
