package match

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// One wide cancel, one dead-man switch or one closed position can end all of an account's orders, and
// no smaller cut lessens that work. So such orders are dead at once, but a block sweeps only so many of
// them out of the book. The others keep their places until a later block sweeps them, or something meets them.
// A dead order never trades, fires or is replaced, and its outcome gives the reason for which it died.
//
// No answer may show such an order. So the block in which it dies marks it in the book, as it does the
// expired orders and those of lost keys that it has no room to remove. Later blocks do not look at it again.
//
// A sweep that has to wait stays in the book. A block resumes it only if it has to do with that account.

// A sweeper tells which orders are dead, and removes as many as the block has room for.
type sweeper struct {
	*frame

	mayHoldDeadOrders bool // the book does, beyond the block's sweep: see isDead
	expiriesLeftOver  bool // the block had no room for them all
}

// A sweep says which of an account's orders are dead. However many causes there are, the orders are gone through once.
type sweep struct {
	// limits has, for each cause, the ID below which it reaches orders. For a closed position or an
	// emptied account, which may be opened again, it has the arrival number below which it does.
	limits map[book.Scope]unit.ID

	// These sum the limits up, since most sweeps are of everything.
	all                    unit.ID
	reason                 refusal.Code   // of all
	highest                unit.ID        // no order from this ID on is dead
	highestInAny           unit.ID        // likewise, of a cause that is not one market's
	byMarket               []marketLimits // of the causes that are; it may be short
	pulled, quoteSwitch    unit.ID
	hasNames, hasPositions bool
	wasEmptied             bool
	hasQuotes              bool

	orders      int  // how many were dead when they were last counted
	hasNewCause bool // this block has raised a limit
}

// marketLimits are those of a cancel of one market, and of a mass quote there.
type marketLimits struct{ all, quotes unit.ID }

func (s *sweep) limitsIn(market unit.Market) marketLimits {
	if int(market) < len(s.byMarket) {
		return s.byMarket[market]
	}
	return marketLimits{}
}

func newSweep() *sweep { return &sweep{limits: map[book.Scope]unit.ID{}} }

// An unswept account is one that waits for its sweep.
type unswept struct {
	account unit.Address
	orders  int // see sweep
}

// A massCancel is a wide cancel. It reaches an account's orders in a scope, if their IDs are lower than its own.
type massCancel struct {
	trader *trader
	scope  book.Scope
	id     unit.ID
}

// kill makes dead the trader's orders in a scope that are below a limit.
func (t *trader) kill(scope book.Scope, limit unit.ID) {
	s := t.openSweep()
	s.hasNewCause = s.hasNewCause || limit > s.limits[scope]
	s.raise(scope, limit)
}

// openSweep returns the trader's sweep, which reaches no order if it is new.
func (t *trader) openSweep() *sweep {
	if t.sweep == nil {
		t.sweep = newSweep()
		t.desk.sweeping = append(t.desk.sweeping, t)
	}
	return t.sweep
}

// raise makes the sweep reach the orders in a scope that are below a limit.
func (s *sweep) raise(scope book.Scope, limit unit.ID) {
	s.limits[scope] = max(s.limits[scope], limit)
	if market, isOfOne := scope.CancelledMarket(); isOfOne {
		s.byMarket = append(s.byMarket, make([]marketLimits, max(int(market)+1-len(s.byMarket), 0))...)
		s.byMarket[market] = marketLimits{s.limits[book.InMarket(market)], s.limits[book.QuotesIn(market)]}
	} else {
		s.highestInAny = max(s.highestInAny, limit)
	}
	switch {
	case scope == book.Everything && limit >= s.all:
		s.all, s.reason = limit, refusal.None
	case scope == book.DeadMan && limit > s.all:
		s.all, s.reason = limit, refusal.DeadMan
	case scope.IsOfQuotes():
		s.hasQuotes, s.pulled, s.quoteSwitch = true, s.limits[book.Pulled], s.limits[book.QuoteSwitch]
	case scope.IsNamed():
		s.hasNames = true
	case scope.IsClosed():
		s.hasPositions = true
		s.highestInAny = unit.MaxID + 1
	case scope == book.Emptied:
		s.wasEmptied = true
		s.highestInAny = unit.MaxID + 1
	}
	s.highest = max(s.highest, s.highestInAny, limit)
}

// mayReach is false for most of the orders that a mass quote leaves alone, and spares looking up their limits.
func (s *sweep) mayReach(o book.Listing) bool {
	in := s.limitsIn(o.Market)
	return o.ID < max(s.highestInAny, in.all, in.quotes)
}

// killOpen makes dead the trader's orders in a scope that are in the book now.
func (r *sweeper) killOpen(t *trader, scope book.Scope) {
	t.kill(scope, unit.ID(r.book.Arrivals()+1))
	r.mayHoldDeadOrders = true
}

