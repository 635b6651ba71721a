package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A canceller carries out a block's cancels, with those of its replacements, and lists its placements.
type canceller struct {
	*frame
	ids       *idKeeper
	sweeper   *sweeper
	switches  *switchKeeper
	accounts  *accountActor
	protector *protector
}

// The kinds of letter, in the order in which an account's are read.
const (
	wholeLetter = iota
	cancelsOnlyLetter
	unheededLetter // its signer may not trade for the account
)

// cancelFor carries out the cancels in one account's letters, which begin at that place in a desk's inbox,
// and lists its placements.
func (r *canceller) cancelFor(d *desk, first int, letters []letter) {
	d.letters, d.arrivals = letters, nil
	if owner := letters[0].owner; owner != nil {
		r.ids.countSpareIDs(owner)
	}
	areAllWhole := true
	for i := range letters {
		r.readAhead(d, first+i)
		t := letters[i].sender()
		if t == nil {
			areAllWhole = false
		} else if e := r.ids.noteRead(t, letters[i].posting); e.CancelsOnly {
			areAllWhole = false
		} else {
			d.reading = keyed(wholeLetter, e.position)
			r.ids.expect(t, e.Envelope, i)
			r.noting(t, e, r.cancelFrom)
		}
	}
	if !areAllWhole {
		r.cancelLast(d, letters)
	}
}

// cancelLast carries out the cancels of the envelopes that place nothing. They come last, so that if another lane
// has carried the same envelope whole, its replacements find their old orders still open.
func (r *canceller) cancelLast(d *desk, letters []letter) {
	for _, e := range letters {
		if t := e.sender(); t != nil && e.CancelsOnly {
			d.reading = keyed(cancelsOnlyLetter, e.position)
			r.noting(t, e.posting, r.cancelAlone)
		}
	}
	for _, e := range letters {
		if e.sender() != nil {
			continue
		}
		d.reading = keyed(unheededLetter, e.position)
		d.noteUnheeded(e.Envelope)
		if t := r.formerSender(e.Envelope); t != nil {
			r.switches.fireIfLapsed(t)
			r.noting(t, r.ids.noteRead(t, e.posting), r.cancelByLostKey)
		}
	}
}

func (r *canceller) cancelFrom(t *trader, e posting) {
	if r.accounts.isFromUnnotedWallet(e.Envelope) && !e.Lapsed(r.time) {
		r.refuseOrders(t, e)
		return
	}
	if e.Request != nil && r.takeRequest(t, e) {
		return
	}
	for i := 0; i < len(e.Actions); i++ {
		switch a := &e.Actions[i]; {
		case a.Kind.IsCancel():
			r.cancelAction(t, e.Envelope, i)
		case a.Kind == envelope.WithOptions:
			r.acknowledgeOptions(t, e.Envelope, i)
		case a.Order.Link != envelope.Unlinked:
			i += r.listBracket(t, e, i) - 1
		case e.IsEdit(i):
			r.listEdit(e.placement(t, i))
		case a.Kind == envelope.Place && a.Order.Replaces != 0:
			r.replaceInTurn(e.placement(t, i))
		case a.Kind == envelope.Place:
			e.putPlacement(grow.Extend(&t.desk.placements), t, i)
		}
	}
}

// cancelAction runs one cancel. A cancel is safe to repeat, so it runs even if it is too
// old, too fast, or under an ID that another of the account's keys has used. But it has an
// outcome of its own only if its ID is fresh, since otherwise it may have had one already.
func (r *canceller) cancelAction(t *trader, e *envelope.Envelope, i int) {
	id, a := e.ID(i), &e.Actions[i]
	c := r.claimCancel(t, e, id, a.Target)
	if c == early {
		return
	}
	code := refusal.None
	switch a.Kind {
	case envelope.Cancel:
		if r.cancelUnknown(t, e, a.Target) {
			return
		}
		if code = r.cancelOrder(t, a.Target, refusal.None); code == refusal.None {
			return // the order's own outcome says it
		}
	case envelope.CancelByClientID:
		r.cancelNamed(t, a.Order.ClientID, id, c, refusal.None)
	case envelope.CancelMarket:
		code = r.cancelMarket(t, a.Order.Market, book.InMarket, id)
	case envelope.Quote:
		code = r.cancelMarket(t, a.Order.Market, book.QuotesIn, id)
	case envelope.CancelAll:
		r.cancelWide(t, book.Everything, id)
	case envelope.CancelAfter:
		if c.fresh() { // a replay must not turn the switch back
			code = r.switches.setDeadline(t, id, r.deadlineMeant(e, a))
		}
	case envelope.CancelQuotesAfter:
		if c.fresh() {
			code = r.switches.setQuoteDeadline(t, id, a.Deadline)
		}
	case envelope.Protect:
		if c.fresh() {
			code = r.protector.protect(t, id, a.Protection())
		}
	case envelope.Shrink:
		code = r.shrink(t, a.Target, a.Order.Size, c)
	case envelope.Noop:
		code = r.ids.noop(t, e, c)
	}
	t.desk.noteVerdict(e, i, c, code)
	if c.fresh() {
		r.answer(t, e, id, code)
	}
}

