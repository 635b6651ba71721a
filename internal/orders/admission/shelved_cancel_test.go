package admission

import (
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func cancelMarket(market unit.Market) envelope.Action {
	return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: market}}
}

// haltWithRoom halts the chain for long enough to close the lane, which has so much of its credit left.
func (r *rig) haltWithRoom(room unit.Work) {
	r.halt()
	r.terms.Room = room
	r.wait(2 * haltGap)
}

// spendTrust has an account renew its dead-man switch until its wide cancels are no longer taken on trust.
func (r *rig) spendTrust(from int) {
	for range 3 * spareWideCancels {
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
		{"renewals of the dead-man switch", func(r *rig) { r.spendTrust(1) }, cancelAll},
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
		r.spendTrust(2)

		for what, e := range map[string]*envelope.Envelope{
			"a second cancel that can lapse":       r.lapsing(1, cancel(7)),
			"a cancel of an order in another lane": r.envelope(2, cancelAll, place),
		} {
			if _ = r.offer(e); r.hasCarried(e) != isCarried {
				t.Errorf("with a room of %d, %s was carried: %t", room, what, !isCarried)
			}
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
	if most := spareWideCancels + 2; len(r.carried) > most {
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
	r.standBy()
	r.rest(1, 7)
	r.haltWithRoom(rate)
	if first := r.lapsing(1, cancel(7)); r.offer(first) != nil || !r.hasCarried(first) {
		t.Error("the first cancel was not carried")
	}
	if verdict := r.offer(r.lapsing(1, cancel(7))); !errors.Is(verdict, ErrCancelsShelved) {
		t.Errorf("the second gets %v", verdict)
	}
}

// The first cancel claims the order, but its key may be revoked before a block takes it.
func TestAStandbyCarriesEveryCancelOfAnOpenOrderThatItCalledReceived(t *testing.T) {
	r := newRig(t)
	r.standBy()
	r.rest(1, 7)
	r.haltWithRoom(rate)
	var received []*envelope.Envelope
	for range 1000 {
		if e := r.envelope(1, cancel(7)); r.offer(e) == nil {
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
	if got, most := len(received), spareOwed+owedPerOrder+1; got < 2 || got > most {
		t.Errorf("one order made %d cancels urgent, want 2 to %d", got, most)
	}
	if len(r.standby.owed) != 0 {
		t.Errorf("with nothing held, the standby still owes %v", r.standby.owed)
	}
}
