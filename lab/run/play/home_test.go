package play

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/lab/record"
)

// sendAway moves the accounts of validator 0 for a failure that was so long ago, and returns them.
func (r *rig) sendAway(ago time.Duration) (moved []*account) {
	r.locked(func() {
		for _, a := range r.accounts {
			if a.lines[0].validator == 0 && r.reads(a) {
				a.route.Patience = time.Second // The player's own stays long, so that no account fails over.
				r.connect(a, r.leave(a, homing.Failed, time.Now().Add(-ago)), time.Now())
				moved = append(moved, a)
			}
		}
	})
	if len(moved) == 0 {
		r.Fatal("validator 0 has no accounts")
	}
	return moved
}

func TestAccountsGoBackToAReadyValidatorAndMissNothing(t *testing.T) {
	r := newRig(t, patientClients)
	var moved []*account
	r.play(func() { moved = r.sendAway(time.Minute) })
	if slices.ContainsFunc(moved, (*account).hasMoved) {
		t.Errorf("of %d accounts, some did not go back", len(moved))
	}
	r.checkLeft(1, record.Returned)
	r.checkSent()
	r.checkFills()
}

func TestAccountsStayAwayFromAValidatorThatIsNotReady(t *testing.T) {
	r := newRig(t, patientClients)
	r.play(func() {
		r.sendAway(time.Minute)
		r.validators[0].silent.Store(true)
	})
	for _, move := range entries[*record.Failover](r) {
		t.Errorf("a move: %+v", move)
	}
}

func TestAnAccountThatGoesBackTakesAlongWhatHasNoOutcome(t *testing.T) {
	r := newRig(t, patientClients)
	r.must(r.Preload(r.Context()))
	a := r.sendAway(0)[0]
	home := &line{wake: make(chan struct{}, 1), ctx: r.Context()}
	r.locked(func() {
		later := a.answeredUpTo + 1
		a.recent = []*request{{firstID: a.answeredUpTo}, {firstID: later}, {firstID: later + 1, refused: true}, {firstID: later + 2}}
		r.goBack([]seeker{{a, a.lines[0]}}, home, time.Now())
		if want := []queued{{a.recent[1], false}, {a.recent[3], false}}; !slices.Equal(home.queue, want) {
			t.Errorf("it sent %v ahead, want %v", home.queue, want)
		}
	})
}
