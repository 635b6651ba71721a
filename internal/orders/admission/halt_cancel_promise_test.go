package admission

import (
	"testing"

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
