package engine

import (
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// allOutlived has every height outlived, and gives one verdict on all blocks.
type allOutlived struct {
	verdict atomic.Pointer[error]
	checks  atomic.Int64
}

func (*allOutlived) IsOutlived(unit.Height) bool { return true }

func (a *allOutlived) CheckAncestry(unit.Height, []byte) error {
	a.checks.Add(1)
	return *a.verdict.Load()
}

// Three validators go on deciding blocks, although the fourth knows that they have retired.
func TestOutlivedValidatorsDecideNothingByTheirSignatures(t *testing.T) {
	w, ancestry := newNetwork(t, 4), new(allOutlived)
	w.useRota(1)
	w.configs[3].Ancestry = ancestry
	ancestry.verdict.Store(&handover.ErrUntraced)
	w.start(w.all()...)
	for _, verdict := range []error{handover.ErrUntraced, handover.ErrNoAncestor} {
		ancestry.verdict.Store(&verdict)
		checks := ancestry.checks.Load()
		w.reach(w.apps[0].height()+3, 0, 1, 2)
		await(t, "it to be sent a block", func() bool { return ancestry.checks.Load() > checks+2 })
		if height := w.apps[3].height(); height > 0 {
			t.Fatalf("it applied %d blocks, although %v", height, verdict)
		}
	}
	ancestry.verdict.Store(new(error))
	w.reach(w.apps[0].height(), 3)
}
