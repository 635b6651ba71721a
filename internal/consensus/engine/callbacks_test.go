package engine

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

func TestProposerThatGoesAbsentIsNotWaitedFor(t *testing.T) {
	w := newNetwork(t, 4)
	var known atomic.Bool
	for i := range w.configs {
		w.configs[i].ProposeTimeout = time.Hour
		w.configs[i].Absent = func(v int) bool { return v == 3 && known.Load() }
	}
	w.start(0, 1, 2)
	await(t, "everyone to wait for validator 3", func() bool {
		for _, e := range w.engines[:3] {
			if e.Syncing() || e.schedule.proposer(e.schedule.position()) != 3 {
				return false
			}
		}
		return true
	})
	known.Store(true)
	w.reach(10, 0, 1, 2)
}

// Bug 107. To CometBFT, a wall clock that steps back just after a commit is a commit whose time lies ahead.
func TestAClockThatStepsBackDuringACommitDoesNotHoldUpTheNextHeight(t *testing.T) {
	w := newNetwork(t, 1)
	var engine atomic.Pointer[Engine]
	var steppedAt atomic.Uint64
	w.apps[0].onApply = func(d Decided) error {
		if e := engine.Load(); e != nil && steppedAt.Load() == 0 {
			comet.RoundState(e.state).CommitTime = time.Now().Add(time.Hour)
			steppedAt.Store(d.Height)
		}
		return nil
	}
	w.start(0)
	engine.Store(w.engines[0])
	await(t, "the step", func() bool { return steppedAt.Load() > 0 })
	w.reach(int(steppedAt.Load())+2, 0)
}

func TestWrongAbsentCostsOnlyTime(t *testing.T) {
	w := newNetwork(t, 4)
	for i := range w.configs {
		w.configs[i].Absent = func(int) bool { return true }
	}
	w.start(w.all()...)
	w.reach(3, w.all()...)
}

func TestAppErrorSurfaces(t *testing.T) {
	w := newNetwork(t, 4)
	for i := range w.configs {
		w.configs[i].ProposeTimeout = 500 * time.Millisecond
	}
	w.apps[3].onApply = func(d Decided) error {
		if d.Height == 2 {
			return errDisk
		}
		return nil
	}
	w.start(w.all()...)
	if err := w.expectFailure(3); !errors.Is(err, errDisk) {
		t.Errorf("while voting: %v", err)
	}
	if _, err := Start(w.configs[3], w.apps[3]); err == nil || !strings.Contains(err.Error(), errDisk.Error()) {
		t.Errorf("while replaying: %v", err)
	}
	w.reach(7, 0)
	w.configs[3].Dir, w.apps[3].durable = t.TempDir(), 0
	w.start(3)
	if err := w.expectFailure(3); !errors.Is(err, errDisk) || !w.engines[3].Syncing() {
		t.Errorf("while syncing: %v", err)
	}
}

func TestDivergedValidatorFails(t *testing.T) {
	w := newNetwork(t, 4)
	w.apps[3].onApply = func(d Decided) error {
		if d.Height == 2 {
			w.apps[3].mu.Lock()
			defer w.apps[3].mu.Unlock()
			w.apps[3].roots[0][0]++
		}
		return nil
	}
	w.start(w.all()...)
	if err := w.expectFailure(3); !strings.Contains(err.Error(), "AppHash") {
		t.Errorf("got %v, want a complaint about the root", err)
	}
}

// stepWatcher counts the announcements that a block at height 1 is being committed, and notes any lost peer.
type stepWatcher struct {
	p2p.Reactor
	deaf      bool
	announced *atomic.Int32
	dropped   *atomic.Bool
}

func (s stepWatcher) Receive(e p2p.Envelope) {
	if s.deaf {
		return
	}
	s.Reactor.Receive(e)
	if m, ok := e.Message.(*cmtcons.NewRoundStep); ok && m.Height == 1 && m.Step == uint32(cstypes.RoundStepCommit) {
		s.announced.Add(1)
	}
}

func (s stepWatcher) RemovePeer(peer p2p.Peer, reason any) {
	s.dropped.Store(true)
	s.Reactor.RemovePeer(peer, reason)
}

// A validator that hears no votes must fetch its blocks. What CometBFT announces while it takes in the first
// reaches only those who happen to be helping, so the test also sends that announcement to everyone.
func TestFetchingTheFirstBlockCostsNoConnection(t *testing.T) {
	const n, deaf = 6, 3
	w := newNetwork(t, n)
	var announced atomic.Int32
	var dropped atomic.Bool
	for i := range w.configs {
		w.configs[i].Absent = func(v int) bool { return v == deaf }
		w.configs[i].Tap = func(r p2p.Reactor) p2p.Reactor { return stepWatcher{r, i == deaf, &announced, &dropped} }
	}
	w.start(w.all()...)
	w.reach(3, deaf)
	announced.Store(0)
	step := &cmtcons.NewRoundStep{Height: 1, Step: uint32(cstypes.RoundStepCommit), LastCommitRound: 0}
	w.engines[deaf].direct.sendToAll(p2p.Envelope{ChannelID: consensus.StateChannel, Message: step})
	await(t, "its announcement", func() bool { return announced.Load() > 0 })
	w.reach(w.apps[deaf].height()+2, deaf)
	if dropped.Load() {
		t.Error("a peer was disconnected")
	}
}

// CometBFT sets no propose timeout if a height's block is already waiting when the height begins. That race is too
// rare to bring about here, so the test takes back what the timeout recorded. journal/decisions/testing/adversary.md has a real case.
func TestAPeerIsToldOfAHeightWhoseProposeStepWasSkipped(t *testing.T) {
	w := newNetwork(t, 1)
	w.start(0)
	w.reach(3, 0)
	e := w.engines[0]
	e.Stop() // The test now stands in for the consensus goroutine.

	height := comet.RoundState(e.state).Height
	e.seen.open(height-1, nil)
	e.onIdle()

	var a answer
	e.seen.handBack(0, &a)
	if a.Open != height {
		t.Errorf("it says that height %d is open, but it is at %d", a.Open, height)
	}
}
