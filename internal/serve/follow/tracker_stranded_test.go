package follow

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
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
		time.Sleep(heldFor.Duration() + sweepEvery)
		f.tracker.sweep(time.Now())
		requireNothingTracked(t, f)
	})
}

func requireNothingTracked(t *testing.T, f *Forwarder) {
	t.Helper()
	room := &f.tracker.orders
	hasEntries := len(f.tracker.tracked)+len(room.byUpstream)+len(room.byAccount) > 0
	if hasEntries || f.tracker.cancels != (load{}) || room.used != (load{}) {
		t.Errorf("the tracker still has %+v of cancels and %+v of orders", f.tracker.cancels, room.used)
	}
}

func replacement() *parcel {
	order := placement.Order
	order.Replaces = 1
	return parcelOf(2, testkit.Place(order))
}

func isWhole(p *parcel) bool { return !p.CancelsOnly }

func TestTheNewOrderOfAReplacementOutlastsItsUpstream(t *testing.T) {
	for _, span := range []time.Duration{1500 * time.Millisecond, 25 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			whole := replacement()
			f := strand(t, whole, span)
			f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{whole.WithoutPlacements()})
			f.ups.all[0].setTrouble(errBehind)
			again := f.tracker.sweep(time.Now())
			if !slices.ContainsFunc(again, isWhole) {
				t.Fatal("only its cancel went to another upstream, so the new order is lost")
			}

			// The second upstream receives it, and goes down in its turn.
			f.route(again)
			answerQueued(f, nil)
			f.ups.all[0].setTrouble(nil)
			f.ups.all[1].setTrouble(errBehind)
			if !slices.ContainsFunc(f.tracker.sweep(time.Now()), isWhole) {
				t.Error("the new order is lost with the second upstream")
			}
		})
	}
}

func TestTheNewOrderOfAReplacementIsSentAgainThoughNoBlockHasItsCancel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, replacement(), 1500*time.Millisecond)
		f.ups.all[0].setTrouble(errBehind)
		if !slices.ContainsFunc(f.tracker.sweep(time.Now()), isWhole) {
			t.Error("only its cancel went to another upstream, so the new order is lost")
		}
	})
}

func TestTheNewOrderOfAReplacementWaitsWhileEveryUpstreamIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, replacement(), 0)
		for _, u := range f.ups.all {
			u.setTrouble(errBehind)
		}
		for range 5 {
			time.Sleep(time.Second)
			f.tracker.sweep(time.Now()) // What it sends again reaches nobody.
		}
		f.ups.all[1].setTrouble(nil)
		if !slices.ContainsFunc(f.tracker.sweep(time.Now()), isWhole) {
			t.Error("the upstream that has come back is not sent the new order")
		}
	})
}

// It may have been restarted, and so have lost the order.
func TestAnOrderIsSentAgainIfAllUpstreamsGoDownAndItsOwnComesBackFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, parcelOf(2, placement), time.Second)
		for _, u := range f.ups.all {
			u.setTrouble(errBehind)
		}
		if again := f.tracker.sweep(time.Now()); len(again) > 0 {
			t.Error("the order is sent again while no upstream is up")
		}
		f.ups.all[0].setTrouble(nil)
		f.route(f.tracker.sweep(time.Now()))
		if asked := answerQueued(f, nil); !slices.Equal(asked, []int{0}) {
			t.Errorf("the order is sent to %v", asked)
		}
	})
}

func TestAReplacementThatABlockHasTakenWholeIsForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		whole := replacement()
		f := strand(t, whole, 1500*time.Millisecond)
		f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{whole.Envelope})
		requireNothingTracked(t, f)
	})
}

func TestAnOrderOutlastsItsUpstreamThoughManyAreWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, parcelOf(2, placement), 0)
		crowd(f, parcelOf(2, placement), maxTracked/2)
		time.Sleep(2 * lostAfter.Duration())
		f.Took(unit.TimeOf(time.Now()), nil)
		f.ups.all[0].setTrouble(errBehind)
		if again := f.tracker.sweep(time.Now()); len(again) <= maxTracked/2 {
			t.Errorf("orders are lost: only %d are sent again", len(again))
		}
	})
}
