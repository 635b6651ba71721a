package follow

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// trackedCancel returns a forwarder with so many upstreams, the first of which has given a cancel that verdict.
func trackedCancel(t *testing.T, upstreams int, verdict error) (*Forwarder, *parcel) {
	var addresses []Address
	for i := range upstreams {
		addresses = append(addresses, Address{HostPort: fmt.Sprint("upstream:", i)})
	}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, u := range ups.all {
		u.setTrouble(nil)
	}
	f, cancel := NewForwarder(ups), parcelOf(1, cancelAll)
	f.tracker.sent(ups.all[0], []*parcel{cancel}, verdicts{verdict}, time.Now())
	return f, cancel
}

// answerQueued has every upstream give that verdict to what waits for it, and lists those that were asked.
func answerQueued(f *Forwarder, verdict error) (asked []int) {
	for _, u := range f.ups.all {
		for _, p := range f.queues[u.index].takeAll() {
			f.tracker.sent(u, []*parcel{p}, verdicts{verdict}, time.Now())
			asked = append(asked, u.index)
		}
	}
	return asked
}

func TestACancelThatNoBlockTakesReachesEveryUpstreamWhateverTheySay(t *testing.T) {
	for _, verdict := range []error{nil, refusal.Errorf(refusal.Replayed, "it has it"), refusal.Errorf(refusal.Overloaded, "no room")} {
		bubble.Test(t, func(t *testing.T) {
			f, _ := trackedCancel(t, 8, verdict)
			asked := []int{0}
			for range 2 * cancelCuts {
				time.Sleep(250 * time.Millisecond)
				f.Took(unit.TimeOf(time.Now()), nil)
				asked = append(asked, answerQueued(f, verdict)...)
			}
			slices.Sort(asked)
			if different := len(slices.Compact(asked)); different != 8 {
				t.Errorf("with the verdict %v, the cancel went to %d upstreams of 8", verdict, different)
			}
			if len(f.tracker.tracked) > 0 {
				t.Errorf("with the verdict %v, the cancel is tracked for ever", verdict)
			}
		})
	}
}

func TestACancelOutlastsALongHaltAndTheRestartOfItsOnlyUpstream(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, cancel := trackedCancel(t, 1, nil)
		pass := func(d time.Duration) {
			time.Sleep(d)
			f.route(f.tracker.sweep(time.Now()))
		}
		pass(time.Hour)
		f.ups.all[0].setTrouble(errBehind)
		pass(time.Second)
		f.queues[0].takeAll() // It is down, so this call fails.
		f.Skipped()
		f.ups.all[0].setTrouble(nil)
		pass(5 * time.Second)
		if len(answerQueued(f, nil)) != 1 {
			t.Fatal("the upstream is back, and is not sent the cancel that it has lost")
		}
		f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel.Envelope})
		if len(f.tracker.tracked) > 0 {
			t.Error("a block has taken the cancel, and it is still tracked")
		}
	})
}

func TestACancelOutlastsTheObserversJump(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		before, cancel := trackedCancel(t, 1, nil)
		time.Sleep(time.Minute)
		after := NewForwarder(before.ups)
		after.Inherit(before)
		after.route(after.tracker.sweep(time.Now()))
		if len(answerQueued(after, nil)) != 1 {
			t.Fatal("the cancel is not sent again")
		}
		after.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel.Envelope})
		if len(after.tracker.tracked) > 0 {
			t.Error("a block has taken the cancel, and it is still tracked")
		}
	})
}

func TestACancelIsKeptForAnUpstreamThatIsDownJustThen(t *testing.T) {
	for name, holderTrouble := range map[string]error{"the holder drops it": nil, "the holder goes down": errBehind} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f, _ := trackedCancel(t, 2, nil)
				f.ups.all[1].setTrouble(errBehind)
				passCuts(f, 40)
				f.ups.all[0].setTrouble(holderTrouble)
				f.ups.all[1].setTrouble(nil)
				passCuts(f, 1)
				if asked := answerQueued(f, nil); !slices.Equal(asked, []int{1}) {
					t.Errorf("the second upstream is back after 10 s, and the cancel is sent to %v", asked)
				}
			})
		})
	}
}

