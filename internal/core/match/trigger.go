package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A triggerer fires the stops, take-profits and slices of TWAPs that are due.
type triggerer struct {
	*frame
	capacity *capacity
	sweeper  *sweeper
	exits    *exitKeeper
	walker   *walker
	placer   *placer

	dueTimes []book.DueTime // see noteDueTimes
	passes   int            // how many lists of due triggers have been begun
}

func triggerLadder(o *envelope.Order) book.Ladder {
	switch {
	case o.IsTWAP():
		return book.Scheduled
	case o.TriggersOnRise():
		return book.Rising
	}
	return book.Falling
}

// armedAt is an order's place on its triggerLadder when it is first armed.
func armedAt(o *envelope.Order, id unit.ID) unit.Ticks {
	if o.IsTWAP() {
		return unit.Ticks(id.Time())
	}
	return o.TriggerPrice
}

// keepRoomFor holds back a quarter of the room that is left for trades, if anything is due on those kinds of
// ladder. Otherwise a few dollars of trades that come earlier in the block could use it all.
func (r *triggerer) keepRoomFor(kinds ...book.Ladder) {
	r.capacity.keptTrades, r.capacity.keptRequests = 0, 0
	if len(r.dueLadders(kinds...)) > 0 {
		r.capacity.keptTrades = r.capacity.tradeRoom() / 4
		r.capacity.keptRequests = r.draft.RequestRoom() / 4
	}
}

// fireTriggers releases the armed orders whose price the index has reached. They come
// after the placements, and so meet the refreshed quotes. One that finds no room stays armed.
func (r *triggerer) fireTriggers() {
	r.keepRoomFor(book.Scheduled)
	r.fireInPasses(r.listDue(r.room.dueTriggers, book.Falling, book.Rising))
}

// fireInPasses fires what is due. A trigger may fill an entry, and so arm exits that are due at once. They get a
// further pass. Each pass needs a trigger that fired in the one before, so the block's room bounds their number.
func (r *triggerer) fireInPasses(due []dueTrigger) {
	for ; len(due) > 0; due = r.dueWokenExits() {
		r.exits.wokenExits = nil
		r.noteDueTimes(due)
		serveByShares(&r.capacity.ration, due, r.capacity.roomToFire, r.fire)
	}
}

// fire lets a due trigger meet the book. It reports false if the order waits for room.
//
// The order stays on its ladder meanwhile. So if the block cuts it short, or it must wait
// for quotes, it keeps its place, and what is left of it fires again.
func (r *triggerer) fire(d dueTrigger) bool {
	if !r.capacity.ration.allows(d.share, 1, r.capacity.triggerRoom()) {
		return false
	}
	if r.stranded(d.market, d.side.Opposite()) {
		return true // it would be wasted on a book that cannot trade in this block
	}
	mayWait := !d.isTWAP && r.isHeld(&d) // a TWAP waits for its next slice instead
	if mayWait && r.hasNothingToTake(&d) {
		return true // it pays no step, or those that wait would use up the room of those that can fill
	}
	h := d.trader.Find(d.id)
	if h == 0 {
		return true // it has ended since it was listed
	}
	if r.sweeper.isDead(h) {
		return true // it waits to be swept
	}
	if r.draft.AwaitsHandover(d.trader.Address()) {
		return true
	}
	armed, _ := r.book.Order(h)
	r.capacity.chargeTriggerStep(d.share)

	p := r.placer.recall(h)
	p.share = d.share
	if p.order.IsTWAP() {
		return r.takeSlice(h, p)
	}
	terms := TermsOf(&p.order) // before an exit of the whole position is given its size
	if mayWait {
		p.heldTo = r.heldLimit(terms.Market, terms.Side, terms.Price)
	}
	out := r.placer.enter(p)
	wouldGoUnguarded := terms.Link == envelope.Entry && out.Filled > 0                 // its exits wait until it ends
	waitsForIndex := out.Reason == refusal.StalePrices && !r.draft.Stale(terms.Market) // of another market
	waitsForQuotes := mayWait && lacksQuotes(out.Reason)
	staysArmed := out.Reason == refusal.BlockFull || (waitsForIndex || waitsForQuotes) && !wouldGoUnguarded
	if !staysArmed {
		r.book.Remove(h)
		r.placer.settle(p, out)
	} else if traded := out.Filled - armed.Filled(); traded > 0 {
		r.book.Reduce(h, traded)
		stillArmed := block.Outcome{ID: d.id, Filled: out.Filled, ClientID: out.ClientID, Status: block.Armed}
		r.report(d.trader, stillArmed, terms)
	}
	r.exits.settleExits()
	return out.Reason != refusal.BlockFull
}
