package engine

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
)

// doubleVotes counts the proofs of double signing that reach a block.
type doubleVotes struct {
	trusting
	count atomic.Int32
}

func (d *doubleVotes) Caught(lie conduct.Lie) {
	if lie.Kind == conduct.DoubleVote {
		d.count.Add(1)
	}
}

// goAhead is an operator who knows that a validator which is down has seen nothing. The validator must be waiting for it.
func (w *network) goAhead(v, height int) {
	w.t.Helper()
	await(w.t, "the validator to wait for just one peer", func() bool {
		return w.apps[v].height() == height && len(w.engines[v].Progress().Unheard) == 1
	})
	if w.engines[v].Voting() {
		w.t.Error("it votes without a go-ahead")
	}
	if err := w.engines[v].GoAhead(uint64(height), 0); err != nil {
		w.t.Fatal(err)
	}
}

// Validator 1 is down, so every vote counts. While 0 is held up, 3 prevotes the
// block, loses its disk, and comes back of a mind to prevote nil.
func TestLostDiskInMidHeightSignsNothingTwice(t *testing.T) {
	for _, disk := range []string{"empty", "old", "snapshot"} {
		t.Run(disk, func(t *testing.T) {
			w, caught := newNetwork(t, 4), new(doubleVotes)
			for i := range w.configs {
				w.configs[i].Absent, w.configs[i].Monitor = func(v int) bool { return v == 1 }, caught
			}
			var armed atomic.Bool
			var held atomic.Int64
			resume := make(chan struct{})
			w.apps[0].onCheck = func(height uint64) error {
				if armed.CompareAndSwap(true, false) {
					held.Store(int64(height))
					<-resume
				}
				return nil
			}
			w.start(0, 2, 3)
			w.reach(3, 0, 2, 3)
			backup, kept := t.TempDir(), 0
			if disk != "empty" {
				w.engines[3].Stop()
				if err := os.CopyFS(backup, os.DirFS(w.configs[3].Dir)); err != nil {
					t.Fatal(err)
				}
				if disk == "snapshot" { // Its record looks true, until a peer hands back the vote.
					if err := w.engines[3].signer.record.SaveAs(filepath.Join(backup, lastSignatureFile), w.configs[3].Validators[3].PubKey); err != nil {
						t.Fatal(err)
					}
				}
				kept = w.apps[3].height()
				w.start(3)
				w.reach(kept+4, 0, 2, 3)
			}

			armed.Store(true)
			await(t, "validator 3 to prevote the held block", func() bool {
				var a answer
				w.engines[2].seen.handBack(3, &a)
				return len(a.Votes) > 0 && a.Votes[0].Height == held.Load() && len(a.Votes[0].BlockID.Hash) > 0
			})
			w.engines[3].Stop()
			var objected atomic.Bool
			w.configs[3].Dir, w.apps[3].durable = backup, kept
			w.configs[3].ProposeTimeout = 200 * time.Millisecond
			w.apps[3].onCheck = func(height uint64) error {
				if int64(height) == held.Load() && !objected.Swap(true) {
					return errors.New("no")
				}
				return nil
			}
			w.start(3)
			w.goAhead(3, int(held.Load())-1)
			await(t, "validator 3 to be asked for that vote again", func() bool {
				return w.engines[3].Voting() && w.engines[3].signer.votedAt(position{height: held.Load()})
			})
			close(resume)
			w.reach(int(held.Load())+6, 0, 2, 3)
			if n := caught.count.Load(); n > 0 {
				t.Errorf("%d reports of a double vote", n)
			}
		})
	}
}

func TestValidatorsThatLostTheChainDoNotBeginAnother(t *testing.T) {
	w := newNetwork(t, 4)
	// Were the survivor to stop with precommits for a block that it lacks, the chain would rightly wait for that block for ever.
	var checked atomic.Int64
	w.apps[0].onCheck = func(height uint64) error { checked.Store(int64(height)); return nil }
	w.sift(0, func(vote *cmtproto.Vote) bool {
		return vote.Type == cmtproto.PrecommitType && vote.Height > max(3, checked.Load())
	})
	w.start(w.all()...)
	w.reach(3, w.all()...)
	for i, e := range w.engines {
		if e.Stop(); i > 0 {
			w.configs[i].Dir, w.configs[i].LostChain, w.apps[i].durable = t.TempDir(), true, 0
			w.configs[i].ProposeTimeout = 500 * time.Millisecond
		}
	}
	w.start(1, 2, 3)
	time.Sleep(3 * signguard.StragglerWait) // ample for a quorum to begin, were it willing
	w.configs[0].Tap = nil
	w.start(0)
	w.reach(w.apps[0].height()+3, w.all()...)
}

// Every validator goes back to an old copy of its data, but keeps its record. They halt, until their operators follow
// "Giving up blocks" in docs/operating/runbook.md.
func TestBlocksThatNobodyHasAreGivenUpOnlyByOperators(t *testing.T) {
	w := newNetwork(t, 4)
	stopAll := func() {
		for _, e := range w.engines {
			e.Stop()
		}
	}
	w.start(w.all()...)
	w.reach(3, w.all()...)
	stopAll()
	backups, kept := make([]string, 4), make([]int, 4)
	for v, cfg := range w.configs {
		backups[v], kept[v] = t.TempDir(), w.apps[v].height()
		if err := os.CopyFS(backups[v], os.DirFS(cfg.Dir)); err != nil {
			t.Fatal(err)
		}
	}
	newestKept := slices.Max(kept)
	w.start(w.all()...)
	for _, e := range w.engines {
		await(t, "each to sign well above the copies", func() bool { return e.signer.last().height > int64(newestKept+4) })
	}
	stopAll()

	for v := range w.configs {
		w.configs[v].Record = filepath.Join(w.configs[v].Dir, lastSignatureFile)
		w.configs[v].Dir, w.apps[v].durable = backups[v], kept[v]
	}
	w.start(w.all()...)
	for _, e := range w.engines {
		await(t, "each to say that it has signed above its blocks", func() bool { return e.Progress().SignedAt > 0 })
	}
	stopAll()

	for _, cfg := range w.configs {
		logs, _ := filepath.Glob(filepath.Join(cfg.Dir, "wal*")) // The pattern is well formed.
		for _, path := range append(logs, cfg.Record) {
			if err := os.RemoveAll(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	w.start(w.all()...)
	w.reach(newestKept+10, w.all()...)
}
