package engine

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/rota"
)

// Validators 0 and 1 object to validator 3's blocks. The other two are f+1 and would do to back one, but not to waive that.
func TestABlockCommitsOverAnObjectionOnlyWithTheWaiversPrevotes(t *testing.T) {
	const unfairBytes, heights = 7, 9
	for objectors, commits := range map[int]bool{1: true, 2: false} {
		w := anotherNetwork(t, 4)
		w.apps[3].blockBytes = unfairBytes
		for v := range objectors {
			w.configs[v].Waiver = func(uint64) int64 { return 3 }
			w.configs[v].Fair = func(ctx context.Context, offer Offer) bool {
				if offer.Proposer != 3 || len(offer.Txs[1]) != unfairBytes {
					return true
				}
				<-ctx.Done()
				return false
			}
		}
		for v := range w.configs {
			w.configs[v].ProposeTimeout = 500 * time.Millisecond
		}
		w.start(w.all()...)
		hasCommitted := func() bool {
			for height := w.apps[0].height(); height > 0; height-- {
				if d, _ := w.apps[0].block(height); d.Proposer == 3 {
					return true
				}
			}
			return false
		}
		if commits {
			await(t, "a block that one validator objects to", hasCommitted)
		} else if w.reach(heights, w.all()...); hasCommitted() {
			t.Error("a block has committed that two of four object to")
		}
	}
}

// bookless is a validator that could witness no cut.
type bookless struct{ trusting }

func (bookless) Activity(int) rota.Activity { return rota.Unable }

// With one down, the block needs the objector. Nothing that it is catching up on could change its mind.
func TestAnObjectorWithNoBookDoesNotDrawARoundOut(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	live := w.rotation()[:3]
	var hasObjected atomic.Bool
	objector := &w.configs[live[2]]
	objector.ProposeTimeout = time.Hour // which is also how long its clock may stop
	objector.Monitor, objector.Waiver = bookless{}, func(uint64) int64 { return 3 }
	objector.Fair = func(ctx context.Context, offer Offer) bool {
		if offer.Proposer == live[2] || hasObjected.Load() {
			return true
		}
		if ctx.Err() == nil {
			<-ctx.Done()
			hasObjected.Store(true)
		}
		return false
	}
	w.start(live...)
	await(t, "the end of the round with the objection", hasObjected.Load)
}

func TestALockProofKeepsTheNewestPolkaOfItsHeight(t *testing.T) {
	record := filepath.Join(t.TempDir(), lastSignatureFile)
	for _, step := range []struct {
		height      int64
		round, kept int32
	}{{5, 2, 2}, {5, 1, 2}, {5, 4, 4}, {6, 0, 0}} {
		if err := openLockProof(record).keep(&cmtproto.Commit{Height: step.height, Round: step.round}); err != nil {
			t.Fatal(err)
		}
		if kept := openLockProof(record).at(step.height); kept == nil || kept.Round != step.kept {
			t.Errorf("after %+v the file has %v", step, kept)
		}
	}
	if err := os.Truncate(record+lockProofSuffix, 33); err != nil {
		t.Fatal(err)
	}
	if kept := openLockProof(record).at(6); kept != nil {
		t.Errorf("a torn file gives %v", kept)
	}
}
