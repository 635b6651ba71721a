package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A dead-man switch kills its orders in the first block at or after its deadline. To fire it is to hand them to a sweep, which
// takes the account up, and a million switches can share one deadline. So a block fires only so many, and the others stay
// in the book, lapsed. Nobody can tell the difference but by when the outcomes come:
//
//   - The orders of a lapsed switch are dead, as deathIn says, and the block of the deadline marks them so.
//   - It fires before anything else is done for its account that could change it, or that must know of its orders.

// noteLapsedSwitches says that the deadlines up to a time have passed, and looks for any that are still in the book.
func (r *switchKeeper) noteLapsedSwitches(upTo unit.Time) {
	r.deadlinesPassed = upTo
	r.hasLapsedSwitches = r.book.CountDue(upTo, 1) > 0
	if r.hasLapsedSwitches {
		r.sweeper.mayHoldDeadOrders = true
	}
}

// lapsedSwitch returns the deadline of an account's switch if it has lapsed, and otherwise 0.
func (r *frame) lapsedSwitch(a *book.Account) unit.Time {
	if r.hasLapsedSwitches {
		if deadline := r.book.Deadline(a, book.DeadMan); deadline <= r.deadlinesPassed {
			return deadline
		}
	}
	return 0
}

// fire cancels the trader's orders from before a deadline, whether they are open or on their way.
func (r *switchKeeper) fire(t *trader, deadline unit.Time) {
	r.book.SetDeadline(t.Account, book.DeadMan, 0)
	r.ids.mark(t, book.DeadMan, unit.ID(deadline))
	t.kill(book.DeadMan, unit.ID(deadline))
}

// fireIfDue fires the trader's switch, if it has one with a deadline up to a time.
func (r *switchKeeper) fireIfDue(t *trader, upTo unit.Time) {
	if deadline := r.book.Deadline(t.Account, book.DeadMan); deadline != 0 && deadline <= upTo {
		r.fire(t, deadline)
	}
}

func (r *switchKeeper) fireIfLapsed(t *trader) {
	if deadline := r.lapsedSwitch(t.Account); deadline != 0 {
		r.fire(t, deadline)
	}
}

// fireForSenders is fireIfDue for each account that has an envelope in a desk's inbox.
func (r *switchKeeper) fireForSenders(d *desk, upTo unit.Time) {
	for _, e := range d.inbox {
		if t := r.sender(e.Envelope); t != nil {
			r.fireIfDue(t, upTo)
		}
	}
}

// fireBeforeCancels keeps a renewal that comes too late from saving any order.
func (r *switchKeeper) fireBeforeCancels(d *desk) {
	if r.hasLapsedSwitches {
		r.fireForSenders(d, r.lastTime)
	}
}

// fireDeadlines fires the switches that this block did not renew, earliest first, and notes the accounts with a key that has expired.
func (r *switchKeeper) fireDeadlines(d *desk) {
	room := max(r.room.firings-len(d.carried), r.room.firings/8) // or the sweeps that wait would pile up
	for fired := 0; fired < room || r.isProtocol1(); fired++ {
		account, scope, deadline, ok := r.book.NextDeadline(d.shard)
		switch {
		case !ok || deadline > r.time:
			return
		case scope == book.KeyExpiry:
			r.expireKey(account)
		case scope == book.QuoteSwitch:
			r.fireQuoteSwitch(account)
		default:
			r.fire(r.trader(account), deadline)
		}
	}
	r.fireForSenders(d, r.time)
	r.fireOtherQuoteSwitches(d)
	var expired []unit.Address
	for account := range r.book.Deadlines(d.shard, book.KeyExpiry, r.lastTime, r.time) {
		expired = append(expired, account)
	}
	for _, account := range expired {
		r.expireKey(account)
	}
}

func (r *switchKeeper) expireKey(account unit.Address) {
	t := r.trader(account)
	r.book.SetDeadline(t.Account, book.KeyExpiry, 0)
	t.keysChanged = true
}

// listLapsedOrders lists for markDead the orders of the switches that have lapsed since the last block.
func (r *switchKeeper) listLapsedOrders(d *desk) {
	if !r.hasLapsedSwitches {
		return
	}
	for account, deadline := range r.book.Deadlines(d.shard, book.DeadMan, r.lastTime, r.time) {
		for h := range r.book.Account(account).Before(unit.ID(deadline)) {
			d.dying = grow.Append(d.dying, h)
		}
	}
}
