package admission

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// sendEvery has account 1 send so many placements, each followed by a pause, and returns them.
func (r *rig) sendEvery(pause unit.Time, count int) (sent []*envelope.Envelope) {
	for range count {
		e := r.envelope(1, place)
		if err := r.offer(e); err != nil {
			r.Fatal(err)
		}
		sent = append(sent, e)
		r.wait(pause)
	}
	return sent
}

// requireCarriedInOrder lets every hold end, and requires that the lane has carried just what was sent, in that order.
func (r *rig) requireCarriedInOrder(sent []*envelope.Envelope) {
	r.wait(2 * unit.Second)
	if !slices.Equal(r.carried, sent) {
		var order []int
		for _, e := range r.carried {
			order = append(order, slices.Index(sent, e))
		}
		r.Errorf("%d envelopes were carried in the order %v", len(sent), order)
	}
}

// A trader fails over three times. Each time, the lane that it left turns out to have carried three of its envelopes too.
func TestATrialAfterAFailoverKeepsAnAccountsEnvelopesInOrder(t *testing.T) {
	for _, pause := range []unit.Time{0, 150 * unit.Millisecond, unit.Second} {
		r := newRig(t)
		r.total = 60 * rate
		r.wait(tick)
		var sent []*envelope.Envelope
		for range 3 {
			resent := r.sendEvery(pause, 3)
			sent = append(sent, resent...)
			r.Heard(higherLane(), r.now, resent, r.now)
			sent = append(sent, r.sendEvery(pause, 10)...)
			r.wait(5 * unit.Second)
		}
		r.requireCarriedInOrder(sent)
		if s := &r.standby; s.checked != 0 || len(s.released) != 0 {
			t.Errorf("%d bytes and %d released envelopes are still counted", s.checked, len(s.released))
		}
	}
}

func TestAnAccountThatStopsSendingCopiesIsStillCarriedInOrder(t *testing.T) {
	if knownbug.Open(t, 253, "were carried in the order") {
		return
	}
	r := newRig(t)
	r.standBy()
	r.carried = nil
	r.requireCarriedInOrder(r.sendEvery(150*unit.Millisecond, 50))
}

func TestALiarThatEchoesALaneCannotReorderAnAccountsEnvelopes(t *testing.T) {
	if knownbug.Open(t, 253, "were carried in the order") {
		return
	}
	r := newRig(t)
	r.total = 60 * rate
	r.wait(tick)
	var sent []*envelope.Envelope
	for range 20 {
		before := len(r.carried)
		sent = append(sent, r.sendEvery(150*unit.Millisecond, 1)...)
		for _, e := range r.carried[before:] {
			r.hearHigherLane(e)
		}
	}
	r.requireCarriedInOrder(sent)
}

// The first failover leaves a trial waiting. The second brings envelopes that the other lane has carried, unheard as yet.
func TestASecondFailoverKeepsAnAccountsEnvelopesInOrder(t *testing.T) {
	if knownbug.Open(t, 253, "were carried in the order") {
		return
	}
	r := newRig(t)
	r.total = 60 * rate
	r.wait(tick)
	sent := r.sendEvery(150*unit.Millisecond, 1)
	r.hearHigherLane(sent[0])
	r.wait(5 * unit.Second)

	resent := r.sendEvery(0, 3)
	sent = append(sent, resent...)
	r.wait(3 * unit.Second)
	r.Heard(higherLane(), r.now, resent, r.now)
	sent = append(sent, r.sendEvery(150*unit.Millisecond, 10)...)
	r.requireCarriedInOrder(sent)
}
