package admission

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A partition halts the chain. A maker's order is in a lane on the far side, and its cancel comes here, and is "received".
// When the partition heals, another lane is heard first. Then the order is heard, and the first block takes it.
func TestACancelThatWaitedOutAHaltIsCarriedWhenTheFirstBlockTakesItsOrder(t *testing.T) {
	for name, halt := range map[string]unit.Time{"a short halt": 6 * unit.Second, "a long halt": 10 * unit.Second} { // the first is the control
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			order := r.envelope(1, place)
			r.HeardQuorum(r.now, r.now)
			r.halt()
			r.wait(2 * unit.Second)
			e := r.envelope(1, cancel(order.Nonce))
			if err := r.offer(e); err != nil {
				t.Fatal(err)
			}
			r.wait(halt - 2*unit.Second)

			r.HeardQuorum(r.now, r.now)
			r.hear(r.envelope(2, place))
			r.wait(tick)
			r.hear(order)
			r.wait(3 * tick)
			r.rest(1, order.Nonce)
			r.halted, r.terms.CancelOnly = false, true
			r.wait(2 * unit.Second)
			r.terms.CancelOnly = false
			r.wait(10 * unit.Second)
			if !r.hasCarried(e) {
				t.Error("the order rests, and the cancel that this validator received was never carried")
			}
		})
	}
}

// Looks for old cancels are 800 ms apart, so an order can come after the last of them.
func TestAnEarlyCancelIsCarriedHoweverLateInItsWaitItsOrderComes(t *testing.T) {
	for wait := earlyTime - fullLookInterval - tick; wait < earlyTime; wait += tick {
		r := newRig(t)
		order := r.envelope(1, place)
		r.fill()
		e := r.envelope(1, cancel(order.Nonce))
		if err := r.offer(e); err != nil {
			t.Fatal(err)
		}
		for end := r.now + wait; r.now < end; r.wait(tick) {
			r.hear(r.envelope(2, place))
		}
		r.hear(order)
		r.wait(2 * unit.Second)
		if !r.hasCarried(e) {
			t.Errorf("its order came after %v, and the cancel was never carried", wait.Duration())
		}
	}
}

// One validator has crashed and another is cut off, so the chain halts. A maker's order is in the lane of the second,
// and its cancel comes here. The first validator is back, and trading goes on, well before the partition heals.
func TestACancelOutlastsAPartitionThatOutlastsTheHalt(t *testing.T) {
	for name, cutOffFor := range map[string]unit.Time{"control": 3 * unit.Second, "for as long as the order is valid": 20 * unit.Second} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			order := r.envelope(1, place)
			r.HeardQuorum(r.now, r.now)
			r.halt()
			r.wait(2 * unit.Second)
			e := r.envelope(1, cancel(order.Nonce))
			if err := r.offer(e); err != nil {
				t.Fatal(err)
			}
			r.wait(5 * unit.Second)

			r.halted = false
			r.healthyFor(cutOffFor, 0)
			r.hear(order)
			r.rest(1, order.Nonce)
			r.wait(2 * unit.Second)
			if !r.hasCarried(e) {
				t.Error("the order rests, and the cancel that this validator received was never carried")
			}
		})
	}
}

func cancelMarket(market unit.Market) envelope.Action {
	return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: market}}
}

// haltWithRoom halts the chain for long enough to close the lane, which has so much of its credit left.
func (r *rig) haltWithRoom(room unit.Work) {
	r.halt()
	r.terms.Room = room
	r.wait(2 * haltGap)
}

// renewOften has an account renew its dead-man switch many times.
func (r *rig) renewOften(from int) {
	for range 24 {
		r.wait(2 * tick)
		_ = r.offer(r.envelope(from, envelope.Action{Kind: envelope.CancelAfter}))
	}
}

// lapsing makes a cancel that has no effect unless a block takes it within a second.
func (r *rig) lapsing(from int, action envelope.Action) *envelope.Envelope {
	e := r.envelope(from, action)
	e.Request = new(envelope.Request)
	e.Request.ExpiresAfter = uint64((r.now + unit.Second) / unit.Millisecond)
	return e
}

