package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrNoOutcome ends a ticket whose fate cannot be proved: a cancel that no
// block took in time or whose ID another action took, a deposit that may yet be credited, or an action whose first
// outcome may be in a block that the Client has not seen the outcomes of. The action may have taken effect.
// Once Wait gives it, an order can no longer fill, and its fills are still to be had. First may give it while the order rests.
var ErrNoOutcome = errors.New("no_outcome")

// Result is what committed blocks say of an action.
//
// A Cancel that succeeded has the order's outcome, Cancelled. One that came
// too late is Refused, with the reason order_closed.
// Package explain puts a Reason into words, with the limit and what would work.
type Result struct {
	Outcome
	// Inferred means that no statement says this. It follows from the block at
	// Height, and from the proof that none before held another outcome: the order
	// has expired, or the book was reset, or the action grew too old to be taken,
	// or another envelope's action took its ID (the reason is then replayed),
	// or the order that it was to cancel or replace has ended without it.
	Inferred bool
	// MayHaveFilledMore means that Filled is only the least that the order traded. It was open and
	// ended with no statement of its total, as in a reset of the book. Filled then adds up the fills that
	// the session showed, and a liar can leave some out. A Complete subscription to Fills has them all.
	MayHaveFilledMore bool
	// MayHaveCancelled is for a replacement that was dropped with order_closed. It means that the old order may
	// have ended by this very replacement, as when a move cannot tell what was left. Otherwise it changed nothing.
	MayHaveCancelled bool
}

// Ticket follows one action to its end. It is safe for concurrent use.
type Ticket struct {
	ID     unit.ID
	Action envelope.Action // as signed
	// IsEdit is true of a replacement that has the option OrKeepOld.
	IsEdit bool

	first, final verdict[Result]
	receipt      verdict[nothing]
	handedOver   verdict[nothing] // given with the receipt, or earlier if a validator is busy

	// A ticket does not hold its envelope, which it may outlive by hours.
	account     unit.Address
	fingerprint unit.Fingerprint
	// mayBeInBracket is so by the order's own link, or if it replaces an order that may be in a bracket.
	mayBeInBracket bool
	// isRevocation is so for a RevokeKey, and for a wallet's approval of the zero address.
	isRevocation bool

	// The tracker's lock guards these.
	taken    bool      // it has had an outcome
	newest   *Outcome  // its newest outcome in the block that is being applied, if that left it open
	filled   unit.Lots // by its newest outcome, and the fills of later blocks
	doubtful bool      // it may have had an outcome that the Client has not seen
	shed     bool      // a validator took its envelope's cancels, or may have, and had no room for it
	parted   bool      // a replacement's cancel may have been carried out alone; the new order can still be placed
	copies   []signing // of a cancel that has been signed again, the newest last
	// owesCancel is set if a replacement has ended before any block read it, and its old order may still be open.
	owesCancel bool
	missed     []*Ticket // the earlier orders that a cancel of many has too low an ID for
	keepsID    bool      // a cancel of many would reach a later order if it were signed again
	serial     uint64    // rises with each ticket, as IDs do not when the clock is put back
}

// A signing is an ID, and the envelope that claims it.
type signing struct {
	id       unit.ID
	envelope unit.Fingerprint
}

// Received waits until a validator has received the action, or the Client has stopped waiting for
// that. The error is then the last refusal, or wraps ErrUnreachable. Neither proves what will happen.
func (t *Ticket) Received(ctx context.Context) error {
	_, err := t.receipt.wait(ctx)
	return err
}

// answer gives the ticket its receipt, or the reason why it has none.
func (t *Ticket) answer(err error) {
	t.receipt.give(nothing{}, err)
	t.handedOver.give(nothing{}, err)
}

func (t *Ticket) places() bool { return t.Action.Kind == envelope.Place }

// mayRest reports whether the action is an order that can stay open after the block that takes it.
func (t *Ticket) mayRest() bool {
	o := &t.Action.Order
	return t.places() && (o.TimeInForce.Rests() || o.Trigger != envelope.NoTrigger)
}

// cancels reports whether the action removes orders now. The dead-man switch does not.
func (t *Ticket) cancels() bool {
	switch t.Action.Kind {
	case envelope.Cancel, envelope.CancelByClientID, envelope.CancelMarket, envelope.CancelAll, envelope.Shrink, envelope.Quote:
		return true
	}
	return false
}

