package engine

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A timekeeper notes the earliest moment from which any block was said to be due.
type timekeeper struct {
	trusting
	firstDue atomic.Pointer[time.Time]
}

func (k *timekeeper) Awaiting(_ int, _ uint64, waited time.Duration) time.Duration {
	due := time.Now().Add(-waited)
	k.firstDue.CompareAndSwap(nil, &due)
	return time.Hour
}

// No proposer can sign until a quorum has started and its sign guard has cleared the height.
func TestTheWaitForAQuorumToStartIsNotHeldAgainstTheFirstProposer(t *testing.T) {
	w := newNetwork(t, 4)
	others, judge, keeper := w.rotation()[:3], w.rotation()[3], new(timekeeper)
	w.configs[judge].Monitor = keeper
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	for v := range w.configs {
		w.configs[v].ProposeTimeout = time.Hour
		w.apps[v].onPropose = func(int32) { <-released }
	}
	w.start(judge)
	await(t, "its wait for the first block", func() bool { return w.engines[judge].waiting.Load() != nil })
	w.engines[judge].state.GetRoundState() // This returns once consensus has finished beginning the round.
	time.Sleep(2 * proposalPoll)
	othersStarted := time.Now()
	w.start(others...)

	await(t, "the proposer to be timed", func() bool { return keeper.firstDue.Load() != nil })
	if early := othersStarted.Sub(*keeper.firstDue.Load()); early > 0 {
		t.Errorf("the block was due %v before its proposer started", early)
	}
}
