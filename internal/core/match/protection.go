package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A protector counts the fills of the quotes of accounts that have asked for that, and pulls the quotes of those that reach their limit.
type protector struct {
	*frame
	ids     *idKeeper
	sweeper *sweeper

	tripped   []*trader // by the present taker
	hasPulled bool      // in this block

	// The value of the quotes that a withdrawal's tentative walks have filled. The book counts it only if they stand.
	tentative map[*trader]int64
}

// The keys of an account's memos of protection.
const (
	limitKey unit.ID = iota
	windowKey
	pauseKey
	windowEndKey
	tallyKey
	protectionKeys // how many there are
)

func (r *protector) memo(t *trader, key unit.ID) int64 {
	return r.book.Memo(t.Account, book.Protection, key)
}

// protect sets a trader's protection, unless a later setting overtook this one. It lasts as long as an order can,
// or until the account is emptied.
func (r *protector) protect(t *trader, id unit.ID, p envelope.Protection) refusal.Code {
	switch {
	case !p.IsValid():
		return refusal.BadRequest
	case id < r.book.Marked(t.Account, book.Protected):
		return refusal.Replaced
	}
	r.book.Mark(t.Account, book.Protected, id)
	until := id + unit.ID(r.genesis.Rules.MaxSpan())
	r.book.SetMemo(t.Account, book.Protection, limitKey, int64(p.Limit), until)
	r.book.SetMemo(t.Account, book.Protection, windowKey, int64(p.Window), until)
	r.book.SetMemo(t.Account, book.Protection, pauseKey, int64(p.Pause), until)
	r.shortenPause(t, p.Pause)
	return refusal.None
}

// forget ends a trader's protection, with its tally and its pause.
func (r *protector) forget(t *trader) {
	for key := range protectionKeys {
		r.book.ForgetMemo(t.Account, book.Protection, key)
	}
	r.shortenPause(t, 0)
}

// pauseLimit is the first ID beyond a pause that begins now. It is above every ID that a block could have taken so far.
func (r *protector) pauseLimit(pause unit.Time) unit.ID {
	return max(r.newest, unit.ID(r.time+pause)) + 1
}

// shortenPause lets a running pause last no longer than one that begins now. So to repeat a setting changes nothing,
// and an owner can still undo the hour that a stolen key has set.
func (r *protector) shortenPause(t *trader, pause unit.Time) {
	if r.hasProtocol3() {
		r.book.LowerMark(t.Account, book.Pulled, r.pauseLimit(pause))
	}
}

// countedValue is what a fill of a resting order adds to its owner's tally. It reports false if protection ignores that order.
func (r *protector) countedValue(t *trader, h book.Handle, size unit.Lots) (value int64, counts bool) {
	if r.memo(t, limitKey) == 0 {
		return 0, false
	}
	o, _ := r.book.Order(h)
	notional, _ := r.genesis.Markets[o.Market].Notional(o.Price, size) // which fits, as its whole order did
	return int64(notional), tagged(o.Tag).isQuote()
}

// window is the one in which a fill would now count. A window begins with the first fill after the last window's end.
func (r *protector) window(t *trader) (end, tally int64) {
	if end = r.memo(t, windowEndKey); int64(r.time) >= end {
		return int64(r.time) + r.memo(t, windowKey), 0
	}
	return end, r.memo(t, tallyKey)
}

// noteTentative counts the fills of a walk that may yet be rolled back, for the walks that follow it.
func (r *protector) noteTentative(steps []step) {
	for _, s := range steps {
		if value, counts := r.countedValue(s.owner, s.maker, s.size); counts && s.size > 0 {
			if r.tentative == nil {
				r.tentative = map[*trader]int64{}
			}
			r.tentative[s.owner] = min(r.tentative[s.owner]+value, r.memo(s.owner, limitKey))
		}
	}
}

// isTentativelyPulled reports whether an order is a quote that will be pulled if the tentative walks so far stand.
func (r *protector) isTentativelyPulled(owner *book.Account, o *book.Order) bool {
	t := r.takenUp(owner)
	value, hasFilled := r.tentative[t]
	if !hasFilled || !tagged(o.Tag).isQuote() {
		return false
	}
	_, tally := r.window(t)
	return tally+value >= r.memo(t, limitKey)
}

// noteFill counts a fill of a resting order.
func (r *protector) noteFill(t *trader, h book.Handle, size unit.Lots) {
	value, counts := r.countedValue(t, h, size)
	if !counts || t.isTripped {
		return
	}
	end, tally := r.window(t)
	if tally += value; tally >= r.memo(t, limitKey) {
		t.isTripped = true
		r.tripped = append(r.tripped, t)
		end, tally = 0, 0
	}
	r.book.SetMemo(t.Account, book.Protection, windowEndKey, end, unit.ID(end))
	r.book.SetMemo(t.Account, book.Protection, tallyKey, tally, unit.ID(end))
}

// pullTripped ends the quotes of the accounts that the last taker has brought to their limits.
func (r *protector) pullTripped() {
	for _, t := range r.tripped {
		t.isTripped = false
		r.pull(t)
	}
	r.tripped = r.tripped[:0]
}

// pull reaches every ID that a block could have taken so far. If the block has no more room, the quotes are dead until they are swept.
func (r *protector) pull(t *trader) {
	r.hasPulled = true
	limit := r.pauseLimit(unit.Time(r.memo(t, pauseKey)))
	r.ids.mark(t, book.Pulled, limit)
	t.active = max(t.active, limit)
	if r.hasProtocol3() {
		limit = r.pauseLimit(0) // A sweep that waits must not outlast a pause that is shortened.
	}
	if r.room.tied <= 0 {
		t.kill(book.Pulled, limit)
		r.sweeper.mayHoldDeadOrders = true
		return
	}
	r.room.tied -= t.OpenCount()
	for h := range t.Before(limit) {
		// An approved order that has yet to arrive is left for its turn.
		if o, _ := r.book.Order(h); tagged(o.Tag).isQuote() && r.book.Arrival(h) <= r.book.Arrivals() {
			r.end(t, h, block.Cancelled, refusal.Protection)
		}
	}
}

// wasPulled reports whether a placement is a quote that has been pulled while it waited for its turn.
func (r *protector) wasPulled(p *placement) bool {
	if !r.hasPulled {
		return false
	}
	_, isEnded := r.quoteOvertaken(p.trader, p.id, &p.order)
	return isEnded
}