// targetIsEarly reports whether a cancel names an ID that is too far ahead for the book to remember. Like an action that is
// itself early, the cancel then uses no ID and has no outcome. It must not be refused, since a replay of it will act.
//
// The gate allows less, so only a lying validator's lane has such a cancel.
func (r *canceller) targetIsEarly(target unit.ID) bool {
	if r.isProtocol1() {
		return target > r.newest
	}
	return target > unit.ID(r.time+r.genesis.Rules.TargetAhead())
}

// hasFarTarget reports whether any action of e names an ID that no block could have taken yet.
func (r *canceller) hasFarTarget(e *envelope.Envelope) bool {
	for i := range e.Actions {
		if a := &e.Actions[i]; max(a.Target, a.Order.Replaces) > r.newest {
			return true
		}
	}
	return false
}

// recordFarTargets tells the ledger if the block has any, so that a reset voids their IDs too.
func (r *canceller) recordFarTargets() {
	for i := range r.desks {
		if r.desks[i].hasFarTarget {
			r.draft.NoteFarTarget()
		}
	}
}

// cancelOrder ends one order, whether it rests, waits for this block's placements or has yet to arrive.
// If it cannot, it says why. The target must not be early.
func (r *canceller) cancelOrder(t *trader, target unit.ID, reason refusal.Code) refusal.Code {
	if h := t.Find(target); h != 0 {
		if r.sweeper.isDead(h) {
			r.sweeper.endDead(t, h)
			return refusal.OrderClosed
		}
		r.end(t, h, block.Cancelled, reason)
		return refusal.None
	}
	if i, ok := t.desk.replacing[subject{t, target}]; ok {
		delete(t.desk.replacing, subject{t, target})
		r.conclude(&t.desk.placements[i], block.Cancelled, reason)
		return refusal.None
	}
	switch c := r.ids.claimTarget(t, target); {
	case c.fresh() && r.catchesAhead(t, target): // a replacement's cancel was here first
		r.report(t, block.Outcome{ID: target, Status: block.Cancelled, Reason: refusal.Replaced}, Terms{})
		return refusal.OrderClosed
	case c.fresh(): // when the order comes, it will be a repeat
		r.report(t, block.Outcome{ID: target, Status: block.Cancelled, Reason: reason}, Terms{})
		return refusal.None
	default:
		return refusal.OrderClosed
	}
}

// replace runs the cancel of a replacement, and lists its order for placing
// only if that cancel is what ended the old one.
//
// The cancel runs even if the new order's ID is used or stale. A later cancel or
// replacement may have overtaken this one, and the trader wants the old order gone.
// The exceptions are in endsGuardForNothing, overtakesForNothing, endsGuardBeyondRate and dropAsUnseen.
func (r *canceller) replace(p placement) {
	t := p.trader
	c := r.claimCancel(t, p.Envelope, p.id, p.order.Replaces)
	if c == early {
		return
	}
	if r.endsGuardForNothing(&p, c) {
		r.expireReplacement(&p, c)
		return
	}
	if r.overtakesForNothing(&p, c) {
		r.awaitOldOrder(&p)
		r.expireReplacement(&p, c)
		return
	}
	if r.endsGuardBeyondRate(&p, c) {
		r.shedReplacement(&p, c)
		return
	}
	if r.isUnseen(t, p.order.Replaces) {
		r.dropAsUnseen(&p, c)
		return
	}
	r.inherit(&p, p.order.Replaces)
	if p.OptionsOf(p.index).Has(envelope.OnlyWhatIsLeft) {
		r.replaceWithWhatIsLeft(p, c)
		return
	}
	r.listReplacement(p, c, r.cancelOrder(t, p.order.Replaces, refusal.Replaced))
}

// endsGuardForNothing reports whether a replacement is too late for its order to be placed, and
// would cancel a guard. The guard must then stay. A validator chooses when to carry
// what it is sent, and could otherwise end a stop by holding its replacement back.
func (r *canceller) endsGuardForNothing(p *placement, c claim) bool {
	return r.isTooLate(p, c) && r.replacesGuard(p.trader, p.Envelope, p.index)
}

// isTooLate reports whether a replacement's order can no longer be placed.
func (r *canceller) isTooLate(p *placement, c claim) bool {
	hasExpired := envelope.Expired(p.order.Expiry, r.height, r.time)
	return c == stale || hasExpired || r.wasDroppedAsUnseen(p, c) || r.isUndoneByShrink(p)
}