// A death is the outcome that a dead order is due.
type death struct {
	status block.Status
	reason refusal.Code
}

// isDead reports whether an order is in the book only because it has yet to be swept. It changes nothing.
func (r *sweeper) isDead(h book.Handle) bool {
	if !r.mayHoldDeadOrders {
		return false
	}
	o, owner := r.book.Order(h)
	var s *sweep
	if t := r.takenUp(owner); t != nil {
		s = t.sweep
	} else {
		s = r.carriedSweepOver(h)
	}
	_, dead := r.deathIn(s, h, book.Listing{ID: o.ID, Market: o.Market})
	return dead
}

// carriedSweepOver reads from the book as much of an account's sweep as could reach one of its orders. It may return nil.
func (r *sweeper) carriedSweepOver(h book.Handle) *sweep {
	o, owner := r.book.Order(h)
	if r.book.SweepNote(owner, book.Unswept) == 0 {
		return nil
	}
	s := newSweep()
	for _, scope := range []book.Scope{
		book.Everything, book.DeadMan, book.InMarket(o.Market), book.Named(r.book.ClientID(h)), book.Closed(o.Market, o.TiedTo), book.Emptied,
		book.Pulled, book.QuoteSwitch, book.QuotesIn(o.Market),
	} {
		if limit := r.book.SweepNote(owner, scope); limit != 0 {
			s.raise(scope, limit)
		}
	}
	return s
}

// endDead removes a dead order, for which end finds the outcome.
func (r *sweeper) endDead(t *trader, h book.Handle) { r.end(t, h, block.Cancelled, refusal.None) }

// endDeadTargets removes the dead orders that the replacement in action i of e would come upon first.
// It would otherwise take its part in a bracket from one of them, or miss that a live namesake is a guard.
func (r *sweeper) endDeadTargets(t *trader, e *envelope.Envelope, i int) {
	if !r.mayHoldDeadOrders {
		return
	}
	for range r.room.namesakes {
		h := t.firstReplacedBy(e, i)
		if h == 0 || !r.isDead(h) {
			return
		}
		r.endDead(t, h)
	}
}

// endOf says whether one of a trader's orders can never fill, for any of the causes that leave it in the book, and why.
func (r *sweeper) endOf(t *trader, h book.Handle) (_ death, isOver bool) {
	o, _ := r.book.Order(h)
	if cause, dead := r.deathOf(t, h, book.Listing{ID: o.ID, Market: o.Market}); dead {
		return cause, true
	}
	if envelope.Expired(o.Expiry, r.height, r.time) {
		return death{status: block.Expired}, true
	}
	if (t.mayHoldUnsigned() || r.hasLapsedKey(t)) && !r.isSigned(t, h, new(envelope.Signers)) {
		return death{block.Dropped, refusal.KeyNotAllowed}, true
	}
	return death{}, false
}

// deferSweeps leaves to the next block the sweeps that this one has begun or resumed and not ended, and lists the orders to mark.
func (r *sweeper) deferSweeps(d *desk) {
	for _, t := range d.sweeping {
		s := t.sweep
		if s.hasNewCause {
			listed := len(d.dying)
			d.dying = slices.AppendSeq(d.dying, r.deadOrders(t))
			s.orders = len(d.dying) - listed
		}
		for scope, limit := range s.limits { // The order does not matter.
			r.book.Defer(t.Account, scope, limit)
		}
		r.book.Defer(t.Account, book.Unswept, unit.ID(s.orders+1))
	}
	for _, t := range d.lostKeys {
		d.dying = slices.AppendSeq(d.dying, r.unsigned(t))
	}
}

// markDead takes out of the depth and the lists of open orders all that this block has ended and had no room to remove.
func (r *sweeper) markDead() {
	var dying [shard.Count][]book.Handle
	for i := range r.desks {
		dying[i] = r.desks[i].dying
	}
	r.book.MarkAllDead(dying)
	if r.expiriesLeftOver {
		r.book.MarkExpired(r.height+1, unit.Height(r.time+r.genesis.Rules.BlockInterval))
	}
}

// deadOrders yields those of a trader that has a sweep. The caller may remove them.
func (r *sweeper) deadOrders(t *trader) iter.Seq[book.Handle] {
	return func(yield func(book.Handle) bool) {
		type suspect struct {
			handle book.Handle
			book.Listing
		}
		suspects := make([]suspect, 0, dropsAhead) // whose records have been asked for
		yieldDead := func() bool {
			isStopped := slices.ContainsFunc(suspects, func(o suspect) bool {
				_, dead := r.deathOf(t, o.handle, o.Listing)
				return dead && !yield(o.handle)
			})
			suspects = suspects[:0]
			return !isStopped
		}
		for h, o := range t.Before(t.sweep.highest) {
			t.desk.examined++
			if !r.hasLapsedDeadlines && !t.sweep.mayReach(o) {
				continue
			}
			r.book.PrefetchOrder(h)
			if suspects = append(suspects, suspect{h, o}); len(suspects) == dropsAhead && !yieldDead() {
				return
			}
		}
		yieldDead()
	}
}