// replaces reports whether the action is a replacement whose cancel may be carried out alone.
func (t *Ticket) replaces() bool {
	return t.places() && t.Action.Order.Replaces != 0 && !t.IsEdit && t.Action.Order.Trigger == envelope.NoTrigger
}

// target is the one order that the action removes, or 0.
func (t *Ticket) target() unit.ID {
	switch {
	case t.Action.Kind == envelope.Cancel:
		return t.Action.Target
	case t.replaces():
		return t.Action.Order.Replaces
	}
	return 0
}

// newestID is the ID under which the action was last signed.
func (t *Ticket) newestID() unit.ID {
	if len(t.copies) == 0 {
		return t.ID
	}
	return t.copies[len(t.copies)-1].id
}

// First waits for the block that takes the action, and gives the action's last outcome in that block.
// For an order that may be Resting, Armed or Waiting; for any other action it is the only one.
func (t *Ticket) First(ctx context.Context) (Result, error) { return t.first.wait(ctx) }

// Wait waits until the action has ended: an order, until it can never fill
// again. The error is about waiting; a dropped order or refused action is a Result.
func (t *Ticket) Wait(ctx context.Context) (Result, error) { return t.final.wait(ctx) }

// Done is closed when Wait would return at once.
func (t *Ticket) Done() <-chan struct{} { return t.final.done() }

// nothing is the result of a verdict that is only an error, or none.
type nothing struct{}

// verdict is a result that is given once, under the tracker's lock, and may be awaited by many.
// Most of a maker's verdicts are never awaited, so the channel is made only for those that are.
type verdict[R any] struct {
	isGiven atomic.Bool
	result  R
	err     error

	mu    sync.Mutex // guards ready, and orders its making with the giving
	ready chan struct{}
}

func (v *verdict[R]) given() bool { return v.isGiven.Load() }

func (v *verdict[R]) give(result R, err error) {
	if v.given() {
		return
	}
	v.result = result
	v.err = err
	v.mu.Lock()
	defer v.mu.Unlock()
	v.isGiven.Store(true)
	if v.ready != nil {
		close(v.ready)
	}
}

// done returns a channel that is closed once the verdict is given.
func (v *verdict[R]) done() <-chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ready == nil {
		v.ready = make(chan struct{})
		if v.given() {
			close(v.ready)
		}
	}
	return v.ready
}

func (v *verdict[R]) wait(ctx context.Context) (result R, err error) {
	select {
	case <-v.done():
	case <-ctx.Done():
		if !v.given() {
			return result, context.Cause(ctx)
		}
	}
	return v.result, v.err
}

// tracker holds the tickets that have not ended: at most the account's open
// orders and what it sent in the last nonce window. Only abandon and missUpTo take the lock themselves.
type tracker struct {
	rules genesis.Rules

	mu      sync.Mutex
	open    map[unit.ID]*Ticket   // under each ID that they have been signed with
	cancels map[unit.ID][]*Ticket // open Cancel tickets, by target
	// unsettled holds the open tickets that any block might end without a word: those with no outcome yet,
	// and the doubtful. The rest are orders that rest, of which a maker has thousands.
	unsettled []*Ticket
	owing     []*Ticket // those that have ended with owesCancel set
	leftovers []unit.ID // orders for the outbox to cancel
	issued    uint64
	// fresh is the least ID that cannot have had an outcome in any block so far.
	fresh     unit.ID
	abandoned error
}

func newTracker(rules genesis.Rules) *tracker {
	return &tracker{rules: rules, open: map[unit.ID]*Ticket{}, cancels: map[unit.ID][]*Ticket{}}
}

// checkIDs refuses envelopes that claim the ID of another envelope's open ticket, whose outcomes could not be told apart.
func (k *tracker) checkIDs(envelopes []*envelope.Envelope) error {
	claimed := map[unit.ID]unit.Fingerprint{}
	for _, e := range envelopes {
		for i := range e.Actions {
			id := e.ID(i)
			holder, isHeld := claimed[id]
			if t := k.open[id]; t != nil {
				holder, isHeld = t.fingerprint, true
			}
			if isHeld && holder != e.Fingerprint {
				return refusal.Errorf(refusal.BadRequest, "another envelope has ID %d, and has not ended; nothing was sent", id)
			}
			claimed[id] = e.Fingerprint
		}
	}
	return nil
}

