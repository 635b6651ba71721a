package admission

import (
	"fmt"
	"slices"
	"testing"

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

// The bound on order: whatever other lanes carry, and whatever backups are held, a lane carries the unflagged envelopes
// that it is given in the order in which they came.
func TestUnflaggedEnvelopesKeepTheirOrder(t *testing.T) {
	for name, disturb := range map[string]func(r *rig, sent []*envelope.Envelope){
		"nothing": func(*rig, []*envelope.Envelope) {},
		"the lane that the trader left, or a liar's, carries them too": func(r *rig, sent []*envelope.Envelope) {
			r.Heard(1, r.now, sent, r.now)
		},
		"the account has sent backups": func(r *rig, _ []*envelope.Envelope) {
			e := r.backup(place)
			_ = r.offer(e)
			r.hear(e)
			r.Committed([]*envelope.Envelope{e})
		},
	} {
		for _, pause := range []unit.Time{0, tick, 150 * unit.Millisecond, unit.Second} {
			t.Run(fmt.Sprint(name, ", every ", pause), func(t *testing.T) {
				r := newRoomyRig(t)
				var sent []*envelope.Envelope
				for range 5 {
					some := r.sendEvery(pause, 3)
					disturb(r, some)
					sent = slices.Concat(sent, some, r.sendEvery(pause, 10))
				}
				r.requireCarriedInOrder(sent)
			})
		}
	}
}

func TestAResendThatAnotherLaneHasShownIsNotOvertaken(t *testing.T) {
	r := newRoomyRig(t)
	resent := r.envelope(1, place)
	r.hear(resent)
	_ = r.offer(resent)
	r.requireCarriedInOrder(append([]*envelope.Envelope{resent}, r.sendEvery(tick, 10)...))
}

func TestABackupThatIsHeldInVainIsCarriedOnce(t *testing.T) {
	for _, alsoUnflagged := range []bool{false, true} {
		r := newRoomyRig(t)
		var sent []*envelope.Envelope
		for range 50 {
			e := r.backup(place)
			_ = r.offer(e)
			if alsoUnflagged {
				unflagged := *e
				unflagged.IsBackup = false
				e = &unflagged
				_ = r.offer(e)
			}
			sent = append(sent, e)
			r.wait(150 * unit.Millisecond)
		}
		r.requireCarriedInOrder(sent)
		if r.standby.checked != 0 {
			t.Errorf("%d bytes are still held", r.standby.checked)
		}
	}
}