func TestACancelIsNotKeptForEverForAnUpstreamThatStaysDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 2, nil)
		f.ups.all[1].setTrouble(errBehind)
		passCuts(f, cancelCuts+1)
		if len(f.tracker.tracked) > 0 {
			t.Error("the cancel is still tracked")
		}
	})
}

// passCuts lets so many cuts go by, four to the second, which take nothing.
func passCuts(f *Forwarder, cuts int) {
	for range cuts {
		time.Sleep(250 * time.Millisecond)
		f.route(f.tracker.sweep(time.Now()))
		f.Took(unit.TimeOf(time.Now()), nil)
	}
}

// crowd has the first upstream receive so many envelopes like one, each of an account of its own.
func crowd(f *Forwarder, like *parcel, count int) {
	for i := range count {
		f.tracker.sent(f.ups.all[0], []*parcel{copyOf(like, i, i)}, verdicts{nil}, time.Now())
	}
}

// copyOf gives an envelope the account and the nonce with those numbers.
func copyOf(like *parcel, account, nonce int) *parcel {
	e := *like.Envelope
	binary.BigEndian.PutUint32(e.Account[:], uint32(account))
	e.Nonce += unit.ID(1 + nonce)
	return &parcel{Envelope: &e}
}

// isSentAgain lets a cut go by without a cancel, and reports whether that then waits for the second upstream.
func isSentAgain(f *Forwarder, cancel *parcel) bool {
	time.Sleep(time.Second)
	f.Took(unit.TimeOf(time.Now()), nil)
	for _, p := range f.queues[1].takeAll() {
		if keyOfEnvelope(p.Envelope) == keyOfEnvelope(cancel.Envelope) {
			return true
		}
	}
	return false
}

// Two seconds of a busy observer's orders fill the tracker if blocks are late, and that is when makers cancel.
func TestOrdersDoNotCrowdACancelOutOfTheTracker(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 2, nil)
		crowd(f, parcelOf(2, placement), maxTracked)
		cancel := parcelOf(3, cancelAll)
		f.tracker.sent(f.ups.all[0], []*parcel{cancel}, verdicts{nil}, time.Now())
		if !isSentAgain(f, cancel) {
			t.Error("an upstream received a cancel and dropped it, and it is not sent to the other")
		}
	})
}

func TestACrowdedTrackerKeepsACancelThatOnlyALiarHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, cancel := trackedCancel(t, 2, nil)
		if !isSentAgain(f, cancel) {
			t.Fatal("the cancel is not sent again")
		}
		noRoom := refusal.Errorf(refusal.Overloaded, "no room")
		f.tracker.sent(f.ups.all[1], []*parcel{{Envelope: cancel.Envelope, resent: true}}, verdicts{noRoom}, time.Now())
		crowd(f, parcelOf(2, cancelAll), maxTracked/2)
		f.route(f.tracker.sweep(time.Now()))
		time.Sleep(time.Second)
		if !isSentAgain(f, cancel) {
			t.Error("the honest upstream had no room once, and is never offered the cancel again")
		}
	})
}

// The gate answers "replayed" to whatever it has called received, so the trader could not make up for the tracker.
func TestACancelThatTheTrackerHasNoRoomForIsNotCalledReceived(t *testing.T) {
	server := httptest.NewTLSServer(answerWith(nil))
	defer server.Close()
	addresses := []Address{{HostPort: server.Listener.Addr().String()}}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ups.all[0].client = server.Client()
	ups.all[0].setTrouble(nil)
	f := NewForwarder(ups)
	crowd(f, parcelOf(2, cancelAll), maxTracked)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go f.sendTo(ctx, ups.all[0])

	verdict := f.Forward([]*envelope.Envelope{parcelOf(1, cancelAll).Envelope})()[0]
	if refusal.CodeOf(verdict) != refusal.UnknownOutcome {
		t.Errorf("the verdict is %v", verdict)
	}
}

