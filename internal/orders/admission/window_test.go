package admission

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newWindowRig is one lane of 60, with a window of 2 s that is empty.
func newWindowRig(t *testing.T) *rig {
	r := newRig(t)
	r.total, r.room, r.window = 60*rate, 6*rate, 120*rate
	r.wait(tick)
	return r
}

func (r *rig) fillWindow() {
	r.backlog, r.totalBacklog = 2*rate, r.window
	r.wait(tick)
}

func TestALaneMayUseTheFreeWindowAndAlwaysItsOwnPart(t *testing.T) {
	for _, c := range []struct {
		when                  string
		backlog, totalBacklog unit.Work
		wantPercent           unit.Work
	}{
		{"it has more than its part, and the window has room", 4 * rate, 60 * rate, 100},
		{"liars fill the window", rate, 200 * rate, 100},
		{"its part and the window are both full", 2 * rate, 120 * rate, 12},
	} {
		r := newWindowRig(t)
		r.backlog, r.totalBacklog = c.backlog, c.totalBacklog
		percent := 100 * r.carriesOf(rate, 20*unit.Second, 0) / rate
		if percent < c.wantPercent-2 || percent > c.wantPercent+2 {
			t.Errorf("when %s, the lane goes at %d%% of its share", c.when, percent)
		}
	}
}

func TestALaneIsBackToNormalAsSoonAsABlockEmptiesTheWindow(t *testing.T) {
	r := newWindowRig(t)
	r.fillWindow()
	r.carriesOf(5*rate, 60*unit.Second, 0)
	r.backlog, r.totalBacklog = 0, 0
	for range 2 * unit.Second / tick {
		r.wait(tick)
		for from := range int(rate.During(tick) / 2) {
			if err := r.offer(r.envelope(from, place)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestARevocationPassesAWindowThatHasJustFilled(t *testing.T) {
	r := newWindowRig(t)
	r.fill()
	r.fillWindow()
	revocation := r.envelope(1, envelope.Action{Kind: envelope.RevokeKey})
	if err := r.offer(revocation); err != nil {
		t.Fatal(err)
	}
	r.wait(unit.Second)
	if !r.hasCarried(revocation) {
		t.Error("it has not been carried after a second")
	}
}
