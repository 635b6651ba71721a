package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A TWAP waits on its market's Scheduled ladder, where its price is the time of its next
// slice. It fires as a trigger does, takes one slice, and goes back on the ladder.

// maxCatchUp is how many slices' worth a TWAP that is behind may take at once.
const maxCatchUp = 3

// takeSlices lets the TWAPs that are due meet the book. They have steps of their own,
// and the room for trades that the stops were made to leave.
func (r *triggerer) takeSlices() {
	r.capacity.keptTrades, r.capacity.keptRequests = 0, 0
	if r.draft.SlicesWait() {
		return
	}
	due := r.listDue(r.room.dueSlices, book.Scheduled)
	stepsOfStops := r.room.triggerSteps
	r.room.triggerSteps = r.room.sliceSteps
	r.exits.wokenExits = nil
	serveByShares(&r.capacity.ration, due, r.capacity.roomToFire, r.fire)

	// A slice may fill an entry, and so arm exits that are due at once.
	r.room.triggerSteps = stepsOfStops
	r.fireInPasses(r.dueWokenExits())
}

// takeSlice is fire for a TWAP. A slice that fails leaves the TWAP behind its schedule and
// does not end it, since another trader could otherwise end it by emptying the book for a block.
// One that the block cuts short goes on in the next, or a few small orders could stand in for all of it.
// So does the last slice while the book reopens, since makers may not be back.
func (r *triggerer) takeSlice(h book.Handle, p *placement) (served bool) {
	o := &p.order
	schedule := o.Schedule()
	if schedule.Over(p.id, r.time) || envelope.Expired(o.Expiry, r.height, r.time) {
		r.end(p.trader, h, block.Expired, refusal.None)
		return true
	}
	filled, reason := r.tradeSlice(p)
	traded := filled - p.filled
	due := schedule.Due(p.id, r.time)
	isLast := due == int64(schedule.Slices)
	out := block.Outcome{ID: p.id, Filled: filled, ClientID: o.ClientID, Status: block.Armed}
	switch {
	case filled == o.Size:
		out.Status = block.Filled
		r.book.Remove(h)
	case reason == refusal.BlockFull && traded == 0:
		return false // it keeps its place, and may yet get room in this block
	case reason == refusal.BlockFull, isLast && r.draft.Reopening():
		if traded > 0 {
			r.book.Reduce(h, traded)
		}
	case isLast:
		out.Status = block.Dropped
		out.Reason = reason
		r.book.Remove(h)
	default:
		r.book.Remove(h)
		next := p.id.Time() + unit.Time(due)*schedule.Interval()
		r.placer.add(p, book.Scheduled, unit.Ticks(next), o.Size-filled)
	}
	if traded > 0 || out.Status.Ends() {
		r.report(p.trader, out, TermsOf(o))
	}
	r.exits.settleExits() // which also ends a reduce-only TWAP that has closed its position
	return true
}

// tradeSlice returns all that a TWAP has filled after its slice, and why that is not more.
func (r *triggerer) tradeSlice(p *placement) (filled unit.Lots, reason refusal.Code) {
	o := &p.order
	size := sliceSize(o, p.id, p.filled, r.time)
	limit := r.draft.ForcedLimit(o.Market, o.Side, o.SliceLimit(r.draft.Price(o.Market)))
	switch {
	case r.draft.Stale(o.Market):
		return p.filled, refusal.StalePrices
	case size <= 0 || !r.crosses(o.Market, o.Side, limit):
		return p.filled, refusal.NoLiquidity
	}
	slice := *p
	slice.order.Size = p.filled + size
	slice.order.Price = limit
	filled, reason = r.walker.take(&slice)
	if reason == refusal.None {
		reason = refusal.NoLiquidity
	}
	return filled, reason
}

// sliceSize is how much a TWAP that has filled so much asks for now.
func sliceSize(o *envelope.Order, id unit.ID, filled unit.Lots, now unit.Time) unit.Lots {
	schedule := o.Schedule()
	slices := unit.Lots(schedule.Slices)
	even := (o.Size + slices - 1) / slices
	target := o.Allowed(id, now)
	if due := schedule.Due(id, now); schedule.Uneven && due < int64(slices) {
		target -= even * heldBackPercent(id, due) / 100
	}
	return min(target-filled, maxCatchUp*even)
}

// heldBackPercent is the part of an uneven TWAP's slice that it leaves for the next: up to a fifth.
// It looks random, but every validator must find the same, so anyone who knows the order can too.
func heldBackPercent(id unit.ID, slice int64) unit.Lots {
	const goldenRatio = 0x9e3779b97f4a7c15
	mixed := (uint64(id) + uint64(slice)) * goldenRatio
	return unit.Lots(mixed >> 32 % 21)
}

// isSliceTime reports whether a TWAP has a slice that comes due at exactly that time.
func isSliceTime(o *envelope.Order, id unit.ID, at unit.Time) bool {
	schedule := o.Schedule()
	since := at - id.Time()
	return at >= id.Time() && since <= schedule.Duration() && since%schedule.Interval() == 0
}
