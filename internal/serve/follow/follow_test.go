package follow

// The tests of whole observers, with lying upstreams, are in packages node and cmd/halyard.

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var (
	placement = testkit.Place(envelope.Order{Side: unit.Buy, Size: 1, Price: 100_000, Expiry: 1000})
	cancelAll = envelope.Action{Kind: envelope.CancelAll}
)

func parcelOf(nonce unit.ID, actions ...envelope.Action) *parcel {
	return &parcel{Envelope: testkit.Sign(testkit.Key("ana"), nonce, actions...)}
}

func noncesOf(parcels []*parcel) (nonces []unit.ID) {
	for _, p := range parcels {
		nonces = append(nonces, p.Nonce)
	}
	return nonces
}

func TestCancelsGoFirstAndHaveRoomOfTheirOwn(t *testing.T) {
	q := &queue{wake: make(chan struct{}, 1)}
	order := parcelOf(1, placement)
	for q.put(order) == nil {
	}
	if err := q.put(parcelOf(2, cancelAll)); err != nil {
		t.Fatalf("a queue that is full of placements refuses a cancel: %v", err)
	}
	if got := noncesOf(q.take(2, maxOrderBytes)); !slices.Equal(got, []unit.ID{2, 1}) {
		t.Errorf("the next lot has the nonces %v", got)
	}
}

func TestWhatAnUpstreamReceivedIsSentAgainWhenItGoesDown(t *testing.T) {
	addresses := []Address{{HostPort: "a:1"}, {HostPort: "b:1"}}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, u := range ups.all {
		u.setTrouble(nil)
	}
	tracker, now := newTracker(ups), time.Now()
	committed, waiting, refused := parcelOf(1, placement), parcelOf(2, placement), parcelOf(3, placement)
	noRoom := refusal.Errorf(refusal.Overloaded, "no room")
	tracker.sent(ups.all[0], []*parcel{committed, waiting, refused}, verdicts{nil, nil, noRoom}, now)
	tracker.took(unit.TimeOf(now), []*envelope.Envelope{committed.Envelope})
	if early := tracker.sweep(now); early != nil {
		t.Errorf("%v are sent again while their upstream is up", noncesOf(early))
	}
	ups.all[0].setTrouble(errBehind)
	if got := noncesOf(tracker.sweep(now)); !slices.Equal(got, []unit.ID{2}) {
		t.Errorf("%v are sent again, but only 2 was received and is in no block", got)
	}
}

func TestAnUpstreamThatHelpsToCatchUpIsNotSlow(t *testing.T) {
	const blockGap = 250 * time.Millisecond
	for name, c := range map[string]struct {
		delay, gain time.Duration // of the first block, and with each later one
		slow        bool
	}{
		"on time":        {delay: 200 * time.Millisecond},
		"always late":    {delay: time.Second, slow: true},
		"catching up":    {delay: time.Minute, gain: blockGap},
		"barely gaining": {delay: time.Minute, gain: time.Millisecond, slow: true},
	} {
		now := time.Now()
		p, slow := newPace(now), false
		for i := range time.Duration(20) {
			now = now.Add(blockGap)
			slow = p.tooSlow(now.Add(-c.delay+i*c.gain), now) || slow
		}
		if slow != c.slow {
			t.Errorf("%s: too slow is %v", name, slow)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add((&Preview{Height: 3, Batches: batches{{1, 2}}}).Append(nil))
	f.Add((&verdicts{nil, refusal.Errorf(refusal.Overloaded, "no room")}).Append(nil))
	f.Add((&orders{{Raw: []byte{1}, CancelsOnly: true}}).Append(nil))
	f.Fuzz(func(_ *testing.T, message []byte) { // none may panic
		_, _ = wire.Decode[Block](message)
		_, _ = wire.Decode[Preview](message)
		_, _ = wire.Decode[orders](message)
		_, _ = wire.Decode[verdicts](message)
		_, _ = wire.Decode[Status](message)
	})
}
