package admission

import (
	"cmp"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// followClock notices that the validator's clock has been set back. The Queue compares its times with those of cuts
// and nonces, so it must use the wall clock, and a time that it noted while that was ahead would hold for as long.
func (q *Queue) followClock(now unit.Time) {
	if now < q.lastTick {
		q.rewind(now)
	}
	q.noteDeafness(now)
	q.lastTick = now
	q.trouble.firstTick = cmp.Or(q.trouble.firstTick, now)
}

// rewind makes every time that the Queue remembers no later than now. That keeps each of its lists in order.
func (q *Queue) rewind(now unit.Time) {
	limit := func(times ...*unit.Time) {
		for _, t := range times {
			*t = min(*t, now)
		}
	}
	limitAll := func(list []waiting) {
		for i := range list {
			limit(&list[i].since)
		}
	}

	t := &q.trouble
	limit(&t.until, &t.cancelOnlyUntil, &t.haltedUntil, &t.quorumHeard, &t.silentUntil, &t.lastHaltCancel)
	limit(&t.firstTick, &t.lastBlock, &t.outOfTouchUntil, &t.lastOutOfTouchCancel, &t.lastStuckCancel)
	limit(&q.orders.replacedAt, &q.orders.forgottenUntil, &q.orders.heard.lastEnding, &t.deafSince, &t.deafUntil)
	clear(q.orders.wideClaims)

	limit(&q.patience.lastClear, &q.patience.lastFull)

	limitAll(q.ordinary.items)
	for _, held := range q.retries.held {
		limitAll(held)
	}
	for _, l := range q.urgent.byAccount {
		limit(&l.wantsTurnSince)
		limitAll(l.items)
	}
	for i := range q.due {
		limit(&q.due[i].since)
	}

	limit(&q.early.lastLook, &q.early.lastFullLook)
	for _, kept := range q.early.envelopes.items {
		limit(&kept.since)
	}

	s := &q.standby
	limit(&s.lastHeard)
	limitAll(s.unheard.items)
	limitAll(s.uncommitted.items)
	clear(s.lags)
}
