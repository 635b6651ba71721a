package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In a halt or an overload, validators take makers' cancels and shed their new quotes. A stop that fires just then must not
// go to a stranger's standing bid far from the index, nor end unfilled. No block can tell for sure that this has happened.
// So every trigger is held for its first seconds: it trades only near the index, and stays armed if it cannot.

// holdTime is how long a trigger is held, from the block in which it falls due. It outlasts any halt that is too
// short for the ledger to see. After a longer one the book reopens, which holds every trigger again.
const holdTime = 5 * unit.Second

// isHeld reports whether a due stop or take-profit is held in this block.
func (r *triggerer) isHeld(d *dueTrigger) bool {
	hasJustFallenDue := !r.isProtocol1() && r.time < d.Since+holdTime
	return hasJustFallenDue || r.draft.Reopening()
}

// noteDueTimes notes for the next block since when some triggers have been due.
func (r *triggerer) noteDueTimes(due []dueTrigger) {
	if r.isProtocol1() {
		return
	}
	r.dueTimes = slices.Grow(r.dueTimes, len(due))
	for i := range due {
		r.dueTimes = append(r.dueTimes, due[i].DueTime)
	}
}

// inheritHold lets a replacement go on with the hold of a trigger on that side of that market, which has been due since then or is 0.
// Otherwise a stop that its owner replaces every few seconds would be held for ever.
func (r *frame) inheritHold(p *placement, market unit.Market, side unit.Side, since unit.Time) {
	if r.hasProtocol3() && p.order.Market == market && p.order.Side == side {
		p.dueSince = since
	}
}

// noteInheritedHold is for an order that has just joined a ladder. It counts only if the order is due in this block.
func (r *frame) noteInheritedHold(p *placement, h book.Handle) {
	if p.dueSince == 0 {
		return
	}
	if r.inheritedDueTimes == nil {
		r.inheritedDueTimes = map[uint64]unit.Time{}
	}
	r.inheritedDueTimes[r.book.Arrival(h)] = p.dueSince
}

// heldLimit is the limit of a trigger that is held, or 0 if its own is near enough to the index.
func (r *triggerer) heldLimit(market unit.Market, side unit.Side, own unit.Ticks) unit.Ticks {
	limit := r.draft.ReopeningLimit(market, side)
	if side.Accepts(limit, own) {
		return 0
	}
	return limit
}

// hasNothingToTake reports whether a held trigger can neither rest nor meet a resting one.
func (r *triggerer) hasNothingToTake(d *dueTrigger) bool {
	if limit := r.heldLimit(d.market, d.side, d.limit); limit != 0 {
		return !r.crosses(d.market, d.side, limit)
	}
	return !d.rests && !r.crosses(d.market, d.side, d.limit)
}

// lacksQuotes reports whether a taker stopped because the book had no more within its limit and the band.
func lacksQuotes(reason refusal.Code) bool {
	return reason == refusal.NoLiquidity || reason == refusal.OutsideBand
}
