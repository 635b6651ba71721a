package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A deadline kills its orders in the first block at or after it. To fire it is to hand them to a sweep or a review, which
// takes the account up, and a million accounts can share one moment. So a block fires only so many, and the others stay
// in the book, lapsed. Nobody can tell the difference but by when the outcomes come:
//
//   - The orders of a lapsed deadline are over, as endOf says, and the block of the deadline marks them so.
//   - It fires before anything else is done for its account that could change it, or that must know of its orders.

// deadlineScopes are the kinds of deadline: the dead-man switch, the switch for quotes, and the expiry of an account's next key.
// While that one is lapsed, the key after it has the last scope.
var deadlineScopes = [...]book.Scope{book.DeadMan, book.QuoteSwitch, book.KeyExpiry, book.LaterKey}

func isOfKey(scope book.Scope) bool { return scope == book.KeyExpiry || scope == book.LaterKey }

// noteLapsedDeadlines says that the deadlines up to a time have passed, and looks for any that are still in the book.
func (r *switchKeeper) noteLapsedDeadlines(upTo unit.Time) {
	r.deadlinesPassed = upTo
	r.hasLapsedDeadlines = r.book.CountDue(upTo, 1) > 0
	if r.hasLapsedDeadlines {
		r.sweeper.mayHoldDeadOrders = true
	}
}

// lapsedDeadline returns an account's deadline in a scope if it has lapsed, and otherwise 0.
func (r *frame) lapsedDeadline(a *book.Account, scope book.Scope) unit.Time {
	if r.hasLapsedDeadlines {
		if deadline := r.book.Deadline(a, scope); deadline <= r.deadlinesPassed {
			return deadline
		}
	}
	return 0
}

// hasLapsedKey reports whether one of a trader's keys has expired, and no review has yet been called for.
func (r *frame) hasLapsedKey(t *trader) bool { return r.lapsedDeadline(t.Account, book.KeyExpiry) != 0 }

// fire has the orders of an expired key reviewed. A switch cancels those from before its deadline, whether they are open or on their way.
func (r *switchKeeper) fire(t *trader, scope book.Scope, deadline unit.Time) {
	r.book.SetDeadline(t.Account, scope, 0)
	if isOfKey(scope) {
		t.keysChanged = true
		if r.book.Deadline(t.Account, book.LaterKey) != 0 { // watchKeys takes over again
			r.book.SetDeadline(t.Account, book.LaterKey, 0)
		}
		return
	}
	r.ids.mark(t, scope, unit.ID(deadline))
	t.active = max(t.active, unit.ID(deadline))
	t.kill(scope, unit.ID(deadline))
}

// fireIfDue fires the trader's deadlines up to a time.
func (r *switchKeeper) fireIfDue(t *trader, upTo unit.Time) {
	for _, scope := range deadlineScopes {
		if deadline := r.book.Deadline(t.Account, scope); deadline != 0 && deadline <= upTo {
			r.fire(t, scope, deadline)
		}
	}
}

func (r *switchKeeper) fireIfLapsed(t *trader) {
	if r.hasLapsedDeadlines {
		r.fireIfDue(t, r.deadlinesPassed)
	}
}

// fireForSenders is fireIfDue for each account that has an envelope in a desk's inbox.
func (r *switchKeeper) fireForSenders(d *desk, upTo unit.Time) {
	var last *trader
	for i := range d.inbox {
		if e := &d.inbox[i]; e.owner != last && e.sender() != nil {
			last = e.owner
			r.fireIfDue(last, upTo)
		}
	}
}

// hasDueDeadline reports whether one of a trader's deadlines may yet fire in this block.
func (r *switchKeeper) hasDueDeadline(t *trader) bool {
	if _, _, soonest, exists := r.book.NextDeadline(t.desk.shard); !exists || soonest > r.time {
		return false
	}
	return slices.ContainsFunc(deadlineScopes[:], func(scope book.Scope) bool {
		deadline := r.book.Deadline(t.Account, scope)
		return deadline != 0 && deadline <= r.time
	})
}

// fireBeforeCancels keeps a renewal that comes too late from saving any order.
func (r *switchKeeper) fireBeforeCancels(d *desk) {
	if r.hasLapsedDeadlines {
		r.fireForSenders(d, r.lastTime)
	}
}

// fireDeadlines fires those that this block did not renew, earliest first.
func (r *switchKeeper) fireDeadlines(d *desk) {
	room := max(r.room.firings-len(d.carried)-d.deferredWork, r.room.firings/8) // or the sweeps and reviews that wait would pile up
	for fired := 0; fired < room || r.isProtocol1(); fired++ {
		account, scope, deadline, ok := r.book.NextDeadline(d.shard)
		if !ok || deadline > r.time {
			return
		}
		r.fire(r.trader(account), scope, deadline)
	}
	r.fireForSenders(d, r.time)
}

// listLapsedOrders lists for markDead the orders of the deadlines that have lapsed since the last block.
func (r *switchKeeper) listLapsedOrders(d *desk) {
	if !r.hasLapsedDeadlines {
		return
	}
	type laterKey struct {
		account *book.Account
		expiry  unit.Time
	}
	var laterKeys []laterKey
	for some := range r.book.Deadlines(d.shard, r.lastTime, r.time, envelopesAhead) {
		for i, a := range r.fetchLapsed(d, some) {
			lapsed := some[i]
			if isOfKey(lapsed.Scope) && r.draft.ReadKeys(lapsed.Account, &d.keys).NextExpiry() != 0 {
				laterKeys = append(laterKeys, laterKey{a, d.keys.NextExpiry()})
			}
			for h, o := range a.Before(unit.MaxID + 1) {
				if r.isEndedBy(lapsed.Scope, lapsed.Time, h, o.ID, d) {
					d.dying = grow.Append(d.dying, h)
				}
			}
		}
	}
	for _, k := range laterKeys {
		r.book.SetDeadline(k.account, book.LaterKey, k.expiry)
	}
}

// isEndedBy reports whether a deadline of an order's account ends that order. If that is a key's, the desk must have read the account's keys.
func (r *switchKeeper) isEndedBy(scope book.Scope, deadline unit.Time, h book.Handle, id unit.ID, d *desk) bool {
	switch scope {
	case book.KeyExpiry, book.LaterKey:
		d.evidence = r.book.AppendEvidence(d.evidence[:0], h)
		return !d.keys.MayTrade(d.signers.Of(d.evidence))
	case book.QuoteSwitch:
		o, _ := r.book.Order(h)
		return id < unit.ID(deadline) && tagged(o.Tag).isQuote()
	}
	return id < unit.ID(deadline)
}
