package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrNoOutcome ends a ticket whose fate cannot be proved: a cancel that no
// block took in time or whose ID another action took, or an action whose first
// outcome may be in a Lost block. An order that ends so can no longer fill, and
// its fills are still to be had.
var ErrNoOutcome = errors.New("no_outcome")

// Result is what committed blocks say of an action.
//
// A Cancel that succeeded has the order's outcome, Cancelled. One that came
// too late is Refused, with the reason order_closed.
type Result struct {
	Outcome
	// Inferred means that no statement says this. It follows from the block at
	// Height, and from the proof that none before held another outcome: the order
	// has expired, or the book was reset, or the action grew too old to be taken,
	// or another envelope's action took its ID (the reason is then replayed).
	// If the order had rested, Filled may be short of what its fills add up to.
	Inferred bool
}

// Ticket follows one action to its end. It is safe for concurrent use.
type Ticket struct {
	ID     unit.ID
	Action envelope.Action // as signed

	first, final verdict

	// The tracker's lock guards these.
	envelope *envelope.Envelope
	filled   unit.Lots
	doubtful bool // its outcome may have been in a Lost block
}

// First waits for the action's first outcome. For an order that may be Resting,
// Armed or Waiting; for any other action it is the only one.
func (t *Ticket) First(ctx context.Context) (Result, error) { return t.first.wait(ctx) }

// Wait waits until the action has ended: an order, until it can never fill
// again. The error is about waiting; a dropped order or refused action is a Result.
func (t *Ticket) Wait(ctx context.Context) (Result, error) { return t.final.wait(ctx) }

// Done is closed when Wait would return at once.
func (t *Ticket) Done() <-chan struct{} { return t.final.ready }

// verdict is a result that is given once, and may be awaited by many.
type verdict struct {
	ready  chan struct{}
	result Result
	err    error
}

func (v *verdict) given() bool {
	select {
	case <-v.ready:
		return true
	default:
		return false
	}
}

func (v *verdict) give(result Result, err error) {
	if !v.given() {
		v.result, v.err = result, err
		close(v.ready)
	}
}

func (v *verdict) wait(ctx context.Context) (Result, error) {
	select {
	case <-v.ready:
	case <-ctx.Done():
		if !v.given() {
			return Result{}, context.Cause(ctx)
		}
	}
	return v.result, v.err
}

// parcel is an envelope that a validator says it has received.
type parcel struct {
	envelope *envelope.Envelope
	via      int       // index of the validator's Conn
	due      unit.Time // a block cut after this should have taken it
}

// tracker holds the tickets that have not ended: at most the account's open
// orders and what it sent in the last nonce window.
type tracker struct {
	rules genesis.Rules

	mu        sync.Mutex
	open      map[unit.ID]*Ticket
	cancels   map[unit.ID][]*Ticket // open Cancel tickets, by target
	unheard   map[*envelope.Envelope]parcel
	abandoned error
}

func newTracker(rules genesis.Rules) *tracker {
	return &tracker{rules: rules, open: map[unit.ID]*Ticket{}, cancels: map[unit.ID][]*Ticket{}, unheard: map[*envelope.Envelope]parcel{}}
}

func (k *tracker) issue(envelopes []*envelope.Envelope) (tickets []*Ticket, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.abandoned != nil {
		return nil, k.abandoned
	}
	for _, e := range envelopes {
		for i, action := range e.Actions {
			t := &Ticket{ID: e.ID(i), Action: action, envelope: e}
			t.first.ready, t.final.ready = make(chan struct{}), make(chan struct{})
			tickets, k.open[t.ID] = append(tickets, t), t
			if action.Kind == envelope.Cancel {
				k.cancels[action.Target] = append(k.cancels[action.Target], t)
			}
		}
	}
	return tickets, nil
}

func (k *tracker) received(e *envelope.Envelope, via int, due time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unheard[e] = parcel{e, via, unit.TimeOf(due)}
}

// apply settles what one block settles, and returns envelopes that are overdue.
func (k *tracker) apply(b *Outcomes) []parcel {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, o := range b.Outcomes {
		k.record(o)
	}
	waiting := map[*envelope.Envelope]bool{}
	for _, t := range k.open {
		t.doubtful = t.doubtful || b.Lost
		if outcome, over := k.infer(t, &b.Block); over {
			k.conclude(t, b.Height, outcome)
		} else if !t.first.given() {
			waiting[t.envelope] = true
		}
	}
	maps.DeleteFunc(k.unheard, func(e *envelope.Envelope, _ parcel) bool { return !waiting[e] })

	var overdue []parcel
	for _, p := range k.unheard {
		if b.Header.Time > p.due {
			overdue = append(overdue, p)
		}
	}
	slices.SortFunc(overdue, func(a, b parcel) int { return cmp.Compare(a.envelope.Nonce, b.envelope.Nonce) })
	return overdue[:min(len(overdue), maxEnvelopes)]
}

func (k *tracker) record(o Outcome) {
	if t := k.open[o.ID]; t != nil {
		k.recordUnderID(t, o)
	}
	if o.Status == block.Cancelled {
		for _, t := range slices.Clone(k.cancels[o.ID]) {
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
	case o.Envelope == t.envelope.Fingerprint:
	case o.Envelope.IsZero() && isOrder && (t.first.given() || overtaken):
	case t.first.given(), t.Action.Kind == envelope.RevokeKey:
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
	t.filled = o.Filled
	t.first.give(Result{Outcome: o}, nil)
	if !o.Status.IsOpen() {
		k.finish(t, Result{Outcome: o}, nil)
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
	isOrder, taken := t.Action.Kind == envelope.Place, t.first.given()
	outcome = t.failure()
	switch {
	case b.Header.Reset && t.ID.Time() <= b.Header.Time+k.rules.NonceAhead:
		outcome.Reason = refusal.BookReset
	case isOrder && envelope.Expired(t.Action.Order.Expiry, b.Height, b.Header.Time) && !(taken && b.Empty): // the next block with a cut will say it
		outcome.Status = block.Expired
	case !taken && b.Header.Time > t.ID.Time()+k.rules.NonceBehind:
		outcome.Reason = refusal.NonceTooOld
	default:
		return outcome, false
	}
	return outcome, true
}

func (k *tracker) conclude(t *Ticket, height unit.Height, outcome block.Outcome) {
	switch {
	case t.doubtful:
		k.finish(t, Result{}, fmt.Errorf("%w: action %d may have had its outcome in a block whose outcomes no validator kept", ErrNoOutcome, t.ID))
	case t.Action.Kind.IsCancel() && outcome.Reason == refusal.NonceTooOld: // a cancel is never too old to act
		k.finish(t, Result{}, fmt.Errorf("%w: no block took cancel %d in time; send another", ErrNoOutcome, t.ID))
	default:
		k.finish(t, Result{Outcome{Cursor{Height: height}, t.envelope.Account, outcome}, true}, nil)
	}
}

func (k *tracker) finish(t *Ticket, result Result, err error) {
	t.first.give(result, err)
	t.final.give(result, err)
	delete(k.open, t.ID)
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
