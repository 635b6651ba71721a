package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// After a validator has said that it is busy, placements wait for about firstBackoff.
	// The wait doubles, at most backoffDoublings times, until one is received again.
	firstBackoff     = 500 * time.Millisecond
	backoffDoublings = 2

	// maxWindow bounds the envelopes of placements that await a validator's answer at once.
	maxWindow = 4 * maxEnvelopes

	// A cancel that is turned down goes straight on to promptTries validators. After that
	// it pauses between tries, since the cause is most likely that its order has ended.
	promptTries = 3

	// haltAfter is the time with no new cut that the outbox takes for a halt.
	haltAfter = 5 * time.Second
)

// A parcel is an envelope that is sent until its tickets have their first outcomes.
type parcel struct {
	envelope *envelope.Envelope
	tickets  []*Ticket // those that depend on it: they have had no outcome, or owe a cancel
	deadline time.Time // after this it is sent no more, though its cancels are

	due      time.Time // of the next offer
	inFlight bool
	tried    []int     // the validators of this round, as indexes in Client.conns; the last had the newest offer
	heard    int       // offers in a row that a validator has taken or been too busy for, since the last halt
	offered  time.Time // when the newest was made
	failures int       // offers in a row that ended with no receipt
	refusals int       // those that blamed the envelope itself
	failure  error     // the newest
	blamers  []int     // the validators that have blamed the envelope or its account since its last receipt, in order

	// awaitedBy is when a block should have taken it. It is zero unless the newest offer got a receipt, or left it in doubt.
	awaitedBy time.Time
	// mayHaveArrived is set once an offer was received or got no answer. From then on, "replayed" is good news.
	mayHaveArrived bool
	// turnedAway is set once an offer was refused with any other word. A liar may have passed it on all
	// the same, so "replayed" is good news after that too.
	turnedAway bool
	copied     bool // it has gone ahead of a later envelope, which is a third cause of that

	goesAsBackup bool // in its newest offer
}

func (p *parcel) has(is func(*Ticket) bool) bool { return slices.ContainsFunc(p.tickets, is) }

// offeredTo is the validator that had the newest offer.
func (p *parcel) offeredTo() int { return p.tried[len(p.tried)-1] }

// isUrgent reports whether the parcel removes an order, so that it must wait for nothing.
func (p *parcel) isUrgent() bool { return p.has((*Ticket).cancels) || p.has((*Ticket).replaces) }

func (p *parcel) backsOff() bool { return p.has((*Ticket).places) && !p.isUrgent() }

// An outbox decides what to send, when, and to which validator. It does no I/O.
// The tracker's lock guards it, since it reads and changes tickets.
type outbox struct {
	config  *Config
	signer  *Signer
	tickets *tracker

	parcels    []*parcel
	lastCut    unit.Time // of the newest block
	quietUntil time.Time // placements wait until then
	backoffs   int       // in a row
	// narrowing is how far the window is below maxWindow. A busy validator narrows it to one envelope,
	// and each receipt widens it by one, so that what has piled up in a back-off does not go out all at once.
	narrowing int

	doubted   []int     // the blamers of parcels that have since been received elsewhere, or given up
	doubtedAt time.Time // when takeDoubted last gave any

	movesEarnedAt time.Time // when mayLeaveBusy will have earned back all the moves that it has allowed
}

// add issues an envelope's tickets, and makes it due. Its time runs from the call that asked for it.
func (o *outbox) add(e *envelope.Envelope, called time.Time) []*Ticket {
	tickets := o.tickets.issue(e)
	p := &parcel{envelope: e, tickets: slices.Clone(tickets), due: called}
	p.deadline = called.Add(o.config.Genesis.Rules.NonceBehind.Duration())
	if p.has((*Ticket).places) {
		p.deadline = called.Add(o.config.StaleAfter)
	}
	if p.backsOff() && called.Before(o.quietUntil) {
		p.holdBack()
	}
	o.parcels = append(o.parcels, p)
	return tickets
}

var errBackingOff = refusal.Errorf(refusal.Overloaded, "the validators are busy, so the client held the order back")

// withdraw stops the sending of those tickets' envelopes, but not of the cancels in them.
func (o *outbox) withdraw(tickets []*Ticket, now time.Time) {
	for _, p := range o.parcels {
		if p.has(func(t *Ticket) bool { return !t.cancels() && slices.Contains(tickets, t) }) {
			p.deadline = now
		}
	}
}