// overtakesForNothing reports whether a replacement is too late for its order to be placed, and its
// old order may still be on its way. Nobody can tell yet whether that is a guard, so the cancel must wait for it.
func (r *canceller) overtakesForNothing(p *placement, c claim) bool {
	if !r.isTooLate(p, c) || !r.mayAwait(p.trader) {
		return false
	}
	if _, byName := p.ReplacedName(p.index); byName {
		return c != stale // Otherwise every order with a lower ID is stale too.
	}
	return r.isOnItsWay(p.trader, p.order.Replaces)
}

// awaitOldOrder leaves the cancel of such a replacement for meetsLateCancel. By client ID, it also ends the orders that are open.
func (r *canceller) awaitOldOrder(p *placement) {
	t, target := p.trader, p.order.Replaces
	if name, byName := p.ReplacedName(p.index); byName {
		r.cancelNamed(t, name, p.id, stale, refusal.Replaced) // which leaves no mark of its own
		r.ids.mark(t, book.AwaitedLateName(name), p.id)
		return
	}
	r.awaitLate(t, target)
}

// awaitLate ends the order with that ID on its arrival, unless it is a guard.
func (r *canceller) awaitLate(t *trader, target unit.ID) {
	r.ids.mark(t, book.AwaitedLate(target), target+1) // A mark reaches only lower IDs.
}

// meetsLateCancel reports whether such a cancel ends p. A guard stays, as it would have if it had been open.
func (r *canceller) meetsLateCancel(p *placement) bool {
	t, o := p.trader, &p.order
	if p.id >= t.marked || TermsOf(o).IsGuard() {
		return false
	}
	return p.id < r.book.Marked(t.Account, book.AwaitedLate(p.id)) ||
		p.id < r.book.Marked(t.Account, book.AwaitedLateName(o.ClientID))
}

// expireReplacement ends a replacement that has come too late, if it can have an outcome.
func (r *canceller) expireReplacement(p *placement, c claim) {
	p.trader.desk.noteUnheeded(p.Envelope)
	switch {
	case !c.fresh():
	case envelope.Expired(p.order.Expiry, r.height, r.time):
		r.conclude(p, block.Expired, refusal.None)
	default: // see isUndoneByShrink
		r.conclude(p, block.Cancelled, refusal.None)
	}
}

// replacesGuard reports whether action i of e would end an open guard. Of the orders with one client ID,
// it looks at as many as a cancel ends in its turn.
func (r *canceller) replacesGuard(t *trader, e *envelope.Envelope, i int) bool {
	isGuard := func(h book.Handle) bool {
		o, _ := r.book.Order(h)
		return tagged(o.Tag).IsGuard()
	}
	name, byName := e.ReplacedName(i)
	if !byName {
		h := t.Find(e.Actions[i].Order.Replaces)
		return h != 0 && isGuard(h)
	}
	looked := 0
	for h := range t.AllNamed(name, e.ID(i)) {
		if isGuard(h) && !r.sweeper.isDead(h) {
			return true
		}
		looked++
		if looked == r.room.namesakes {
			break
		}
	}
	return false
}

// IsGuard reports whether an order has a trigger, is reduce-only or is in a bracket.
// A maker would rather lose a quote than leave it, but nobody would a guard.
func (t Terms) IsGuard() bool {
	return t.Trigger != envelope.NoTrigger || t.ReduceOnly || t.Link != envelope.Unlinked
}

// firstReplacedBy is the first of the trader's orders in the book that action i of e would replace, or 0.
func (t *trader) firstReplacedBy(e *envelope.Envelope, i int) book.Handle {
	if name, byName := e.ReplacedName(i); byName {
		return t.FirstNamed(name, e.ID(i))
	}
	return t.Find(e.Actions[i].Order.Replaces)
}

// listReplacement follows the claim of a replacement's ID, and the verdict on its cancel.
func (r *canceller) listReplacement(p placement, c claim, code refusal.Code) {
	if code == refusal.OrderClosed && r.endedOldOrderAhead(&p) {
		code = refusal.None // It was this replacement that ended the old order: see cancelAlone.
	}
	switch {
	case !c.fresh():
	case code != refusal.None:
		r.conclude(&p, block.Dropped, code)
	case c == throttled:
		r.conclude(&p, block.Dropped, refusal.RateLimited)
	default:
		p.claimed = true
		d := p.trader.desk
		d.replacing[subject{p.trader, p.id}] = len(d.placements)
		if p.order.ClientID != (unit.ClientID{}) {
			d.lastNamed[naming{p.trader, p.order.ClientID}] = p.id
		}
		if p.order.IsExit() {
			p.replacesExit = true
			d.replacedExits = append(d.replacedExits, len(d.placements))
		}
		d.placements = grow.Append(d.placements, p)
	}
}