// missUpTo notes that the outcomes of blocks up to that time will not be seen.
func (k *tracker) missUpTo(time unit.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteUnseen(time)
}

func (k *tracker) noteUnseen(time unit.Time) {
	k.fresh = max(k.fresh, unit.ID(time+k.rules.NonceAhead)+1)
}

// issueInDoubt issues the tickets of an envelope that may have been sent before. Those that
// are new are doubtful if a block that has gone by could have taken the envelope.
func (k *tracker) issueInDoubt(e *envelope.Envelope) {
	known := len(k.unsettled)
	k.issue(e)
	for _, t := range k.unsettled[known:] {
		t.doubtful = e.Nonce < k.fresh
	}
}

// issue gives a ticket for each action of an envelope: the open one if there is one, or else a new one.
func (k *tracker) issue(e *envelope.Envelope) (tickets []*Ticket) {
	for i, action := range e.Actions {
		if t := k.open[e.ID(i)]; t != nil {
			tickets = append(tickets, t)
			continue
		}
		t := &Ticket{ID: e.ID(i), Action: action, IsEdit: e.IsEdit(i), account: e.Account, fingerprint: e.Fingerprint}
		k.issued++
		t.serial = k.issued
		t.mayBeInBracket = k.mayJoinBracket(&action.Order)
		t.isRevocation = (&envelope.Excerpt{Seal: e.Seal, Action: action}).IsRevocation()
		tickets = append(tickets, t)
		k.open[t.ID] = t
		k.unsettled = append(k.unsettled, t)
		if action.Kind == envelope.Cancel {
			k.cancels[action.Target] = append(k.cancels[action.Target], t)
		}
	}
	return tickets
}

// addCopy notes that t's cancel has been signed again. The outcome of any copy is the ticket's.
func (k *tracker) addCopy(t *Ticket, e *envelope.Envelope, id unit.ID) {
	t.copies = append(t.copies, signing{id, e.Fingerprint})
	k.open[id] = t
}

// mayRenumber reports whether a cancel would do no more under a fresh ID. One that names no
// single order reaches all with lower IDs, so it must not be moved past an order that it spared.
func (k *tracker) mayRenumber(cancel *Ticket, fresh unit.ID) bool {
	if kind := cancel.Action.Kind; kind == envelope.Cancel || kind == envelope.Shrink {
		return true
	}
	for _, t := range k.open {
		isLater := t.ID > cancel.ID || t.serial > cancel.serial
		if t.places() && isLater && t.ID < fresh && reaches(&cancel.Action, &t.Action.Order) {
			return false
		}
	}
	return true
}

// cancelsUnseenOrder reports whether t cancels an order of this client's that no block so far has taken.
func (k *tracker) cancelsUnseenOrder(t *Ticket) bool {
	order := k.open[t.Action.Target]
	return t.Action.Kind == envelope.Cancel && order != nil && order.places() && !order.taken && !order.doubtful
}

// leavesStaleQuote reports whether t is a replacement whose old order should go, though the new one is given up.
// A guard must stay, and any order that the client did not send may be one.
// If the new order is reduce-only, the old one is taken for a guard too.
func (k *tracker) leavesStaleQuote(t *Ticket) bool {
	if !t.replaces() || t.parted || t.Action.Order.ReduceOnly {
		return false
	}
	old := k.open[t.Action.Order.Replaces]
	return old != nil && old.places() && !old.mayBeGuard()
}

// mayBeGuard reports whether the order has a trigger, is reduce-only or may be in a bracket.
func (t *Ticket) mayBeGuard() bool {
	o := &t.Action.Order
	return o.Trigger != envelope.NoTrigger || o.ReduceOnly || t.mayBeInBracket
}

// mayJoinBracket reports whether an order has a link, or may inherit one from the order that it replaces.
func (k *tracker) mayJoinBracket(o *envelope.Order) bool {
	if o.Link != envelope.Unlinked {
		return true
	}
	old := k.open[o.Replaces]
	if old == nil {
		return o.Replaces != 0 // The client cannot tell what it replaces.
	}
	if !old.mayBeInBracket {
		return false
	}
	return old.Action.Order.Market == o.Market && old.Action.Order.Side == o.Side
}