// settle gives a block to the tickets. First it signs again the cancels that the block would end as too old,
// though by this machine's clock they are not: the clock is slow, or the process has slept.
func (o *outbox) settle(b *Outcomes, now time.Time) {
	oldest := b.Header.Time - o.config.Genesis.Rules.NonceBehind
	for _, p := range o.parcels {
		freshIDHelps := p.envelope.Nonce.Time() < oldest && oldest < o.signer.timeOf(now)
		if freshIDHelps && !o.isRefused(p) {
			o.renumber(p, now)
		}
	}
	o.tickets.apply(b)
	o.noteBlock(b.Header.Time, now)
}

// renumberPostdated gives fresh IDs to the cancels that were signed while the clock was ahead. Call it before signing
// anything new. A cancel of many would otherwise have a higher ID than orders that follow it, and reach them.
func (o *outbox) renumberPostdated(now time.Time) {
	upcoming := o.signer.upcoming(now)
	for _, p := range o.parcels {
		if p.envelope.Nonce <= upcoming || !p.has((*Ticket).cancels) {
			continue
		}
		o.renumber(p, now)
		for _, t := range p.remove((*Ticket).cancels) {
			err := fmt.Errorf("%w: cancel %d was signed while the clock was ahead, and would reach later orders", ErrNoOutcome, t.ID)
			o.tickets.finish(t, Result{}, err)
		}
		p.deadline = now // since its envelope still holds those cancels
	}
}

// takeDoubted returns the validators to leave, if the preferred one is among them. Their refusals may have been lies.
// They may as well have been true, so the client moves for that at most once in SlowPause.
func (o *outbox) takeDoubted(preferred int, now time.Time) []int {
	doubted := o.doubted
	o.doubted = nil
	if !slices.Contains(doubted, preferred) || now.Sub(o.doubtedAt) < SlowPause {
		return nil
	}
	o.doubtedAt = now
	return doubted
}

// noteBlock makes due the envelopes that a block with that time should have taken.
func (o *outbox) noteBlock(cut unit.Time, now time.Time) {
	o.lastCut = max(o.lastCut, cut)
	for _, p := range o.parcels {
		// If blocks come late, the one that would settle it may come only once the order is stale. So there is a last offer before that.
		lastChance := p.deadline.Add(-o.config.Patience / 2)
		switch {
		case !o.wasLeftOut(p):
		case cut.Clock().After(p.awaitedBy):
			p.due = now
		case lastChance.After(p.awaitedBy):
			p.due = earliest(p.due, lastChance)
		}
	}
}

// wasLeftOut reports whether a block has been cut since a validator received the parcel. Until one has, the
// want of an outcome says nothing against that validator.
func (o *outbox) wasLeftOut(p *parcel) bool {
	return !p.awaitedBy.IsZero() && o.lastCut.Clock().After(p.awaitedBy.Add(-o.config.Patience))
}

// isBackup reports whether a parcel that is due is most likely still on its way: a validator has received it,
// and the block that should take it has yet to come. One that such a block has left out must not wait again.
//
// Of a cancel that is left to the validator. It holds one back only if it has itself seen it in a lane that blocks have yet to read.
func (o *outbox) isBackup(p *parcel) bool {
	if p.mayHaveArrived && p.envelope.EndsOrders() {
		return true
	}
	return !p.awaitedBy.IsZero() && !o.lastCut.Clock().After(p.awaitedBy)
}

// take returns the parcels to offer now, and the time at which to call it again at the latest.
func (o *outbox) take(now time.Time) (due []*parcel, next time.Time) {
	if len(o.parcels) > 0 { // A client with no key has no signer.
		o.renumberPostdated(now)
	}
	// The loop also visits the parcels that it adds.
	for i := 0; i < len(o.parcels); i++ {
		o.review(o.parcels[i], now)
	}
	o.cancelLeftovers(now)
	o.parcels = slices.DeleteFunc(o.parcels, func(p *parcel) bool { return len(p.tickets) == 0 })

	room := maxWindow - o.narrowing
	for _, p := range o.parcels {
		if p.inFlight && p.backsOff() {
			room--
		}
	}

	next = now.Add(time.Hour)
	haltsAt := o.lastCut.Clock().Add(haltAfter)
	isHalted := !now.Before(haltsAt)
	if waiting := o.tickets.leftovers; len(waiting) > 0 {
		next = earliest(next, (waiting[0].Time() - o.tickets.targetAhead()).Clock())
	}
	for _, p := range o.parcels {
		if p.inFlight {
			continue
		}
		if isHalted {
			p.heard = 0 // Those that have it may lose it.
		}
		at := p.due
		if p.backsOff() && o.quietUntil.After(at) {
			at = o.quietUntil
		}
		if rested := o.restsUntil(p); rested.After(at) {
			at = rested
			next = earliest(next, haltsAt)
		}
		if !at.After(now) && p.backsOff() && room <= 0 {
			p.holdBack()
			at = p.deadline // or sooner, when an answer makes room
		}
		if !at.After(now) {
			if p.backsOff() {
				room--
			}
			p.inFlight, p.offered = true, now
			due = append(due, p)
			continue
		}
		next = earliest(next, at)
		if !p.envelope.OnlyCancels() {
			next = earliest(next, p.deadline)
		}
	}
	return due, next
}