// cancelNamed reports whether any such order was open.
func (r *canceller) cancelNamed(t *trader, name unit.ClientID, id unit.ID, c claim, reason refusal.Code) (found bool) {
	ended := 0
	for h := t.FirstNamed(name, id); h != 0; h = t.FirstNamed(name, id) {
		if ended == r.room.namesakes {
			t.desk.massCancels = append(t.desk.massCancels, massCancel{t, book.Named(name), id})
			break
		}
		found = found || !r.sweeper.isDead(h)
		r.end(t, h, block.Cancelled, reason)
		ended++
	}
	switch c {
	case granted:
		r.ids.mark(t, book.Named(name), id)
	case throttled:
		r.markExcessName(t, name, id)
	case repeated:
		r.markUnderUsedID(t, name, id)
	}
	return found
}

// markUnderUsedID leaves the mark of a cancel by client ID whose own ID has been used. The message rate bounds the
// marks, so each ID within it has room for one such name. Any further name is treated as one beyond the rate.
func (r *canceller) markUnderUsedID(t *trader, name unit.ClientID, id unit.ID) {
	switch {
	case r.book.Marked(t.Account, book.Named(name)) >= id: // It is a replay, or a later cancel covers it.
	case r.book.Used(t.Account, id) && r.book.Marked(t.Account, book.Reused(id)) == 0:
		r.ids.mark(t, book.Reused(id), id)
		r.ids.mark(t, book.Named(name), id)
	default:
		r.markExcessName(t, name, id)
	}
}

// markExcessName remembers a cancel by client ID beyond the rate. A mark for each name would have no bound, so the
// name is known only until the block's end. From then on the cancel reaches every earlier order that has any client ID.
// Before protocol 3 it reaches every earlier order that is still to be placed, and at once.
func (r *canceller) markExcessName(t *trader, name unit.ClientID, id unit.ID) {
	if !r.hasProtocol3() {
		r.ids.mark(t, book.Everything, id)
		return
	}
	t.desk.excessNames[naming{t, name}] = max(t.desk.excessNames[naming{t, name}], id)
	t.lastExcessName = max(t.lastExcessName, id)
	r.ids.mark(t, book.Latest, id)
}

// meetsForgottenName reports whether such a cancel of an earlier block may have meant this order.
func (r *canceller) meetsForgottenName(t *trader, id unit.ID, o *envelope.Order) bool {
	return id < t.marked && o.ClientID != (unit.ClientID{}) && id < r.book.Marked(t.Account, book.AnyName)
}

func (r *canceller) cancelMarket(t *trader, market unit.Market, scopeOf func(unit.Market) book.Scope, id unit.ID) refusal.Code {
	if int(market) >= r.cancellableMarkets() {
		return refusal.UnknownMarket
	}
	r.cancelWide(t, scopeOf(market), id)
	return refusal.None
}

// cancellableMarkets is how many markets a cancel may name. One that is refused must never act, and a replay
// of it would if its market were listed while an order with a lower ID could still be placed. So those count too.
func (r *canceller) cancellableMarkets() int {
	rules := &r.genesis.Rules
	switch notice := unit.Time(charter.NoticeOf(rules)) * rules.BlockInterval; {
	case !r.hasProtocol3():
		return len(r.genesis.Markets)
	case notice <= rules.NonceAhead+rules.NonceBehind: // so a decree that has yet to commit may be in time
		return genesis.MaxMarkets
	}
	return len(r.draft.Charters().Newest().Markets)
}

// cancelWide cancels the orders in a scope that have lower IDs, whether they are open or on their way.
// It comes into force after the block's other cancels.
func (r *canceller) cancelWide(t *trader, scope book.Scope, id unit.ID) {
	t.desk.massCancels = append(t.desk.massCancels, massCancel{t, scope, id})
	r.ids.mark(t, scope, id)
}

// overtaken reports whether a wide cancel that came first reaches this order.
// As in a sweep, the latest cancel of everything gives the reason.
func (r *canceller) overtaken(t *trader, id unit.ID, o *envelope.Order) (reason refusal.Code, reached bool) {
	if id >= t.marked {
		return refusal.None, false
	}
	all := r.book.Marked(t.Account, book.Everything)
	if r.book.Marked(t.Account, book.DeadMan) > max(id, all) {
		return refusal.DeadMan, true
	}
	if id < all || id < r.book.Marked(t.Account, book.InMarket(o.Market)) || id < r.book.Marked(t.Account, book.Named(o.ClientID)) {
		return refusal.None, true
	}
	if id < t.desk.excessNames[naming{t, o.ClientID}] || r.meetsForgottenName(t, id, o) {
		return refusal.None, true
	}
	return r.quoteOvertaken(t, id, o)
}