// Order 7 is in market 0. The lane has no room but for urgent envelopes.
func TestACancelIsUrgentAfterOthersThatMayLeaveItsOrderOpen(t *testing.T) {
	replacement := envelope.Action{Kind: envelope.Place, Order: envelope.Order{Replaces: 7}}
	for _, c := range []struct {
		after  string
		before func(*rig)
		last   envelope.Action
	}{
		{"renewals of the dead-man switch", func(r *rig) { r.renewOften(1) }, cancelAll},
		{"cancels of other markets", func(r *rig) {
			for market := range unit.Market(39) {
				_ = r.offer(r.envelope(1, cancelMarket(1+market)))
			}
		}, cancelMarket(0)},
		{"a replacement", func(r *rig) { _ = r.offer(r.envelope(1, replacement)) }, cancel(7)},
		{"a cancel that can lapse", func(r *rig) { _ = r.offer(r.lapsing(1, cancel(7))) }, cancel(7)},
	} {
		for trouble, begin := range map[string]func(*rig){"a halt": func(r *rig) { r.haltWithRoom(0) }, "an overload": (*rig).fill} {
			r := newRig(t)
			r.rest(1, 7)
			begin(r)
			c.before(r)
			r.fill()
			e := r.envelope(1, c.last)
			if err := r.offer(e); err != nil || !r.hasCarried(e) {
				t.Errorf("in %s and after %s, the cancel got %v, and was not carried", trouble, c.after, err)
			}
		}
	}
}

func TestAHaltedLaneCarriesAnyCancelOfAnOpenOrderWhileItHasCreditToSpare(t *testing.T) {
	for room, isCarried := range map[unit.Work]bool{6 * rate: true, rate: false} {
		r := newRig(t)
		r.rest(1, 7)
		r.hear(r.envelope(2, place))
		r.haltWithRoom(room)
		_ = r.offer(r.lapsing(1, cancel(7)))
		r.renewOften(2)

		second, ofHeard := r.lapsing(1, cancel(7)), r.envelope(2, cancelAll, place)
		if _ = r.offer(second); r.hasCarried(second) != isCarried {
			t.Errorf("with a room of %d, a second cancel that can lapse was carried: %t", room, !isCarried)
		}
		if _ = r.offer(ofHeard); !r.hasCarried(ofHeard) {
			t.Errorf("with a room of %d, a cancel of an order in another lane was not carried", room)
		}
		idle := r.envelope(1, cancel(8))
		if _ = r.offer(idle); r.hasCarried(idle) {
			t.Error("a cancel of no order was carried")
		}
		for _, e := range r.carried {
			if !e.OnlyCancels() {
				t.Error("a placement was carried")
			}
		}
	}
}

func TestOneOpenOrderMakesFewWideCancelsUrgent(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.haltWithRoom(0)
	for range 40 {
		r.wait(2 * tick)
		_ = r.offer(r.envelope(1, cancelAll))
	}
	if most := 1; len(r.carried) > most {
		t.Errorf("%d were carried; want at most %d", len(r.carried), most)
	}
}

// The first cancel has claimed the order, and then comes to nothing.
func TestACancelThatIsShelvedWhileItsOrderIsOpenIsNotCalledReceived(t *testing.T) {
	for why, sign := range map[string]func(*rig) *envelope.Envelope{
		"it lapses":          func(r *rig) *envelope.Envelope { return r.lapsing(1, cancel(7)) },
		"its key is revoked": func(r *rig) *envelope.Envelope { return r.envelope(1, cancel(7)) },
		"its key is revoked, and it has an order": func(r *rig) *envelope.Envelope { return r.envelope(1, cancel(7), place) },
	} {
		r := newRig(t)
		r.rest(1, 7)
		r.haltWithRoom(rate)
		_ = r.offer(sign(r))
		r.wait(2 * unit.Second)
		second := sign(r)
		for _, copy := range []string{"the second cancel", "a copy of it"} {
			if verdict := r.offer(second); !r.hasCarried(second) && !errors.Is(verdict, ErrCancelsShelved) {
				t.Errorf("%s: %s is not carried, and gets %v", why, copy, verdict)
			}
		}
		r.halted = false
		r.wait(inFlightTime + 3*unit.Second)
		r.rest(2, 8)
		r.wait(unit.Second)
		if !r.hasCarried(second) {
			t.Errorf("%s: the second cancel is not carried even after the first one's claim has ended", why)
		}
	}
}

func TestAStandbyDoesNotHoldACancelThatCanLapse(t *testing.T) {
	r := newRig(t)
	r.total = 60 * rate
	r.rest(1, 7)
	r.haltWithRoom(rate)
	first, second := r.lapsing(1, cancel(7)), r.lapsing(1, cancel(7))
	first.IsBackup, second.IsBackup = true, true
	if r.offer(first) != nil || !r.hasCarried(first) {
		t.Error("the first cancel was not carried")
	}
	if verdict := r.offer(second); !errors.Is(verdict, ErrCancelsShelved) {
		t.Errorf("the second gets %v", verdict)
	}
}