// restsUntil slows the cancels of orders that no block has taken. In an overload most are of orders that were shed, and get no
// outcome, so at their usual pace they would keep the overload up. Such a cancel is due again as soon as its order rests, or blocks stop.
func (o *outbox) restsUntil(p *parcel) time.Time {
	mayEndAnOrder := func(t *Ticket) bool { return !o.tickets.cancelsUnseenOrder(t) }
	if p.heard < promptTries || p.has(mayEndAnOrder) {
		return time.Time{}
	}
	return p.offered.Add(o.config.Patience << min(p.heard-promptTries, maxDoublings))
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// review drops the tickets that need a parcel no more, and moves its cancels to other envelopes if they need that.
func (o *outbox) review(p *parcel, now time.Time) {
	p.tickets = slices.DeleteFunc(p.tickets, func(t *Ticket) bool { return t.first.given() && !t.owesCancel })
	// Any other old order may be a guard. Only the book can tell, so the replacement itself goes on being sent.
	if isOwed := func(t *Ticket) bool { return t.owesCancel && o.tickets.leavesStaleQuote(t) }; p.has(isOwed) {
		o.tickets.cancelOldOrders(p.remove(isOwed)...)
	}
	if p.inFlight || len(p.tickets) == 0 {
		return
	}
	refused := o.isRefused(p)
	expired := !now.Before(p.deadline)
	if refused {
		p.failReceipts()
	}

	if p.has((*Ticket).cancels) && !p.envelope.OnlyCancels() {
		troubled := p.failures > 0 || p.mayHaveArrived && !now.Before(p.due)
		if troubled || expired {
			o.separateCancels(p, now)
		}
	}
	// A cancel that validators refuse is still sent, as they may be lying. But it is not
	// signed again, so its ticket ends when its nonce has left the window.
	halfWindow := o.config.Genesis.Rules.NonceBehind.Duration() / 2
	aging := (o.signer.timeOf(now) - p.envelope.Nonce.Time()).Duration() > halfWindow
	if p.envelope.OnlyCancels() && aging && !refused {
		o.renumber(p, now)
	}

	if refused || expired {
		o.giveUp(p, refused)
	}
}

func (o *outbox) isRefused(p *parcel) bool { return p.refusals >= min(2, len(o.config.Endpoints)) }

// renumber signs again those of a parcel's cancels that would do no more under fresh IDs. The others' orders are cancelled by ID.
func (o *outbox) renumber(p *parcel, now time.Time) {
	fresh := o.signer.upcoming(now) + envelope.MaxActions
	o.resign(p, func(t *Ticket) bool { return !t.first.given() && !t.keepsID && o.tickets.mayRenumber(t, fresh) }, now)
	for _, t := range p.tickets {
		if t.cancels() && !t.first.given() && !t.keepsID {
			t.keepsID = true
			o.tickets.cancelOneByOne(t)
		}
	}
}

// separateCancels takes the cancels out of an envelope that has other actions too,
// so that they can be sent again at their own pace, and after the rest is stale.
func (o *outbox) separateCancels(p *parcel, now time.Time) {
	o.resign(p, func(t *Ticket) bool { return t.Action.Kind == envelope.Cancel }, now)
	// Any other cancel reaches the orders with lower IDs. It keeps its ID, so that it spares those signed since.
	for _, t := range p.remove((*Ticket).cancels) {
		e, err := o.signer.signUnder(t.ID, t.Action)
		o.carry(p, []*Ticket{t}, e, err, now)
	}
}

// resign moves those of a parcel's cancels that are chosen to a new envelope, under fresh IDs.
func (o *outbox) resign(p *parcel, chosen func(*Ticket) bool, now time.Time) {
	moved := p.remove(func(t *Ticket) bool { return t.cancels() && chosen(t) })
	if len(moved) == 0 {
		return
	}
	actions := make([]envelope.Action, len(moved))
	for i, t := range moved {
		actions[i] = t.Action
	}
	e, err := o.signer.SignAt(now, actions...)
	o.carry(p, moved, e, err, now)
	o.reachPostdated(moved, now)
}

// carry makes a parcel of cancels that have been signed again. It goes on where the old parcel had got to.
func (o *outbox) carry(old *parcel, tickets []*Ticket, e *envelope.Envelope, signing error, now time.Time) {
	for i, t := range tickets {
		if signing != nil {
			o.tickets.finish(t, Result{}, signing)
		} else {
			o.tickets.addCopy(t, e, e.ID(i))
		}
	}
	if signing != nil {
		return
	}
	o.config.Trace.Signed(e)
	p := *old
	p.envelope = e
	p.tickets = tickets
	p.inFlight = false
	p.tried = slices.Clone(old.tried)
	p.blamers = slices.Clone(old.blamers)
	if old.awaitedBy.IsZero() {
		p.due = earliest(old.due, now.Add(cancelPause(old.failures)))
	}
	if e.Nonce < old.envelope.Nonce { // the clock has been put right, so the old refusals say nothing of this envelope
		p.refusals = 0
		p.blamers = nil
	}
	if refusal.CodeOf(old.failure) == refusal.PlacementsShed {
		p.failures = 0
		p.awaitedBy = now.Add(o.config.Patience)
		p.due = p.awaitedBy
	}
	o.parcels = append(o.parcels, &p)
}

// giveUp stops sending all of a parcel but its cancels. If a replacement has grown
// stale, so has the quote that it was to replace, and that is cancelled unless it may be a guard.
func (o *outbox) giveUp(p *parcel, refused bool) {
	var stale []*Ticket
	givenUp := p.remove(func(t *Ticket) bool { return !t.cancels() })
	for _, t := range givenUp {
		t.answer(p.verdict())
		if !refused && o.tickets.leavesStaleQuote(t) {
			stale = append(stale, t)
		}
	}
	if len(givenUp) > 0 {
		o.doubted = append(o.doubted, p.blamers...)
	}
	o.tickets.cancelOldOrders(stale...)
}

// remove takes the chosen tickets out of the parcel.
func (p *parcel) remove(chosen func(*Ticket) bool) (removed []*Ticket) {
	var kept []*Ticket
	for _, t := range p.tickets {
		if chosen(t) {
			removed = append(removed, t)
		} else {
			kept = append(kept, t)
		}
	}
	p.tickets = kept
	return removed
}

// verdict is why the parcel has no receipt.
func (p *parcel) verdict() error {
	if p.mayHaveArrived && refusal.CodeOf(p.failure) != refusal.None { // it may be refused because it has already acted
		return fmt.Errorf("%w: one validator may have received it, and others then said %v", ErrUnreachable, p.failure)
	}
	return cmp.Or(p.failure, ErrUnreachable)
}

func (p *parcel) failReceipts() {
	for _, t := range p.tickets {
		t.answer(p.verdict())
	}
}

// holdBack notes that the client itself keeps the parcel waiting.
func (p *parcel) holdBack() {
	p.failure = cmp.Or(p.failure, error(errBackingOff))
	p.postpone()
}

// postpone lets Send return, though the parcel has no receipt yet.
func (p *parcel) postpone() {
	for _, t := range p.tickets {
		t.handedOver.give(nothing{}, nil)
	}
}

// choose picks the validator for a parcel's next offer: the first, from the preferred one on, that it has not tried.
func (o *outbox) choose(p *parcel, preferred int) int {
	validators := len(o.config.Endpoints)
	if len(p.tried) == validators {
		// A new round does not begin with the validator that has just had it.
		preferred = (p.tried[validators-1] + 1) % validators
		p.tried = nil
	}
	for slices.Contains(p.tried, preferred) {
		preferred = (preferred + 1) % validators
	}
	p.tried = append(p.tried, preferred)
	return preferred
}

// answered takes what a validator said to an offer: nil, a refusal, or an error that wraps ErrUnreachable.
func (o *outbox) answered(p *parcel, err error, now time.Time) {
	p.inFlight = false
	code := refusal.CodeOf(err)
	arrivedEarlier := code == refusal.Replayed && (p.mayHaveArrived || p.turnedAway || p.copied)
	if p.heard++; err != nil && !arrivedEarlier && !saysBusy(code) {
		p.heard = 0
	}
	if err == nil || arrivedEarlier {
		o.received(p, now)
		return
	}
	p.failure = err
	p.failures++
	p.awaitedBy = time.Time{}
	p.mayHaveArrived = p.mayHaveArrived || mayHaveArrived(err)
	p.turnedAway = p.turnedAway || (code != refusal.None && code != refusal.Replayed)
	if blamesRequest(err) && !slices.Contains(p.blamers, p.offeredTo()) {
		p.blamers = append(p.blamers, p.offeredTo())
	}

	switch {
	case saysBusy(code):
		o.busy(p, code, now)
	case blamesRequest(err):
		p.refusals++
		p.due = now.Add(cancelPause(p.failures))
	case p.failures < len(o.config.Endpoints):
		p.due = now
	default:
		p.due = now.Add(jittered(firstPause << min(p.failures/len(o.config.Endpoints)-1, maxDoublings)))
	}
}

func (o *outbox) received(p *parcel, now time.Time) {
	if p.has((*Ticket).places) {
		o.backoffs = 0
		o.narrowing = max(o.narrowing-1, 0)
	}
	for _, t := range p.tickets {
		t.answer(nil)
	}
	o.doubted = append(o.doubted, slices.DeleteFunc(p.blamers, func(v int) bool { return v == p.offeredTo() })...)
	p.blamers = nil
	p.failure = nil
	p.failures = 0
	p.refusals = 0
	p.mayHaveArrived = true
	p.awaitedBy = now.Add(o.config.Patience)
	// A cancel is sent again by the clock, since it must be waiting when a halt ends.
	// Anything else is sent again only if a block goes by without it.
	p.due = p.deadline
	if p.isUrgent() {
		p.due = p.awaitedBy
	}
}

// busy schedules a parcel that a validator had no room for.
func (o *outbox) busy(p *parcel, code refusal.Code, now time.Time) {
	p.postpone()
	// Refusals of envelopes that were on their way together count once.
	if p.has((*Ticket).places) && !now.Before(o.quietUntil) {
		o.quietUntil = now.Add(jittered(firstBackoff << min(o.backoffs, backoffDoublings)))
		o.backoffs++
		o.narrowing = maxWindow - 1
	}
	if code == refusal.UnknownOutcome || code == refusal.PlacementsShed {
		p.refusals = 0 // This validator has taken the cancels, so those that blamed them were wrong.
	}
	if code == refusal.UnknownOutcome { // which a validator says in place of PlacementsShed, if it cannot vouch for the cancel
		for _, t := range p.tickets {
			t.shed = t.shed || t.replaces()
		}
	}
	if code == refusal.PlacementsShed {
		for _, t := range p.tickets {
			if t.cancels() {
				t.answer(nil)
			} else {
				t.shed = true
			}
		}
	}
	switch {
	case code == refusal.PlacementsShed && p.has((*Ticket).replaces):
		p.due = now.Add(o.config.Patience) // by then a block should have cancelled the old order
	case code == refusal.UnknownOutcome && p.isUrgent(): // It waits as if it were received, unless the client moves.
		p.awaitedBy = now.Add(o.config.Patience)
		p.due = p.awaitedBy
	case code != refusal.PlacementsShed && p.isUrgent():
		p.due = now.Add(cancelPause(p.failures))
	default:
		p.due = now.Add(jittered(firstBackoff))
	}
}

func saysBusy(code refusal.Code) bool {
	return code == refusal.Overloaded || code == refusal.PlacementsShed || code == refusal.RateLimited ||
		code == refusal.UnknownOutcome
}

// cancelPause is the wait after that many validators in a row have turned a cancel down.
func cancelPause(failures int) time.Duration {
	if failures < promptTries {
		return 0
	}
	return jittered(firstPause << min(failures-promptTries, maxDoublings+1))
}

// jittered is from half of d to one and a half times d, so that clients that were refused together come back apart.
func jittered(d time.Duration) time.Duration { return d/2 + rand.N(d) }

// mayHaveArrived is false if a call that failed was refused, or never left this machine.
func mayHaveArrived(err error) bool {
	if refusal.CodeOf(err) == refusal.UnknownOutcome {
		return true
	}
	op, ok := errors.AsType[*net.OpError](err)
	return refusal.CodeOf(err) == refusal.None && !(ok && op.Op == "dial")
}
