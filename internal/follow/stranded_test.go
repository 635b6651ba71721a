package follow

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// strand has the first of two upstreams receive an order, which no block then takes for so long.
func strand(t *testing.T, order *parcel, span time.Duration) *Forwarder {
	f, cancel := trackedCancel(t, 2, nil)
	f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel.Envelope})
	f.tracker.sent(f.ups.all[0], []*parcel{order}, verdicts{nil}, time.Now())
	for end := time.Now().Add(span); time.Now().Before(end); {
		time.Sleep(250 * time.Millisecond)
		f.route(f.tracker.sweep(time.Now()))
		f.Took(unit.TimeOf(time.Now()), nil)
		answerQueued(f, nil)
	}
	return f
}

// Bug 226.
func TestAnOrderIsSentAgainIfItsUpstreamGoesDownLongAfterItWasCutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, parcelOf(2, placement), 25*time.Second)
		f.ups.all[0].setTrouble(errBehind)
		f.route(f.tracker.sweep(time.Now()))
		if asked := answerQueued(f, nil); !slices.Equal(asked, []int{1}) {
			t.Errorf("the order is sent to %v", asked)
		}
	})
}

func TestAnOrderThatNoBlockTakesIsNotKeptForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, parcelOf(2, placement), time.Minute)
		if len(f.tracker.tracked) > 0 {
			t.Error("the order is still tracked")
		}
	})
}

func TestLostOrdersMakeRoomForNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, parcelOf(2, placement), 0)
		crowd(f, parcelOf(2, placement), maxTracked)
		time.Sleep(2 * lostAfter.Duration())
		f.Took(unit.TimeOf(time.Now()), nil)
		if l := f.tracker.loads[withoutCancel]; l.isCrowded() {
			t.Errorf("%d lost orders are kept", l.envelopes)
		}
	})
}

func TestTheNewOrderOfAReplacementOutlastsItsUpstream(t *testing.T) {
	if knownbug.Open(t, 226, "the new order is lost") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		order := placement.Order
		order.Replaces = 1
		f := strand(t, parcelOf(2, testkit.Place(order)), 1500*time.Millisecond)
		f.ups.all[0].setTrouble(errBehind)
		isWhole := func(p *parcel) bool { return !p.CancelsOnly }
		if !slices.ContainsFunc(f.tracker.sweep(time.Now()), isWhole) {
			t.Error("only its cancel went to another upstream, so the new order is lost")
		}
	})
}
