package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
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

func TestABrokenChainLosesItsOldQuoteAndKeepsItsOldStop(t *testing.T) {
	stop := distantBid
	stop.Trigger, stop.TriggerPrice = envelope.Stop, 63_000
	for _, order := range []envelope.Order{distantBid, stop} {
		r := newRehearsal()
		a := r.send(Place(order))[0]
		r.commit(a.opening(block.Outcome{Status: block.Resting}))
		b := r.replace(a)
		r.run(time.Second, func(*envelope.Envelope) error { return refusal.Errorf(refusal.InsufficientMargin, "no") })
		c := r.replace(b)
		r.commit(c.opening(block.Outcome{Status: block.Dropped, Reason: refusal.OrderUnseen}))
		if order == stop {
			r.expectSent(t)
			continue
		}
		r.expectSent(t, Cancel(b.ID))
		r.commit(block.Outcome{ID: b.ID, Status: block.Cancelled})
		r.expectSent(t, Cancel(a.ID))
	}
}

func TestAReplacementTakesTheUnreadLinksBeforeItToAnotherValidator(t *testing.T) {
	for validator := range 2 {
		r := newRehearsal()
		a := r.send(Place(distantBid))[0]
		b := r.replace(a)
		r.run(time.Millisecond, receiving)
		c := r.replace(b)
		due, _ := r.take(r.now)
		var got []unit.ID
		for _, p := range r.withEarlierLinks(due, r.choose(due[0], validator), r.now) {
			got = append(got, p.envelope.Nonce)
		}
		if want := [][]unit.ID{{c.ID}, {a.ID, b.ID, c.ID}}[validator]; !slices.Equal(got, want) {
			t.Errorf("validator %d is offered %v, want %v", validator, got, want)
		}
	}
}

func TestACancelOfAllFromAFastClockStillRemovesEarlierOrders(t *testing.T) {
	r := newRehearsal()
	fast := r.now.Add(7 * time.Second)
	order := r.add(must(r.signer.SignAt(fast, Place(distantBid))), r.now)[0]
	cancel := r.add(must(r.signer.SignAt(fast, CancelAll())), r.now)[0]
	r.expectSent(t, CancelAll(), Cancel(order.ID))
	r.commit(block.Outcome{ID: cancel.newestID(), Envelope: cancel.copies[0].envelope, Status: block.Done})
	if !errors.Is(cancel.final.err, ErrNoOutcome) {
		t.Errorf("the cancel's ticket has the error %v", cancel.final.err)
	}
}

func TestACancelOfManyAfterTheClockIsPutBackRemovesEarlierOrders(t *testing.T) {
	quote := distantBid
	quote.TimeInForce = envelope.PostOnly
	for _, action := range []envelope.Action{CancelAll(), Quote(0)[0]} {
		r := newRehearsal()
		c := &Client{outbox: r.outbox, tickets: r.tickets}
		orders := r.add(must(r.signer.SignAt(r.now.Add(8*time.Second), Place(quote), Place(distantBid))), r.now)
		r.commit(orders[0].opening(block.Outcome{Status: block.Resting}), orders[1].opening(block.Outcome{Status: block.Resting}))
		cancel := must(c.post([]*envelope.Envelope{must(r.signer.SignAt(r.now, action))}, signedNow, time.Now()))[0]
		r.now = r.parcels[1].due
		if action.Kind == envelope.Quote {
			orders = orders[:1]
		}
		want, outcomes := []envelope.Action{action}, []block.Outcome{cancel.opening(block.Outcome{Status: block.Done})}
		for _, order := range orders {
			want = append(want, Cancel(order.ID))
			outcomes = append(outcomes, block.Outcome{ID: order.ID, Status: block.Cancelled})
		}
		r.expectSent(t, want...)
		r.commit(outcomes...)
		expect(t, cancel.Wait, ending{height: 2, status: block.Done})
	}
}

func TestAnOrderFromAClockFarAheadFailsNoCancelAndIsCancelledInTime(t *testing.T) {
	r := newRehearsal()
	odd := r.add(must(r.signer.SignAt(r.now.Add(time.Hour), Place(distantBid))), r.now)[0]
	for range 3 {
		cancel := r.send(CancelAll())
		r.reachPostdated(cancel, r.now)
		r.expectSent(t, CancelAll())
		r.commit(cancel[0].opening(block.Outcome{Status: block.Done}))
		expect(t, cancel[0].Wait, ending{height: 2, status: block.Done})
	}
	if offers := r.run(time.Hour-11*time.Second, receiving); len(offers) > 0 {
		t.Fatalf("%d offers were made while validators would refuse the order's cancel", len(offers))
	}
	if offers := r.run(2*time.Second, receiving); len(offers) != 1 || offers[0].Actions[0] != Cancel(odd.ID) {
		t.Errorf("before a block can take the order, the client sent %+v", offers)
	}
}

