package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This is an experiment, which only TestTakersAtTheCap turns on. A taker that finds the block full
// waits in the book for the next block, where it can still be cancelled, and then comes behind the
// cancels and ahead of the new placements. It waits for one block only. A checkpoint cannot hold it yet.

// carriedPrice is where carried orders wait on the Dormant ladder. No exit waits there.
const carriedPrice = 0

// carry keeps a taker for the next block, if its outcome calls for that. The ledger lets an
// order take in one block only, so one that has traded is not kept.
func (r *run) carry(p *placement, out block.Outcome) (carried bool) {
	if !r.room.carry || out.Reason != refusal.BlockFull || out.Filled > 0 || p.bracket != 0 {
		return false
	}
	r.add(p, book.Dormant, carriedPrice, p.order.Size)
	out.Status = block.Waiting
	out.Reason = refusal.None
	r.report(p.trader, out, TermsOf(&p.order))
	return true
}

// placeCarried gives the takers that the last block kept their turn, oldest first.
func (r *run) placeCarried() {
	if !r.room.carry {
		return
	}
	var waiting []book.Handle
	for market := range unit.Market(len(r.genesis.Markets)) {
		for h := range r.book.Orders(market, book.Dormant) {
			if o, _ := r.book.Order(h); o.Price != carriedPrice || tagged(o.Tag).Trigger != envelope.NoTrigger {
				break
			}
			waiting = append(waiting, h)
		}
	}
	slices.SortFunc(waiting, func(x, y book.Handle) int { return cmp.Compare(r.book.Arrival(x), r.book.Arrival(y)) })
	for _, h := range waiting {
		p := r.recall(h)
		r.book.Remove(h)
		r.settle(p, r.enter(p))
		r.settleExits()
	}
}