func reaches(cancel *envelope.Action, order *envelope.Order) bool {
	switch cancel.Kind {
	case envelope.CancelByClientID:
		return cancel.Order.ClientID == order.ClientID
	case envelope.CancelMarket, envelope.Quote:
		return cancel.Order.Market == order.Market
	}
	return true
}

// heightsPerReview is how often the tickets of resting orders are held against a header.
const heightsPerReview = 64

// apply settles what one block settles.
func (k *tracker) apply(b *Outcomes) {
	traded := k.totalsAfter(b.fills)
	ended := map[unit.ID]refusal.Code{} // the reason of each action that ended in this block
	for _, o := range b.Outcomes {
		if o.Status.Ends() {
			ended[o.ID] = o.Reason
		}
	}
	for _, t := range k.unsettled {
		t.parted = t.parted || (t.replaces() && ended[t.target()] == refusal.Replaced)
	}
	for _, o := range b.Outcomes {
		k.fresh = max(k.fresh, o.ID+1)
		if t := k.open[o.ID]; t != nil {
			k.checkMissed(t, ended, b.Header.Time)
		}
		k.record(o)
	}
	k.giveFirstOutcomes(b.Outcomes)
	for t, total := range traded {
		if t.taken {
			t.filled = max(t.filled, total)
		}
	}
	if b.Lost {
		k.noteUnseen(b.Time)
	}
	// An order that rests ends with an outcome, unless that is lost or the book is reset. It is
	// still looked at now and then, so that no ticket can wait for ever.
	if b.Lost || b.Header.Reset || b.Height%heightsPerReview == 0 {
		k.unsettled = k.unsettled[:0]
		for id, t := range k.open {
			if id == t.ID { // and not that of a copy
				k.unsettled = append(k.unsettled, t)
			}
		}
	}
	for _, t := range k.unsettled {
		if t.final.given() {
			continue
		}
		t.doubtful = t.doubtful || b.Lost
		_, targetEnded := ended[t.target()]
		if outcome, over := k.infer(t, &b.Block); over {
			if outcome.Status == block.Expired {
				k.noteUnread(t)
			}
			k.conclude(t, b.Height, outcome)
			if t.places() && !t.doubtful && outcome.Reason == refusal.NonceTooOld { // It never rested, and never will.
				for _, cancel := range slices.Clone(k.cancels[t.ID]) {
					k.conclude(cancel, b.Height, cancel.overtaken())
				}
			}
		} else if targetEnded && !t.taken && !t.parted {
			k.conclude(t, b.Height, t.overtaken())
		} else if !t.first.given() && k.isTooOld(t, &b.Block) { // it may rest unseen, so it stays open, but no first outcome can come
			t.answer(t.unseen())
			t.first.give(Result{}, t.unseen())
		}
	}
	k.unsettled = slices.DeleteFunc(k.unsettled, func(t *Ticket) bool {
		return t.final.given() || (t.taken && !t.doubtful)
	})
	for _, t := range k.owing {
		isNew := !t.owesCancel
		_, oldHasEnded := ended[t.Action.Order.Replaces]
		t.owesCancel = !oldHasEnded && !b.Header.Reset && !k.isTooOld(t, &b.Block)
		if isNew && t.owesCancel && t.final.result.Status == block.Cancelled && k.leavesStaleQuote(t) {
			k.leftovers = append(k.leftovers, t.Action.Order.Replaces)
		}
	}
	k.owing = slices.DeleteFunc(k.owing, func(t *Ticket) bool { return !t.owesCancel })
}

// noteUnread takes an order that was cancelled or expired on its way. If it is a replacement, its cancel has yet to run.
func (k *tracker) noteUnread(t *Ticket) {
	if t.Action.Order.Replaces != 0 && !t.IsEdit && !t.taken && !t.parted {
		k.owing = append(k.owing, t)
	}
}

// giveFirstOutcomes answers the orders that a block has taken and left open. It follows the recording
// of all the block's outcomes, because one block can arm a stop, fire it and drop it.
func (k *tracker) giveFirstOutcomes(outcomes []Outcome) {
	for _, o := range outcomes {
		if t := k.open[o.ID]; t != nil && t.newest != nil {
			t.first.give(Result{Outcome: *t.newest}, nil)
			t.newest = nil
		}
	}
}