// The first cancel claims the order, but its key may be revoked before a block takes it.
func TestAStandbyCarriesEveryCancelOfAnOpenOrderThatItCalledReceived(t *testing.T) {
	r := newRig(t)
	r.total = 60 * rate
	r.rest(1, 7)
	r.haltWithRoom(rate)
	var received []*envelope.Envelope
	for range 1000 {
		if e := r.backup(cancel(7)); r.offer(e) == nil {
			received = append(received, e)
		}
	}
	for range 10 { // The network is heard, but no lane carries those.
		r.hear(r.envelope(2, place))
		r.wait(200 * unit.Millisecond)
	}
	for i, e := range received {
		if !r.hasCarried(e) {
			t.Fatalf("cancel %d of %d was called received, and is not carried", i, len(received))
		}
	}
	if len(received) == 0 || len(received) > 13 {
		t.Errorf("one order made %d cancels urgent, want 1 to 13", len(received))
	}
}

// hearQuorum lets time pass while a quorum is in touch.
func (r *rig) hearQuorum(d unit.Time) {
	for end := r.now + d; r.now < end; r.wait(tick) {
		r.HeardQuorum(r.now, r.now)
	}
}

func TestAValidatorIsUnsettledAfterItsStartAndAfterASilence(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	expect := func(unsettled bool, when string) {
		t.Helper()
		if got := r.Load(r.now).Unsettled; got != unsettled {
			t.Errorf("%s, unsettled is %v", when, got)
		}
	}
	expect(true, "before a quorum has been heard")
	r.hearQuorum(2 * unit.Second)
	expect(true, "2 s after a quorum was first heard")
	r.hearQuorum(2 * unit.Second)
	expect(false, "4 s after a quorum was first heard")

	r.halt()
	r.hearQuorum(10 * unit.Second)
	expect(false, "while blocks are only slow")

	r.now += 6 * unit.Second // The process is frozen.
	fromTheSilence := r.envelope(1, cancel(7))
	expect(true, "on waking")
	r.hearQuorum(2 * unit.Second)
	expect(true, "2 s after waking")
	r.halt() // One cut commits.
	r.hearQuorum(2 * unit.Second)
	expect(false, "4 s after waking")
	if err := r.offer(fromTheSilence); err != nil {
		t.Fatal(err)
	}
	expect(true, "while its sockets still hold cancels from the silence")
}

// Each block commits 6 s after its cut, so the lane's oldest batch is always older than the halt gap.
func TestALaneTakesOrdersBetweenSlowBlocks(t *testing.T) {
	r := newRig(t)
	r.halt()
	r.hearQuorum(unit.Second)
	commit := func(leftBehind unit.Time) {
		cut := r.now
		r.hearQuorum(6 * unit.Second)
		if r.offer(r.envelope(1, place)) == nil {
			t.Error("an order was taken although no block had come for 6 s")
		}
		r.SetTerms(Terms{Rate: rate, CutTime: cut, Pending: cut - leftBehind})
		r.hearQuorum(unit.Second)
	}
	commit(0)
	if err := r.offer(r.envelope(1, place)); err != nil {
		t.Errorf("a block has just taken all that it could, yet an order got: %v", err)
	}
	commit(3 * unit.Second)
	if r.offer(r.envelope(1, place)) == nil {
		t.Error("an order was taken although the block left a backlog")
	}
}

// Sixty lanes are all offered more than they can take. The last block was full, and its cut came 6 s after the one before.
func TestWhatALaneTakesBetweenSlowBlocksFitsInOne(t *testing.T) {
	const rate = 10 * rate // so that its savings are small beside it
	const lanes, gap = 60, 6 * unit.Second
	r := newRig(t)
	r.halt()
	b := budget.New(lanes)
	b.Total = lanes * rate
	var window budget.Window
	for ago := 5 * unit.Second; ago >= 0; ago -= 250 * unit.Millisecond {
		window.Committed(r.now-ago, b.Total/4, 0, false)
	}
	r.hearQuorum(gap)
	window.Committed(r.now, window.CutWork(b, false), 0, false)
	terms := Terms{Rate: rate, Total: b.Total, Window: window.Size(b, false, haltGap), CutTime: r.now, Pending: r.now}
	var taken cost
	for end := r.now + gap; r.now < end; {
		terms.Backlog, terms.TotalBacklog = taken.work(), lanes*taken.work()
		r.SetTerms(terms)
		r.fill()
		r.hearQuorum(tick)
		for _, e := range r.carried {
			taken += costOf(e)
		}
		r.carried = nil
	}
	if most := rate.During(1250 * unit.Millisecond); taken == 0 || taken.work() > most {
		t.Errorf("the lane took %d, and its part of a block is %d", taken.work(), most)
	}
}

