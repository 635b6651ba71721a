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

// The other lane is busy, and carries copies of another account's envelopes.
func TestEnvelopesThatGoToOneValidatorKeepTheirOrder(t *testing.T) {
	for _, pause := range []unit.Time{0, 150 * unit.Millisecond, unit.Second} {
		r := newRig(t)
		r.total = 60 * rate
		r.wait(tick)
		var sent []*envelope.Envelope
		for range 10 {
			sent = append(sent, r.sendEvery(pause, 5)...)
			copied := r.envelope(2, place)
			_ = r.offer(copied)
			r.hearHigherLane(copied)
		}
		r.wait(2 * unit.Second)
		r.carried = slices.DeleteFunc(r.carried, func(e *envelope.Envelope) bool { return e.Account != account(1) })
		r.requireCarriedInOrder(sent)
	}
}

// Each time, the lane that the trader left turns out to have carried three of its envelopes too.
func TestAFailoverThatIsOverLeavesLaterEnvelopesInOrder(t *testing.T) {
	for _, pause := range []unit.Time{0, 150 * unit.Millisecond, unit.Second} {
		r := newRig(t)
		r.total = 60 * rate
		r.wait(tick)
		var sent []*envelope.Envelope
		for range 3 {
			resent := r.sendEvery(pause, 3)
			r.Heard(higherLane(), r.now, resent, r.now)
			r.wait(patience + tick)
			sent = slices.Concat(sent, resent, r.sendEvery(pause, 10))
		}
		r.requireCarriedInOrder(sent)
	}
}

func TestAnEnvelopeJustAfterAFailoverIsNotOvertaken(t *testing.T) {
	if knownbug.Open(t, 253, "were carried in the order") {
		return
	}
	r := newRig(t)
	r.total = 60 * rate
	r.wait(tick)
	resent := r.sendEvery(tick, 3)
	r.Heard(higherLane(), r.now, resent, r.now)
	r.requireCarriedInOrder(append(resent, r.sendEvery(tick, 10)...))
}

func TestAnAccountThatStopsSendingCopiesKeepsItsOrder(t *testing.T) {
	for _, silence := range []unit.Time{0, patience - unit.Second, 60 * unit.Second} {
		r := newRig(t)
		r.standBy()
		r.wait(silence)
		r.carried = nil
		r.requireCarriedInOrder(r.sendEvery(tick, 40))
	}
}

// It would wait for its check once it was to be carried, and the account's later envelopes would not.
func TestACopyIsNotHeldUnchecked(t *testing.T) {
	r := newRig(t)
	r.standBy()
	if kept, _ := r.Keep(r.envelope(1, place), r.now); kept {
		t.Error("it was kept")
	}
}

func TestAnEnvelopeThatIsHeldInVainIsCarriedOnce(t *testing.T) {
	const pause = 150 * unit.Millisecond
	for name, send := range map[string]func(*rig) []*envelope.Envelope{
		"the account stops sending copies": func(r *rig) []*envelope.Envelope {
			r.standBy()
			r.carried = nil
			return r.sendEvery(pause, 50)
		},
		"a liar echoes the lane": func(r *rig) (sent []*envelope.Envelope) {
			for range 20 {
				before := len(r.carried)
				sent = append(sent, r.sendEvery(pause, 1)...)
				r.Heard(higherLane(), r.now, r.carried[before:], r.now)
			}
			return sent
		},
		"the trader fails over again and again": func(r *rig) (sent []*envelope.Envelope) {
			for range 3 {
				resent := r.sendEvery(pause, 3)
				r.wait(3 * unit.Second)
				r.Heard(higherLane(), r.now, resent, r.now)
				sent = slices.Concat(sent, resent, r.sendEvery(pause, 10))
			}
			return sent
		},
	} {
		r := newRig(t)
		r.total = 60 * rate
		r.wait(tick)
		sent := send(r)
		r.wait(commitWait + 2*tick)
		slices.SortFunc(r.carried, func(x, y *envelope.Envelope) int { return slices.Index(sent, x) - slices.Index(sent, y) })
		if !slices.Equal(r.carried, sent) || r.standby.checked != 0 {
			t.Errorf("%s: %d envelopes were carried for %d sent, and %d bytes are still held", name, len(r.carried), len(sent), r.standby.checked)
		}
	}
}