// totalsAfter is what each open order among a block's fills has traded, once those fills are counted.
// A resting order that fills in part has no outcome, so only its fills tell.
func (k *tracker) totalsAfter(fills []Fill) map[*Ticket]unit.Lots {
	totals := map[*Ticket]unit.Lots{}
	for _, fill := range fills {
		for _, party := range []block.Party{fill.Maker, fill.Taker} {
			t := k.open[party.Order]
			if t != nil && t.places() && party.Account == t.account {
				totals[t] = max(totals[t], t.filled) + fill.Size
			}
		}
	}
	return totals
}

// overtaken is the outcome of a cancel or replacement whose order has ended without it.
func (t *Ticket) overtaken() block.Outcome {
	outcome := t.failure()
	outcome.Reason = refusal.OrderClosed
	return outcome
}

func (k *tracker) record(o Outcome) {
	if t := k.open[o.ID]; t != nil {
		k.recordUnderID(t, o)
	}
	if o.Status == block.Cancelled {
		for _, t := range slices.Clone(k.cancels[o.ID]) {
			k.fresh = max(k.fresh, t.newestID()+1) // a cancel that succeeds has no outcome under its own ID
			k.finish(t, Result{Outcome: o}, nil)
		}
	}
}

// recordUnderID takes an outcome that has t's ID. Another of the account's keys
// may have used that ID, so the outcome is t's only if it says so.
func (k *tracker) recordUnderID(t *Ticket, o Outcome) {
	isOrder := t.Action.Kind == envelope.Place
	overtaken := o.Status == block.Cancelled && o.Filled == 0 // true of whichever order has the ID
	switch {
	case o.ID == t.ID && o.Envelope == t.fingerprint:
	case slices.Contains(t.copies, signing{o.ID, o.Envelope}):
	case o.Envelope.IsZero() && isOrder && (t.taken || overtaken):
		k.noteUnread(t)
	case t.taken, t.isRevocation:
		return // a revocation runs even under a used ID, and then has an outcome of its own
	case o.Envelope.IsZero() && isOrder:
		t.doubtful = true // the first outcome, which says whose order this is, was missed
		if o.Status.Ends() {
			k.conclude(t, o.Height, o.Outcome)
		}
		return
	case t.Action.Kind == envelope.Cancel:
		return // it still cancels, and the order's outcome will say so
	case t.Action.Kind.IsCancel():
		err := fmt.Errorf("%w: another action took the ID of cancel %d; send another", ErrNoOutcome, t.ID)
		k.finish(t, Result{}, err)
		return
	default:
		lost := t.failure()
		lost.Reason = refusal.Replayed
		k.conclude(t, o.Height, lost)
		return
	}
	cameTooLate := t.Action.Kind == envelope.Cancel && o.Reason == refusal.OrderClosed
	if cameTooLate && t.doubtful && len(t.copies) > 0 { // another of its copies may be what closed the order
		k.finish(t, Result{}, t.unseen())
	}
	if t.Action.Kind == envelope.Deposit && mayYetBeCredited(o.Outcome) {
		doubt := t.depositInDoubt(fmt.Sprintf("block %d refused action %d (%v)", o.Height, t.ID, o.Reason))
		k.finish(t, Result{}, &RefusedDeposit{o.Reason, doubt})
	}
	if o.Reason == refusal.OrderUnseen && k.leavesStaleQuote(t) {
		k.cancelOldOrders(t) // If that order is a lost replacement, it then owes its own cancel, and so on back.
	}
	t.taken = true
	t.filled = o.Filled
	t.answer(nil)
	if o.Status.IsOpen() {
		t.newest = new(o)
	} else {
		k.finish(t, Result{Outcome: o}, nil)
	}
	// An order that may have ended unseen has ended, if a cancel of it comes too late.
	if order := k.open[t.Action.Target]; cameTooLate && order != nil && order.doubtful && order.places() {
		k.finish(order, Result{}, order.unseen())
	}
}

// failure is the outcome of an action that will do no more, but for its reason.
func (t *Ticket) failure() block.Outcome {
	if t.Action.Kind == envelope.Place {
		return block.Outcome{ID: t.ID, Filled: t.filled, ClientID: t.Action.Order.ClientID, Status: block.Dropped}
	}
	return block.Outcome{ID: t.ID, Status: block.Refused}
}