// Consensus can take some seconds to resume once a quorum is back. The lane has been closed to
// quotes all that time, so the gap must count as a halt, after which the book reopens gently.
func TestAValidatorIsUnsettledUntilACutHasEndedTheHalt(t *testing.T) {
	for _, hasCut := range []bool{false, true} {
		r := newRig(t)
		r.hearQuorum(4 * unit.Second)
		r.halt()
		r.wait(6 * unit.Second) // A quorum is silent.
		r.hearQuorum(5 * unit.Second)
		if !r.Load(r.now).Unsettled {
			t.Fatal("it is settled, though no cut has committed since a quorum was silent")
		}
		if hasCut {
			r.halt()
		} else {
			r.hearQuorum(longestSettling - 4*unit.Second)
		}
		if r.Load(r.now).Unsettled {
			t.Errorf("it is still unsettled; a cut has come: %v", hasCut)
		}
	}
}

// Its order may be open all the same, if this validator's gossip is late.
func TestACancelThatIsOnlyKeptIsDoubtfulUntilItIsCarried(t *testing.T) {
	r := newRig(t)
	r.terms.CancelOnly = true
	e := r.envelope(1, cancel(7))
	if verdict := r.offer(e); verdict != nil || r.Standing(e.Fingerprint) != Doubtful {
		t.Fatalf("it got %v, and has the standing %d", verdict, r.Standing(e.Fingerprint))
	}
	r.rest(1, 7)
	if r.wait(unit.Second); r.Standing(e.Fingerprint) != Pending {
		t.Errorf("once its order has appeared it has the standing %d", r.Standing(e.Fingerprint))
	}
}

// The gate leaves out the placements while the validator is not current, or the account is past its rate.
func TestAnEnvelopeIsNoReplayWhileOnlyItsCancelsAreCarried(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	whole := r.envelope(1, cancel(7), place)
	_ = r.offer(whole.WithoutPlacements())
	if verdict := r.offer(whole.WithoutPlacements()); !errors.Is(verdict, ErrPlacementsShed) {
		t.Errorf("sent again, it gets %v", verdict)
	}
	_ = r.offer(whole)
	if verdict := r.offer(whole.WithoutPlacements()); refusal.CodeOf(verdict) != refusal.Replayed {
		t.Errorf("once all of it is carried, it gets %v", verdict)
	}
}

func TestAValidatorWithNoBookTakesOnlyCancelsWhileTradingIsStopped(t *testing.T) {
	r := newRig(t)
	takesOrders := func(when string, want bool) {
		t.Helper()
		for _, e := range []*envelope.Envelope{r.envelope(1, place), r.backup(place)} {
			if verdict := r.offer(e); want && verdict != nil || !want && verdict != errNoBook {
				t.Errorf("%s, an order gets %v", when, verdict)
			}
		}
		if e := r.envelope(1, cancel(r.lastID)); r.offer(e) != nil || !r.hasCarried(e) {
			t.Errorf("%s, a cancel is not carried", when)
		}
	}
	stop := func(d unit.Time) {
		r.halted = true
		r.wait(d)
	}
	r.Queue = New(haltGap, nonceBehind)
	r.SetTerms(Terms{Rate: rate, CutTime: r.now})
	stop(tick)
	takesOrders("just after a crash of all", false)

	r.halted = false
	r.wait(tick)
	takesOrders("while others trade", true)

	stop(maxSilence + tick)
	takesOrders("once they have stopped", false)

	r.Adopt(NewBook(), r.terms.CutTime, r.now)
	takesOrders("with a book", true)
}

// Bug 2230. A validator that has just started knows of no halt, though others refuse the orders from one.
func TestAnOldOrderFromBeforeTheStartIsRefused(t *testing.T) {
	r := &rig{T: t, Queue: New(haltGap, nonceBehind), now: 1_000_000 * unit.Second}
	fromAHalt := r.envelope(1, place)
	r.now += 15 * unit.Second
	inFlight := r.envelope(2, place)
	r.now += unit.Second
	r.Adopt(NewBook(), r.now, r.now)
	r.wait(unit.Second)

	require.ErrorIs(t, r.offer(fromAHalt), errHeldUp)
	require.NoError(t, r.offer(inFlight))
	ofASlowClock := r.envelope(3, place)
	r.wait(10 * unit.Second)
	require.NoError(t, r.offer(ofASlowClock))
}

// The gate dates a counter's request by its reading.
func TestARequestThatMayHaveLainInAFrozenValidatorsSocketIsNotTakenToBeNew(t *testing.T) {
	r := newRig(t)
	counted := unit.ID(r.now)
	offerNext := func() error {
		counted += 3
		e := r.envelope(1, place)
		e.Nonce, e.Signed = counted, r.now
		return r.offer(e)
	}
	r.now += 20 * unit.Second
	r.Tick(r.now)
	r.wait(tick)
	require.Equal(t, errHeldUp, offerNext())
	r.wait(thawTime)
	require.NoError(t, offerNext())
}
