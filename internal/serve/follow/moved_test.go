package follow

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// receivedByFirst has the first of so many upstreams receive one account's envelopes, and returns their nonces.
func receivedByFirst(t *testing.T, upstreams, count int, action envelope.Action) (f *Forwarder, nonces []unit.ID) {
	f, cancel := trackedCancel(t, upstreams, nil)
	f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel.Envelope})
	for i := range count {
		nonce := unit.ID(1000 - i) // Nonces need not rise.
		f.tracker.sent(f.ups.all[0], []*parcel{parcelOf(nonce, action)}, verdicts{nil}, time.Now())
		nonces = append(nonces, nonce)
	}
	return f, nonces
}

// Bug 241.
func TestAnOrderThatTheSecondUpstreamRefusesGoesToTheThird(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := receivedByFirst(t, 3, 1, placement)
		f.ups.all[0].setTrouble(errBehind)
		passCuts(f, 1)
		asked := answerQueued(f, refusal.Errorf(refusal.Overloaded, "it has no quorum"))
		passCuts(f, 20)
		asked = append(asked, answerQueued(f, nil)...)
		if !slices.Contains(asked, 1) || !slices.Contains(asked, 2) {
			t.Errorf("the order is offered to %v", asked)
		}
	})
}

// Bug 242.
func TestEnvelopesAreSentAgainInTheOrderInWhichTheyCame(t *testing.T) {
	goDown := func(f *Forwarder) []*parcel {
		f.ups.all[0].setTrouble(errBehind)
		return f.tracker.sweep(time.Now())
	}
	missACut := func(f *Forwarder) []*parcel {
		return f.tracker.took(unit.TimeOf(time.Now()), nil)
	}
	jump := func(f *Forwarder) []*parcel {
		after := NewForwarder(f.ups)
		after.Inherit(f)
		return after.tracker.sweep(time.Now())
	}
	for name, c := range map[string]struct {
		action envelope.Action
		fault  func(*Forwarder) []*parcel
	}{
		"orders whose upstream goes down": {placement, goDown},
		"cancels that a block lacks":      {cancelAll, missACut},
		"orders after a jump":             {placement, jump},
	} {
		bubble.Test(t, func(t *testing.T) {
			f, want := receivedByFirst(t, 2, 40, c.action)
			time.Sleep(time.Second)
			if got := noncesOf(c.fault(f)); !slices.Equal(got, want) {
				t.Errorf("%s are sent again as %v", name, got)
			}
		})
	}
}

func TestANewOrderDoesNotOvertakeThoseThatAnotherUpstreamHas(t *testing.T) {
	for name, leave := range map[string]func(first, second *upstream){
		"it has just gone down": func(first, _ *upstream) { first.setTrouble(errBehind) },
		"it is shunned":         func(first, _ *upstream) { first.shunForLosses() },
		"it does not answer":    func(_, second *upstream) { second.shunForLosses() },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f, nonces := receivedByFirst(t, 2, 5, placement)
				first, second, received := f.ups.all[0], f.ups.all[1], new(recorder)
				first.client = &http.Client{Transport: &orderTaker{delays: []time.Duration{time.Hour}}}
				second.client = &http.Client{Transport: received}
				for _, u := range f.ups.all {
					go f.sendTo(t.Context(), u)
				}
				for _, i := range []int{0, 2, 4} {
					f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{parcelOf(nonces[i], placement).Envelope})
				}

				leave(first, second)
				for _, nonce := range []unit.ID{11, 12} {
					if verdict := f.Forward([]*envelope.Envelope{parcelOf(nonce, placement).Envelope})()[0]; verdict != nil {
						t.Error(verdict)
					}
				}
				f.route(f.tracker.sweep(time.Now()))
				time.Sleep(sweepEvery)
				synctest.Wait()
				if want := []unit.ID{nonces[1], nonces[3], 11, 12}; !slices.Equal(received.nonces, want) {
					t.Errorf("the second upstream received %v, want %v", received.nonces, want)
				}

				f.tracker.sweep(time.Now().Add(2 * heldFor.Duration()))
				if len(f.tracker.lastOrder) > 0 {
					t.Error("the account is remembered after its orders")
				}
			})
		})
	}
}

func TestEarlierOrdersGoJustBeforeTheOneThatWouldOvertakeThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, nonces := receivedByFirst(t, 2, 3, placement)
		oldest := parcelOf(nonces[0], placement)
		oldest.resent = true
		lot := []*parcel{parcelOf(11, cancelAll), oldest, parcelOf(12, placement)}
		q := f.queues[1]
		if err := q.put(parcelOf(13, placement)); err != nil {
			t.Fatal(err)
		}
		q.putBack(f.tracker.withEarlierOrders(f.ups.all[1], lot, unit.TimeOf(time.Now())))
		want := []unit.ID{11, nonces[0], nonces[1], nonces[2], 12, 13}
		if got := noncesOf(q.takeAll()); !slices.Equal(got, want) {
			t.Errorf("the upstream is sent %v, want %v", got, want)
		}
		if q.cancels.bytes != 0 || q.others.bytes != 0 {
			t.Error("the empty queue still counts some bytes")
		}
	})
}

func TestAnUpstreamThatHasBeenDownIsOfferedTheEarlierOrdersAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, nonces := receivedByFirst(t, 1, 2, placement)
		only := f.ups.all[0]
		only.setTrouble(errBehind)
		f.tracker.sweep(time.Now())
		only.setTrouble(nil)
		lot := f.tracker.withEarlierOrders(only, []*parcel{parcelOf(11, placement)}, unit.TimeOf(time.Now()))
		if got, want := noncesOf(lot), append(nonces, 11); !slices.Equal(got, want) {
			t.Errorf("the upstream is sent %v, want %v", got, want)
		}
	})
}

func TestAnOrderThatTheNextUpstreamRefusesIsNotOvertaken(t *testing.T) {
	if knownbug.Open(t, 242, "are received in the order") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		f, want := receivedByFirst(t, 2, 2, placement)
		f.ups.all[0].setTrouble(errBehind)

		// The second upstream has no room for the first order that it is offered, and receives all others.
		verdict := error(refusal.Errorf(refusal.Overloaded, "no room"))
		var got []unit.ID
		for range 20 {
			passCuts(f, 1)
			for _, p := range f.queues[1].takeAll() {
				f.tracker.sent(f.ups.all[1], []*parcel{p}, verdicts{verdict}, time.Now())
				if verdict == nil {
					got = append(got, p.Nonce)
				}
				verdict = nil
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the orders %v are received in the order %v", want, got)
		}
	})
}