// infer reports whether b's header alone shows that t will have no more outcomes.
func (k *tracker) infer(t *Ticket, b *Block) (outcome block.Outcome, over bool) {
	isOrder, taken := t.Action.Kind == envelope.Place, t.taken
	outcome = t.failure()
	switch {
	case b.Header.Reset && t.ID.Time() <= b.Header.Time+k.rules.NonceAhead:
		outcome.Reason = refusal.BookReset
	case isOrder && envelope.Expired(t.Action.Order.Expiry, b.Height, b.Header.Time) && !(taken && b.Empty): // the next block with a cut will say it
		outcome.Status = block.Expired
	case !taken && k.isTooOld(t, b) && !(t.doubtful && t.mayRest()):
		outcome.Reason = refusal.NonceTooOld
		if t.shed && t.parted {
			outcome.Reason = refusal.PlacementsShed
		}
	default:
		return outcome, false
	}
	return outcome, true
}

// isTooOld reports whether no block after b can take t's action.
func (k *tracker) isTooOld(t *Ticket, b *Block) bool {
	return b.Header.Time > t.newestID().Time()+k.rules.NonceBehind
}

// mayHaveActedInSilence reports whether t is a cancel of many orders. Such a cancel still acts, and has no outcome,
// when it is too old, or when its account has gone past its rate under a higher ID.
func (t *Ticket) mayHaveActedInSilence() bool {
	return t.cancels() && t.Action.Kind != envelope.Cancel
}

// unseen is the error of a doubtful ticket.
func (t *Ticket) unseen() error {
	return fmt.Errorf("%w: action %d may have had an outcome in a block whose outcomes the client could not see", ErrNoOutcome, t.ID)
}

// mayYetBeCredited reports whether a block has refused a deposit for a reason that can pass.
func mayYetBeCredited(o block.Outcome) bool {
	return o.Status == block.Refused && o.Reason != refusal.Replayed && o.Reason != refusal.BadDeposit
}

// depositInDoubt is the error of a deposit that has not been credited.
// Its attestations never expire, and whoever has seen them can send them.
func (t *Ticket) depositInDoubt(why string) error {
	const text = "%w: %s, but anyone who saw it can have deposit %d credited; send it again under that number, and no other"
	return fmt.Errorf(text, ErrNoOutcome, why, t.Action.Account.Number)
}

func (k *tracker) conclude(t *Ticket, height unit.Height, outcome block.Outcome) {
	switch {
	case t.doubtful:
		k.finish(t, Result{}, t.unseen())
	case t.Action.Kind.IsCancel() && outcome.Reason == refusal.NonceTooOld: // a cancel is never too old to act
		k.finish(t, Result{}, fmt.Errorf("%w: no block took cancel %d in time; send another", ErrNoOutcome, t.ID))
	case t.mayHaveActedInSilence():
		k.finish(t, Result{}, fmt.Errorf("%w: cancel %d may have acted without an outcome", ErrNoOutcome, t.ID))
	case t.Action.Kind == envelope.Deposit:
		k.finish(t, Result{}, t.depositInDoubt(fmt.Sprint("no block took action ", t.ID)))
	default:
		inferred := Outcome{Cursor{Height: height}, t.account, outcome}
		k.finish(t, Result{Outcome: inferred, Inferred: true, MayHaveFilledMore: t.taken}, nil)
	}
}

func (k *tracker) finish(t *Ticket, result Result, err error) {
	if errors.Is(err, ErrNoOutcome) {
		k.cancelOneByOne(t)
	}
	result.MayHaveCancelled = t.replaces() && result.Reason == refusal.OrderClosed && (t.parted || t.doubtful)
	t.answer(err)
	t.first.give(result, err)
	t.final.give(result, err)
	delete(k.open, t.ID)
	for _, signed := range t.copies {
		delete(k.open, signed.id)
	}
	if target := t.Action.Target; t.Action.Kind == envelope.Cancel {
		if k.cancels[target] = slices.DeleteFunc(k.cancels[target], func(u *Ticket) bool { return u == t }); len(k.cancels[target]) == 0 {
			delete(k.cancels, target)
		}
	}
}

// abandon ends every ticket, present and future, with err.
func (k *tracker) abandon(err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.abandoned = err
	for _, t := range k.open {
		k.finish(t, Result{}, err)
	}
}
