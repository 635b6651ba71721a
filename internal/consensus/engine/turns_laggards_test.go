package engine

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
)

// busyLater is a validator that begins to match once isBusy is set.
type busyLater struct {
	trusting
	isBusy *atomic.Bool
}

func (b busyLater) Activity(int) rota.Activity {
	if b.isBusy.Load() {
		return rota.Matching
	}
	return rota.Idle
}

// With f down, the block needs a validator that can begin on it only after its clock has run out.
func TestTheLastTimeoutOfARoundStopsAsTheFirstDoes(t *testing.T) {
	w := newNetwork(t, 4)
	live := w.rotation()[:3]
	const timeout = time.Second
	for _, v := range live {
		w.configs[v].ProposeTimeout = time.Hour
	}
	laggard, isBusy := &w.configs[live[2]], new(atomic.Bool)
	laggard.ProposeTimeout, laggard.Monitor, laggard.TwoHonest = timeout, busyLater{isBusy: isBusy}, math.MaxInt64
	laggard.Saves = func(ctx context.Context, _ [][]byte) bool { return watch.Sleep(ctx, 2*timeout) == nil }
	w.apps[live[0]].onPropose = func(int32) {
		time.Sleep(2 * timeout)
		isBusy.Store(true)
	}
	w.start(live...)
	w.requireFirstRounds(1, live)
}

// No clock runs here, so only the rule on caught liars can end the round.
func TestProposerThatIsShunnedIsNotWaitedFor(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	others, liar := w.rotation()[:3], w.rotation()[3]
	for _, v := range others {
		w.configs[v].ProposeTimeout, w.configs[v].Monitor = time.Hour, matching{}
		w.configs[v].Shunned = func(v int) bool { return v == liar }
	}
	stalled := make(chan struct{})
	defer close(stalled)
	w.apps[liar].onPropose = func(int32) { <-stalled }
	w.start(w.all()...)
	w.reach(4, others...)
}

// It has left no evidence, and a proposer that counts on it takes a cut that too few can save.
func TestAPeerThatVotesOnlyInFirstRoundsIsNotCountedOn(t *testing.T) {
	const self, deserter = 0, 1
	seen := &seenVotes{highest: make([]highestSigned, 2)}
	seen.sent.lastAye, seen.highest[deserter].lastAye = position{height: 9, round: 3}, position{height: 8}
	if seen.voters(self, 10)[deserter] {
		t.Error("it deserted the last height, and still counts as a voter")
	}
}
