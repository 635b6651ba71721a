package match

// This file lists the triggers that are due. In a crash those can be hundreds of thousands, and most of them wait for
// quotes block after block. So the crew finds out all that it takes to pass one over, and only those that fire are read again.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A dueTrigger is an armed order whose price the index has reached, or a TWAP with a slice due.
type dueTrigger struct {
	trader *trader
	share  *share // its account's
	id     unit.ID
	book.DueTime

	// These are as it was signed.
	limit  unit.Ticks
	market unit.Market
	side   unit.Side
	rests  bool
	isTWAP bool
}

func (d dueTrigger) claimant() *share { return d.share }

// reached reports whether the index, or the clock, has reached a price on a ladder of triggers.
func (r *triggerer) reached(market unit.Market, ladder book.Ladder, price unit.Ticks) bool {
	switch {
	case ladder == book.Scheduled:
		return r.time >= unit.Time(price)
	case !r.draft.FiresTriggers(market):
		return false
	case ladder == book.Rising:
		return r.draft.Price(market) >= price
	}
	return r.draft.Price(market) <= price
}

// dueLadders lists the ladders of those kinds that have a due trigger.
func (r *triggerer) dueLadders(kinds ...book.Ladder) (ladders []ladderName) {
	for market := range unit.Market(len(r.genesis.Markets)) {
		for _, ladder := range kinds {
			if price, ok := r.book.BestPrice(market, ladder); ok && r.reached(market, ladder, price) {
				ladders = append(ladders, ladderName{market, ladder})
			}
		}
	}
	return ladders
}

// listDue lists at most so many triggers on those kinds of ladder, in the order in which they fire.
// The ladders take turns.
func (r *triggerer) listDue(most int, kinds ...book.Ladder) []dueTrigger {
	ladders := r.dueLadders(kinds...)
	if len(ladders) == 0 {
		return nil
	}
	lists := r.listFronts(ladders, most, func(at ladderName, price unit.Ticks) bool { return r.reached(at.market, at.ladder, price) })

	var orders [shard.Count][]book.Handle
	var turns [shard.Count][]int
	listed := 0
	for depth := 0; len(lists) > 0 && listed < most; depth++ {
		for _, list := range lists[:min(len(lists), most-listed)] {
			o := list[depth]
			orders[o.shard], turns[o.shard] = grow.Append(orders[o.shard], o.handle), grow.Append(turns[o.shard], listed)
			listed++
		}
		lists = slices.DeleteFunc(lists, func(list []listedOrder) bool { return len(list) == depth+1 })
	}

	due := make([]dueTrigger, listed)
	r.passes++
	r.byShard(func(d *desk) {
		turns := turns[d.shard]
		for some := range slices.Chunk(orders[d.shard], dropsAhead) {
			r.book.PrefetchEvidence(some)
			r.prefetchOwners(d, some)
			for _, h := range some {
				due[turns[0]], turns = r.describe(h), turns[1:]
			}
		}
	})
	return due
}

// dueWokenExits lists the due exits among those that the last pass armed, in the order in which it did.
func (r *triggerer) dueWokenExits() (due []dueTrigger) {
	r.passes++
	for _, exit := range r.exits.wokenExits {
		h := exit.trader.Find(exit.id)
		if h == 0 {
			continue // its position has been closed since
		}
		if o, _ := r.book.Order(h); r.reached(o.Market, o.Ladder, o.Price) {
			due = append(due, r.describe(h))
		}
	}
	return due
}

// describe is for a trigger of the present pass. Its desk may call it.
//
// It has been due since now, unless the last block listed it too, or the trigger that it replaces.
func (r *triggerer) describe(h book.Handle) dueTrigger {
	o, owner := r.book.Order(h)
	t := r.traderOf(owner)
	if t.sharedInPass != r.passes {
		t.sharedInPass, t.triggerShare = r.passes, t.desk.shareRoom.New()
		t.triggerShare.stake = r.stakeAt(t.Address())
	}
	arrival := r.book.Arrival(h)
	signed := termsAt(r.book, h, &o, &t.desk.evidence)
	return dueTrigger{
		trader: t, share: t.triggerShare, id: o.ID,
		DueTime: book.DueTime{Arrival: arrival, Since: cmp.Or(r.book.DueSince(arrival), r.inheritedDueTimes[arrival], r.time)},
		limit:   signed.Price, market: o.Market, side: signed.Side, rests: signed.TimeInForce.Rests(), isTWAP: o.Ladder == book.Scheduled,
	}
}