func TestACancelOutlastsTheBlocksThatACutOffObserverCatchesUpOn(t *testing.T) {
	const interval = 250 * time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 1, nil)
		cutOff := time.Now()
		f.ups.all[0].setTrouble(errBehind)
		for range cancelCuts + 20 {
			time.Sleep(interval)
			f.route(f.tracker.sweep(time.Now()))
			f.queues[0].takeAll() // It is out of reach, so this call fails.
		}
		f.ups.all[0].setTrouble(nil)
		for cut := cutOff; cut.Before(time.Now()); cut = cut.Add(interval) {
			f.Took(unit.TimeOf(cut), nil)
		}
		time.Sleep(5 * time.Second)
		f.route(f.tracker.sweep(time.Now()))
		if len(answerQueued(f, nil)) != 1 {
			t.Error("the observer is back in touch, and has given the cancel up without sending it")
		}
	})
}

// The gate forwards every copy of a cancel that an upstream has refused, and that upstream can send it copies itself.
func TestCopiesOfACancelDoNotKeepItFromTheOtherUpstreams(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		noRoom := refusal.Errorf(refusal.Overloaded, "no room")
		f, cancel := trackedCancel(t, 2, noRoom)
		for range 8 {
			time.Sleep(250 * time.Millisecond)
			f.Took(unit.TimeOf(time.Now()), nil)
			f.tracker.sent(f.ups.all[0], []*parcel{{Envelope: cancel.Envelope}}, verdicts{noRoom}, time.Now())
		}
		if len(f.queues[1].takeAll()) == 0 {
			t.Error("two seconds after the first upstream refused the cancel, it has not been offered to the second")
		}
	})
}

// The first upstream hangs up and loses the cancel, and the second fails once too. The trader is told "received", so it
// is for the observer to send the cancel again (internal/serve/follow/doc.go, "When an upstream fails").
func TestACancelInDoubtIsSentAgainHoweverTheSecondUpstreamFailed(t *testing.T) {
	for name, failure := range map[string]http.HandlerFunc{
		"it hung up":     hangUp, // the control
		"it had no room": answerWith(refusal.Errorf(refusal.Overloaded, "no room")),
	} {
		t.Run(name, func(t *testing.T) {
			var delivered atomic.Bool
			failsOnce := func(failure http.HandlerFunc) http.HandlerFunc {
				var calls atomic.Int32
				return func(w http.ResponseWriter, r *http.Request) {
					if calls.Add(1) == 1 {
						failure(w, r)
						return
					}
					delivered.Store(true)
					answerWith(nil)(w, r)
				}
			}
			var addresses []Address
			var clients []*http.Client
			for _, handler := range []http.HandlerFunc{failsOnce(hangUp), failsOnce(failure)} {
				server := httptest.NewTLSServer(handler)
				defer server.Close()
				addresses = append(addresses, Address{HostPort: server.Listener.Addr().String()})
				clients = append(clients, server.Client())
			}
			ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			for i, u := range ups.all {
				u.client = clients[i]
			}
			ups.all[0].setTrouble(nil)
			f := NewForwarder(ups)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go f.Run(ctx)

			verdict := f.Forward([]*envelope.Envelope{parcelOf(1, cancelAll).Envelope})()[0]
			if verdict != nil && !errors.Is(verdict, gate.ErrInDoubt) {
				t.Fatalf("a cancel that may have arrived is refused: %v", verdict)
			}
			// From here on both upstreams are well, and blocks come that do not have the cancel.
			ups.all[0].setTrouble(nil)
			ups.all[1].setTrouble(nil)
			for deadline := time.Now().Add(4 * time.Second); !delivered.Load(); time.Sleep(250 * time.Millisecond) {
				f.Took(unit.TimeOf(time.Now()), nil)
				if time.Now().After(deadline) {
					t.Fatal("the trader was told that its cancel was received, but no upstream has it, and it was not sent again")
				}
			}
		})
	}
}
