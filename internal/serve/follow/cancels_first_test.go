package follow

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// strandWithItsCancel has an only upstream receive an order and then its cancel, which no block takes for so many cuts.
func strandWithItsCancel(t *testing.T, cuts int) *Forwarder {
	f, _ := receivedByFirst(t, 1, 1, placement)
	f.tracker.sent(f.ups.all[0], []*parcel{parcelOf(2000, cancelAll)}, verdicts{nil}, time.Now())
	passCuts(f, cuts)
	return f
}

// Bug 254.
func TestAnOrderIsNotSentAgainWithoutItsCancel(t *testing.T) {
	for _, cuts := range []int{1, 20, cancelCuts + 1} {
		for cutsDown := 1; cutsDown <= 8; cutsDown++ {
			bubble.Test(t, func(t *testing.T) {
				f := strandWithItsCancel(t, cuts)
				f.ups.all[0].setTrouble(errBehind)
				passCuts(f, cutsDown)
				f.queues[0].takeAll() // It is down, so these calls fail.
				f.ups.all[0].setTrouble(nil)
				f.route(f.tracker.sweep(time.Now()))
				if got := noncesOf(f.queues[0].takeAll()); len(got) == 0 || got[0] != 2000 {
					t.Errorf("after %d cuts, and %d more while it was down, the upstream is sent %v", cuts, cutsDown, got)
				}
			})
		}
	}
}

func TestACancelIsNotKeptForEverForAnAccountThatKeepsTrading(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strandWithItsCancel(t, 0)
		for second := range 40 {
			f.tracker.sent(f.ups.all[0], []*parcel{parcelOf(unit.ID(3000+second), placement)}, verdicts{nil}, time.Now())
			passCuts(f, 4)
		}
		if f.tracker.cancels != (load{}) {
			t.Error("the cancel is still tracked")
		}
	})
}

// fillWithCancels has the first upstream receive large cancels of one account, until there is no room for more.
func fillWithCancels(f *Forwarder) {
	for nonce := unit.ID(3000); !f.tracker.cancels.isFull(); nonce++ {
		cancel := parcelOf(nonce, cancelAll)
		cancel.Raw = make([]byte, 32<<10)
		f.tracker.sent(f.ups.all[0], []*parcel{cancel}, verdicts{nil}, time.Now())
	}
}

func TestCancelsThatAreKeptForOrdersLeaveRoomForNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strandWithItsCancel(t, 0)
		fillWithCancels(f)
		passCuts(f, 10)
		if f.tracker.cancels.isCrowded() {
			t.Errorf("%d cancels are kept", f.tracker.cancels.envelopes)
		}
	})
}

func TestAnOrderIsNotSentAgainWithoutItsCancelThoughManyCancelsAreWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strandWithItsCancel(t, 10)
		fillWithCancels(f)
		passCuts(f, 1)
		f.ups.all[0].setTrouble(errBehind)
		f.tracker.sweep(time.Now())
		f.ups.all[0].setTrouble(nil)
		again := noncesOf(f.tracker.sweep(time.Now()))
		if slices.Contains(again, 1000) && !slices.Contains(again, 2000) {
			t.Error("the order is sent again without its cancel")
		}
	})
}

// afterAnOutage lists what is sent again once an only upstream has gone down and come back.
func afterAnOutage(f *Forwarder) []*parcel {
	f.ups.all[0].setTrouble(errBehind)
	f.tracker.sweep(time.Now())
	f.ups.all[0].setTrouble(nil)
	return f.tracker.sweep(time.Now())
}

// fillWithOthersCancels is fillWithCancels for an account that has no orders.
func fillWithOthersCancels(f *Forwarder) {
	for nonce := unit.ID(5000); !f.tracker.cancels.isFull(); nonce++ {
		cancel := &parcel{Envelope: testkit.Sign(testkit.Key("ben"), nonce, cancelAll)}
		cancel.Raw = make([]byte, 32<<10)
		f.tracker.sent(f.ups.all[0], []*parcel{cancel}, verdicts{nil}, time.Now())
	}
}

// A cancel goes first, so the upstream receives it before the orders that were sent just ahead of it.
func TestACancelThatIsGivenUpTakesAlongTheOrdersThatItOvertook(t *testing.T) {
	for name, cancel := range map[string]*parcel{
		"of everything":  parcelOf(2000, cancelAll),
		"of a higher ID": parcelOf(900, envelope.Action{Kind: envelope.Cancel, Target: 1000}),
	} {
		bubble.Test(t, func(t *testing.T) {
			f, _ := receivedByFirst(t, 1, 0, placement)
			lot := []*parcel{cancel, parcelOf(1000, placement), parcelOf(2500, placement)}
			f.tracker.sent(f.ups.all[0], lot, make(verdicts, len(lot)), time.Now())
			fillWithOthersCancels(f)
			time.Sleep(2 * trackFor.Duration())
			f.tracker.sweep(time.Now())
			if again := noncesOf(afterAnOutage(f)); !slices.Equal(again, []unit.ID{2500}) {
				t.Errorf("without the cancel %s, it sends %v again", name, again)
			}
		})
	}
}

func TestAnOrderIsNotSentAgainIfThereWasNoRoomForItsCancel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, orders := receivedByFirst(t, 1, 1, placement)
		queued := afterAnOutage(f)
		fillWithOthersCancels(f)
		if f.tracker.hold(parcelOf(2000, cancelAll), time.Now()) || !slices.Equal(noncesOf(queued), orders) {
			t.Fatal("the cancel found room, or the order is not waiting to be sent again")
		}
		if _, lot := f.tracker.withTheirCancels(f.ups.all[0], queued); len(lot) > 0 {
			t.Error("the order is sent again without its cancel")
		}
		if len(f.tracker.promised) > 0 || len(f.tracker.givenUp) > 0 {
			t.Error("the account is remembered after its orders")
		}
	})
}

// The upstream that has the cancel may be cut off, and it is not yet time to try another.
func TestACancelThatAnotherUpstreamHasGoesAheadOfItsOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := receivedByFirst(t, 3, 1, placement)
		first, second, third, received := f.ups.all[0], f.ups.all[1], f.ups.all[2], new(recorder)
		f.tracker.sent(second, []*parcel{parcelOf(2000, cancelAll)}, verdicts{nil}, time.Now())
		third.client = &http.Client{Transport: received}
		go f.sendTo(t.Context(), third)
		first.setTrouble(errBehind)
		second.shunForLosses()
		f.route(f.tracker.sweep(time.Now()))
		time.Sleep(sweepEvery)
		synctest.Wait()
		if want := []unit.ID{2000, 1000}; !slices.Equal(received.nonces, want) {
			t.Errorf("the third upstream received %v, want %v", received.nonces, want)
		}
	})
}

// The cancel overtook the order and was received. The call with the order then fails, so the order is not yet tracked.
func TestACancelGoesAheadOfAnOrderWhoseFirstCallFailed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := receivedByFirst(t, 2, 0, placement)
		first, second, received := f.ups.all[0], f.ups.all[1], new(recorder)
		f.tracker.sent(first, []*parcel{parcelOf(2000, cancelAll)}, verdicts{nil}, time.Now())
		second.client = &http.Client{Transport: received}
		go f.sendTo(t.Context(), second)
		f.reroute(first, []*parcel{parcelOf(1000, placement)})
		synctest.Wait()
		if want := []unit.ID{2000, 1000}; !slices.Equal(received.nonces, want) {
			t.Errorf("the second upstream received %v, want %v", received.nonces, want)
		}
	})
}
