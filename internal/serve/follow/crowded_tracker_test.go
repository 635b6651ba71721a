package follow

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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