// countDead puts the block's wide cancels into force, and counts the dead orders of the accounts that sent them.
func (r *sweeper) countDead(d *desk) {
	for _, c := range d.massCancels {
		c.trader.kill(c.scope, c.id)
	}
	for _, t := range d.sweeping {
		if !t.sweep.hasNewCause {
			continue
		}
		t.sweep.orders = 0
		for range r.deadOrders(t) {
			t.sweep.orders++
		}
	}
}

// chooseSweeps picks the accounts that this block sweeps: those with the fewest dead orders, until the room is used up.
func (r *sweeper) chooseSweeps() {
	var accounts []unswept
	for i := range r.desks {
		accounts = r.desks[i].appendUnswept(accounts)
	}
	slices.SortFunc(accounts, func(x, y unswept) int {
		return cmp.Or(cmp.Compare(x.orders, y.orders), bytes.Compare(x.account[:], y.account[:]))
	})
	orders := 0
	for _, u := range accounts {
		if orders >= r.room.sweeps {
			r.mayHoldDeadOrders = true
			break
		}
		orders += min(u.orders, r.room.sweepsEach)
		d := r.desk(u.account)
		d.toSweep = append(d.toSweep, u.account)
		if u.orders > r.room.sweepsEach {
			r.mayHoldDeadOrders = true
			break
		}
	}
	r.enlargeCrew(orders)
}

// appendUnswept appends the desk's accounts that have a sweep, whether or not this block has touched them.
func (d *desk) appendUnswept(accounts []unswept) []unswept {
	isResumed := map[unit.Address]bool{}
	for _, t := range d.sweeping {
		isResumed[t.Address()] = true
	}
	for _, u := range d.carried {
		if !isResumed[u.account] {
			accounts = append(accounts, u)
		}
	}
	for _, t := range d.sweeping {
		accounts = append(accounts, unswept{t.Address(), t.sweep.orders})
	}
	return accounts
}

func byAddress(x, y *trader) int {
	first, second := x.Address(), y.Address()
	return bytes.Compare(first[:], second[:])
}

// sweepChosen removes the dead orders of the accounts that were chosen.
func (r *sweeper) sweepChosen(d *desk) {
	for _, account := range d.toSweep {
		r.sweepAccount(r.trader(account))
	}
	d.sweeping = slices.DeleteFunc(d.sweeping, func(t *trader) bool { return t.sweep == nil })
}

// sweepAccount ends a trader's sweep, unless it has more dead orders than one block removes.
func (r *sweeper) sweepAccount(t *trader) {
	swept := 0
	for h := range r.deadOrders(t) {
		if swept == r.room.sweepsEach {
			t.sweep.orders -= swept
			return
		}
		r.endDead(t, h)
		swept++
	}
	t.sweep = nil
	r.book.EndSweep(t.Account)
}

// listExpiries notes the orders whose last block has passed, and then those for which this is the last.
func (r *sweeper) listExpiries() {
	room := r.room.expiries
	list := func(first, limit unit.Height, note func(*desk, book.Handle)) {
		for i, h := range r.book.Expiring(first, limit) {
			if room == 0 {
				r.expiriesLeftOver = true
				return
			}
			room--
			note(&r.desks[i], h)
		}
	}
	expired := func(d *desk, h book.Handle) { d.expired = grow.Append(d.expired, h) }
	lastChance := func(d *desk, h book.Handle) { d.expiring = grow.Append(d.expiring, h) }
	now := max(unit.Height(r.time), envelope.FirstDeadline)
	list(0, r.height, expired)
	list(envelope.FirstDeadline, now, expired)
	list(r.height, r.height+1, lastChance)
	list(now, unit.Height(r.time+r.genesis.Rules.BlockInterval), lastChance)
	r.enlargeCrew(r.room.expiries - room)
}

// expireAt ends a desk's orders whose last block has passed, and notes those for which this is the last.
func (r *sweeper) expireAt(d *desk) {
	r.endListed(d, d.expired, block.Expired, refusal.None)
	for _, o := range r.dropsOf(d, d.expiring) {
		o.trader.noteLastChance(o.id)
	}
}

// unsigned yields a trader's orders whose keys have been revoked or have expired. The caller may remove them.
func (r *sweeper) unsigned(t *trader) iter.Seq[book.Handle] {
	return func(yield func(book.Handle) bool) {
		var signers envelope.Signers
		for h := range t.Before(unit.MaxID + 1) {
			if !r.isSigned(t, h, &signers) && !yield(h) {
				return
			}
		}
	}
}
