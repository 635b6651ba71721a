package admission

import (
	"sort"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// An early cancel is kept until the book has followed a cut that is earlyTime later than it, and than any halt. That is longer
	// than its order can take to enter a lane and be heard here, even after it has waited out cancel-only blocks.
	earlyTime = maxCancelOnlyAge + 2*unit.Second
	// But the lane of a validator that is cut off may hold the order for as long as a block would still take it, which
	// by the default rules is 30 s. So while early cancels take under spareShelfBytes, they are kept for lateOrderTime.
	lateOrderTime   = 35 * unit.Second
	spareShelfBytes = maxShelfBytes / 4

	// lookInterval is how often the orders of early cancels are looked for, if there is any news of orders.
	// Most orders that come at all come soon. So those of cancels that are older than youngTime are looked for
	// only every fullLookInterval, unless cancel-only blocks suggest that orders have been held up.
	lookInterval     = 150 * unit.Millisecond
	youngTime        = 3 * unit.Second
	fullLookInterval = 800 * unit.Millisecond
)

// earlyCancels keeps the cancels for which the lane has no room, and whose orders are nowhere to be seen.
//
// Most of them name orders that were shed, and come to nothing. But an order may still be waiting
// at another validator, or be in a batch that this one has not read yet.
type earlyCancels struct {
	shelf
	// cancels has an entry for each cancel, oldest first. They lie side by side in
	// memory, so that looking for their orders does not have to read the envelopes.
	cancels                []earlyCancel
	lastLook, lastFullLook look
}

// A look is one search for the orders of early cancels.
type look struct {
	at   unit.Time
	news uint64 // see openOrders.news
}

func (l look) isDue(next look, interval unit.Time) bool {
	return next.news != l.news && next.at-l.at >= interval
}

// toLookAt returns the cancels whose orders should be looked for in that look.
func (c *earlyCancels) toLookAt(next look, cancelOnly bool) []earlyCancel {
	switch {
	case c.lastFullLook.isDue(next, fullLookInterval), cancelOnly && c.lastFullLook.isDue(next, 2*lookInterval):
		c.lastFullLook = next
		c.lastLook = next
		return c.cancels
	case c.lastLook.isDue(next, lookInterval):
		c.lastLook = next
		firstYoung := sort.Search(len(c.cancels), func(i int) bool { return next.at-c.cancels[i].in.since < youngTime })
		return c.cancels[firstYoung:]
	}
	return nil
}

type earlyCancel struct {
	target
	in *waiting // shared by the cancels of one envelope; its Envelope is nil once it has left
}

// keepEarly keeps the cancels of an envelope that the lane will not carry, if it has any and there is room.
func (q *Queue) keepEarly(w waiting, now unit.Time) {
	if !w.HasCancel() || !q.early.hasRoom(w) {
		return
	}
	before := q.copies.mark(w.Envelope, keptEarly)
	if before.any(keptEarly) {
		return
	}
	kept := &waiting{Envelope: w.WithoutPlacements(), since: now, unchecked: w.unchecked}
	q.early.add(*kept)
	for t := range q.orders.targetsOf(kept.Envelope) {
		q.early.cancels = append(q.early.cancels, earlyCancel{t, kept})
	}
}

// release takes an envelope out of the early cancels.
func (q *Queue) release(kept *waiting) waiting {
	w := *kept
	kept.Envelope = nil
	q.early.remove(w)
	q.copies.unmark(w.Envelope, keptEarly)
	return w
}

// reviewEarly takes up the early cancels whose orders have appeared, and forgets those that have waited long enough.
func (q *Queue) reviewEarly(now unit.Time) {
	c := &q.early
	var appeared []waiting
	for _, cancel := range c.toLookAt(look{now, q.orders.news}, q.terms.CancelOnly) {
		if cancel.in.Envelope == nil {
			continue
		}
		if q.orders.isUrgent(cancel.target) || cancel.isSafeguard() && q.coversSafeguard(cancel.in.Envelope, now) {
			appeared = append(appeared, q.release(cancel.in))
		}
	}
	for _, w := range q.newestSettingsFirst(appeared) {
		q.takeUp(w, now)
	}

	knownUntil := q.orders.knownUntil(q.terms.CutTime)
	forgetBefore := knownUntil - earlyTime
	if q.trouble.haltedUntil >= forgetBefore {
		return // Their orders may have been out of reach until the halt ended.
	}
	appeared = nil
	for len(c.cancels) > 0 && c.cancels[0].in.since < forgetBefore {
		hasRoomToSpare := c.checked+c.unchecked < spareShelfBytes
		if hasRoomToSpare && c.cancels[0].in.since >= knownUntil-lateOrderTime {
			break
		}
		if kept := c.cancels[0].in; kept.Envelope != nil {
			w := q.release(kept)
			if q.isUrgent(w.Envelope) { // Its order has come since the last look.
				appeared = append(appeared, w)
			}
		}
		c.cancels[0] = earlyCancel{}
		c.cancels = c.cancels[1:]
	}
	for _, w := range appeared {
		q.takeUp(w, now)
	}
}
