package admission

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// healthyFor lets time pass while blocks come, a quorum is heard, and other lanes carry orders.
// The validator's clock is off by so much, and the cuts bear the true time.
func (r *rig) healthyFor(d, off unit.Time) {
	for end := r.now + d; r.now < end; {
		r.now += tick
		r.SetTerms(Terms{Rate: rate, CutTime: r.now})
		r.Reached(r.now)
		r.HeardQuorum(r.now, r.now+off)
		r.Heard(1, r.now, []*envelope.Envelope{r.envelope(2, place)}, r.now+off)
		r.Tick(r.now + off)
	}
}

func TestALaneTakesOrdersOnceItsClockIsRightAgain(t *testing.T) {
	for name, off := range map[string]unit.Time{"control": 0, "behind": -3600 * unit.Second, "ahead": 3600 * unit.Second} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.healthyFor(unit.Second, 0)
			r.healthyFor(unit.Second, off)
			r.healthyFor(60*unit.Second, 0)
			if err := r.offer(r.envelope(1, place)); err != nil {
				t.Errorf("a minute after the clock was put right, an order got: %v", err)
			}
		})
	}
}

// The cancel comes to this validator a moment before its order, which went to another, is heard of.
func TestAnEarlyCancelIsCarriedOnceTheClockIsRightAgain(t *testing.T) {
	for name, off := range map[string]unit.Time{"control": 0, "ahead": 3600 * unit.Second} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.healthyFor(unit.Second, 0)
			r.healthyFor(unit.Second, off)
			r.healthyFor(60*unit.Second, 0)

			order := r.envelope(1, place)
			r.fill()
			e := r.envelope(1, cancel(order.Nonce))
			if err := r.offer(e); err != nil {
				t.Fatal(err)
			}
			r.hear(order)
			r.wait(20 * unit.Second)
			if !r.hasCarried(e) {
				t.Error("a minute after the clock was put right, a cancel was received and never carried, though its order came at once")
			}
		})
	}
}
