package engine

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

func TestProposerThatGoesAbsentIsNotWaitedFor(t *testing.T) {
	w := newNetwork(t, 4, 0)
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

func TestWrongAbsentCostsOnlyTime(t *testing.T) {
	w := newNetwork(t, 4, 0)
	for i := range w.configs {
		w.configs[i].Absent = func(int) bool { return true }
	}
	w.start(w.all()...)
	w.reach(3, w.all()...)
}

func TestAppErrorSurfaces(t *testing.T) {
	w := newNetwork(t, 4, 0)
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
	w := newNetwork(t, 4, 0)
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

func TestSilentEventBusNeverBlocks(t *testing.T) {
	bus, err := silentEventBus()
	for range 1000 {
		err = errors.Join(err, bus.PublishEventVote(types.EventDataVote{}))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestMarkWALKeepsOnlyALogThatHasTheMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wal", "wal")
	has := func(height int64) (found bool) {
		err := withWAL(path, func(wal *consensus.BaseWAL) error {
			rest, ok, err := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{})
			if found = ok; ok {
				return rest.Close()
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		return found
	}
	if err := markWAL(path, 5); err != nil || !has(5) {
		t.Fatalf("a new log was not marked: %v", err)
	}
	err := withWAL(path, func(wal *consensus.BaseWAL) error { return wal.WriteSync(consensus.EndHeightMessage{Height: 6}) })
	if err = errors.Join(err, markWAL(path, 6)); err != nil || !has(5) || !has(6) {
		t.Fatalf("a marked log was not left alone: %v", err)
	}
	if err := markWAL(path, 9); err != nil || !has(9) {
		t.Fatalf("the mark is missing after block sync: %v", err)
	}
}

// stepWatcher notes one peer's word that it is committing the first block, and any lost peer.
type stepWatcher struct {
	p2p.Reactor
	deaf               bool
	watched            p2p.ID
	announced, dropped *atomic.Bool
}

func (s stepWatcher) Receive(e p2p.Envelope) {
	if s.deaf {
		return
	}
	s.Reactor.Receive(e)
	if m, ok := e.Message.(*cmtcons.NewRoundStep); ok && e.Src.ID() == s.watched && m.Height == 1 && m.Step == uint32(cstypes.RoundStepCommit) {
		s.announced.Store(true)
	}
}

func (s stepWatcher) RemovePeer(peer p2p.Peer, reason any) {
	s.dropped.Store(true)
	s.Reactor.RemovePeer(peer, reason)
}

// A validator that hears no votes must fetch its blocks. Votes are flooded here, so that every step is announced.
func TestFetchingTheFirstBlockCostsNoConnection(t *testing.T) {
	const deaf = 3
	w := newNetwork(t, 6, 4)
	var announced, dropped atomic.Bool
	for i := range w.configs {
		w.configs[i].Absent = func(v int) bool { return v == deaf }
		w.configs[i].Tap = func(r p2p.Reactor) p2p.Reactor {
			return stepWatcher{r, i == deaf, w.configs[i].peerID(deaf), &announced, &dropped}
		}
	}
	w.start(w.all()...)
	await(t, "its announcement", announced.Load)
	if w.reach(3, deaf); dropped.Load() {
		t.Error("a peer was disconnected")
	}
}
