package follow

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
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
