package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func (r *rehearsal) expectSent(t *testing.T, want ...envelope.Action) {
	t.Helper()
	var sent []envelope.Action
	for _, offer := range r.run(time.Millisecond, receiving) {
		sent = append(sent, offer.Actions...)
	}
	if !slices.Equal(sent, want) {
		t.Errorf("the client sent %+v, want %+v", sent, want)
	}
}

func (r *rehearsal) replace(old *Ticket) *Ticket {
	order := old.Action.Order
	order.Replaces = old.ID
	return r.send(Place(order))[0]
}

func TestARefusedReplacementThatIsThenCancelledRemovesTheOldQuote(t *testing.T) {
	r := newRehearsal()
	a := r.send(Place(distantBid))[0]
	r.commit(a.opening(block.Outcome{Status: block.Resting}))
	b := r.replace(a)
	r.run(time.Second, func(*envelope.Envelope) error { return refusal.Errorf(refusal.InsufficientMargin, "no") })
	r.commit(block.Outcome{ID: b.ID, Status: block.Cancelled})
	r.expectSent(t, Cancel(a.ID))
}

func TestAnOldStopIsCancelledOnlyOnceALaterOneInItsChainIsArmed(t *testing.T) {
	for status, reason := range map[block.Status]refusal.Code{
		block.Armed: refusal.None, block.Cancelled: refusal.Replaced, block.Dropped: refusal.InsufficientMargin,
	} {
		r := newRehearsal()
		stop := distantBid
		stop.Trigger, stop.TriggerPrice = envelope.Stop, 63_000
		a := r.send(Place(stop))[0]
		r.commit(a.opening(block.Outcome{Status: block.Armed}))
		b := r.replace(a)
		c := r.replace(b)
		r.run(2*DefaultStaleAfter, overloaded)
		d := r.replace(c)
		r.commit(block.Outcome{ID: c.ID, Status: block.Cancelled, Reason: refusal.Replaced}, d.opening(block.Outcome{Status: status, Reason: reason}))
		if status != block.Dropped {
			r.expectSent(t, Cancel(a.ID), Cancel(b.ID))
		} else {
			r.expectSent(t)
		}
	}
}

func TestACancelOfAllFromAFastClockStillRemovesEarlierOrders(t *testing.T) {
	r := newRehearsal()
	fast := r.now.Add(7 * time.Second)
	order := r.add(must(r.signer.SignAt(fast, Place(distantBid))), r.now)[0]
	cancel := r.add(must(r.signer.SignAt(fast, CancelAll())), r.now)[0]
	r.expectSent(t, CancelAll(), Cancel(order.ID))
	if !errors.Is(cancel.final.err, ErrNoOutcome) {
		t.Errorf("the cancel's ticket has the error %v", cancel.final.err)
	}
}
