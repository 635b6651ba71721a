package admission

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// jump replaces the Queue with one that has no book, as a state sync does.
func (r *rig) jump() {
	cancels, cancelOnly := r.Outstanding(), r.terms.CancelOnly
	r.Queue = New(haltGap, nonceBehind)
	r.SetTerms(Terms{Rate: rate, CutTime: r.now, CancelOnly: cancelOnly})
	for _, c := range cancels {
		r.Inherit(c, r.now)
	}
	r.wait(2 * tick)
}

func TestACancelOutlivesAStateSyncWhereverItWaits(t *testing.T) {
	for name, take := range map[string]func(*rig, *envelope.Envelope){
		"for its turn": func(r *rig, e *envelope.Envelope) { _ = r.Offer(e, r.now) },
		"with priority": func(r *rig, e *envelope.Envelope) {
			r.terms.CancelOnly = true
			r.rest(1, 7)
			_ = r.Offer(e, r.now)
		},
		"for its order to appear": func(r *rig, e *envelope.Envelope) {
			r.terms.CancelOnly = true
			_ = r.offer(e)
			r.wait(unit.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			e := r.envelope(1, cancel(7), cancel(8), place)
			if take(r, e); r.hasCarried(e) {
				t.Fatal("it did not wait")
			}
			if listed := len(r.Outstanding()); listed != 1 {
				t.Errorf("it is listed %d times", listed)
			}
			r.carried = nil
			if r.jump(); len(r.carried) != 1 || !r.hasCarried(e) || !r.carried[0].CancelsOnly {
				t.Errorf("the new lane carried %v, and should carry only the cancels", r.carried)
			}
		})
	}
}

// One bad signature would void the validator's batch at every peer.
func TestAnUncheckedCancelIsStillUncheckedAfterAStateSync(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, cancel(7))
	r.terms.CancelOnly = true
	if kept, _ := r.Keep(e, false, r.now); !kept {
		t.Fatal("a cancel of an unseen order was not kept")
	}
	r.jump()
	r.jump() // while it is due
	due := r.TakeDue()
	if len(due) != 1 || r.hasCarried(e) {
		t.Fatalf("%d are due for a check, and that it was carried is %t", len(due), r.hasCarried(e))
	}
	r.Resume(due[0], r.now)
	if r.wait(tick); !r.hasCarried(e) {
		t.Error("it was not carried after its check")
	}
}