func TestAClockThatFallsFarBehindStillCancelsAnOrderAtOnce(t *testing.T) {
	r := newRehearsal()
	order := r.send(Place(distantBid))[0]
	chainTime := r.now
	r.noteBlock(unit.TimeOf(chainTime), r.now)
	r.now = r.now.Add(-20 * time.Second)
	cancel := r.send(CancelAll())
	r.reachPostdated(cancel, r.now)
	r.expectSent(t, CancelAll(), Cancel(order.ID))
	r.now = chainTime
	r.commit(cancel[0].opening(block.Outcome{Status: block.Done}))
	if !errors.Is(cancel[0].final.err, ErrNoOutcome) {
		t.Errorf("the cancel's ticket has the error %v", cancel[0].final.err)
	}
}

func TestAnEditThatIsLostOrWithdrawnLeavesItsOldOrder(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		r := newRehearsal()
		old := r.send(Place(distantBid))[0]
		r.commit(old.opening(block.Outcome{Status: block.Resting}))
		edit := r.send(Edit(old.ID, distantBid, 0)...)[1]
		if isWithdrawn {
			r.commit(block.Outcome{ID: edit.ID, Status: block.Cancelled})
		}
		if slices.ContainsFunc(r.run(time.Minute, receiving), func(o offered) bool { return o.HasCancel() }) {
			t.Errorf("the client cancelled the old order; the edit was withdrawn: %v", isWithdrawn)
		}
	}
}

func inDoubt(*envelope.Envelope) error { return refusal.Errorf(refusal.UnknownOutcome, "halted") }

// Bug 3024. The maker quotes again at once, so its cancel of many cannot be signed again. Then every validator loses it.
func TestTheOrdersOfACancelOfManyThatAHaltOutlastsAreCancelledByID(t *testing.T) {
	quote := distantBid
	quote.TimeInForce = envelope.PostOnly
	for _, cancel := range []envelope.Action{CancelAll(), Quote(0)[0]} {
		for _, halt := range []time.Duration{20 * time.Second, 3 * time.Minute} {
			r := newRehearsal()
			old := r.send(Place(quote))[0]
			r.commit(old.opening(block.Outcome{Status: block.Resting}))
			wide := r.send(cancel, Place(quote))[0]
			var last offered
			for _, offer := range r.run(halt, inDoubt) {
				for _, action := range offer.Actions {
					if action.Kind == cancel.Kind {
						require.Equal(t, wide.ID, offer.Nonce, "it would reach the later order")
					} else if action.Kind == envelope.Cancel {
						require.Equal(t, old.ID, action.Target)
						last = offer
					}
				}
			}
			require.NotNil(t, last.Envelope, "no cancel named the old order")
			require.Less(t, halt-last.at, 2*DefaultPatience)
			require.Less(t, r.now.Sub(last.Nonce.Time().Clock()), r.config.Genesis.Rules.NonceBehind.Duration())
		}
	}
}

func TestTwoLiarsCannotStopACancelFromBeingSignedAgainInAHalt(t *testing.T) {
	r := newRehearsal()
	r.send(Cancel(7))
	asked := 0
	offers := r.run(3*time.Minute, func(e *envelope.Envelope) error {
		if asked++; asked%4 < 2 {
			return refusal.Errorf(refusal.UnknownAccount, "a lie")
		}
		return inDoubt(e)
	})
	require.Less(t, r.now.Sub(offers[len(offers)-1].Nonce.Time().Clock()), r.config.Genesis.Rules.NonceBehind.Duration())
}

func TestACancelOfAShedOrderDoesNotKeepAnOverloadUp(t *testing.T) {
	cancels := func(offers []offered) int {
		return len(slices.DeleteFunc(offers, func(o offered) bool { return !o.OnlyCancels() }))
	}
	for _, rests := range []bool{false, true} {
		r := newRehearsal()
		order := r.send(Place(distantBid))[0]
		cancel := r.send(Cancel(order.ID))[0]
		require.LessOrEqual(t, cancels(r.runWithBlocks(25, overloaded)), 6)
		if rests {
			r.commit(order.opening(block.Outcome{Status: block.Resting}))
			require.Positive(t, cancels(r.run(time.Millisecond, overloaded)))
			continue
		}
		r.run(10*time.Second, overloaded)
		r.commit()
		require.True(t, cancel.final.given())
		require.Equal(t, refusal.OrderClosed, cancel.final.result.Reason)
		require.Empty(t, r.run(time.Minute, overloaded))
	}
}

// runWithBlocks is run, with a block at the start of each second.
func (r *rehearsal) runWithBlocks(seconds int, answer func(*envelope.Envelope) error) (offers []offered) {
	for range seconds {
		r.noteBlock(unit.TimeOf(r.now), r.now)
		offers = append(offers, r.run(time.Second, answer)...)
	}
	return offers
}

// Bug 4262. The order may lie at a validator that is cut off.
func TestACancelOfAnUnseenOrderKeepsItsPaceIfNobodyMayHaveIt(t *testing.T) {
	for name, trouble := range map[string]func(*rehearsal){
		"no validator is reached": func(r *rehearsal) {
			r.runWithBlocks(16, func(*envelope.Envelope) error { return ErrUnreachable })
		},
		"those that had it halt": func(r *rehearsal) {
			r.runWithBlocks(13, inDoubt)
			r.run(6*time.Second, inDoubt)
		},
	} {
		r := newRehearsal()
		r.send(Cancel(r.send(Place(distantBid))[0].ID))
		trouble(r)
		require.NotEmpty(t, r.runWithBlocks(3, receiving), name)
	}
}
