package engine

import (
	"slices"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
)

// storedBytes is the size of all that a validator's consensus database holds.
func (w *network) storedBytes(v int) (bytes int) {
	it, err := w.engines[v].stores.DB().Iterator(nil, nil)
	if err != nil {
		w.t.Fatal(err)
	}
	defer it.Close()
	for ; it.Valid(); it.Next() {
		bytes += len(it.Key()) + len(it.Value())
	}
	return bytes
}

// A validator jumps whenever it has been down for about a minute.
func TestBlocksFromBeforeAJumpArePrunedLikeAnyOthers(t *testing.T) {
	for name, jumps := range map[string]bool{"control": false, "jump": true} {
		t.Run(name, func(t *testing.T) {
			const keep, blockBytes = 2 * pruneEvery, 32 << 10
			w := newNetwork(t, 4)
			for i := range w.configs {
				w.apps[i].pace, w.apps[i].blockBytes = 0, blockBytes
				w.configs[i].Absent = func(v int) bool { return v == 3 }
			}
			w.configs[3].KeepBlocks = keep
			w.start(w.all()...)
			w.reach(keep+pruneEvery, w.all()...)
			w.engines[3].Stop()
			had := w.apps[3].height()
			w.reach(had+pruneEvery, 0, 1, 2)

			if jumps {
				w.apps[3].onApply = func(Decided) error { <-w.engines[3].ctx.Done(); return w.engines[3].ctx.Err() }
				w.start(3)
				to := w.apps[1].height() - 2
				if err := w.engines[3].PrepareJump(t.Context(), uint64(to)); err != nil {
					t.Fatal(err)
				}
				w.engines[3].Stop()
				w.apps[1].mu.Lock()
				w.apps[3].roots, w.apps[3].blocks, w.apps[3].durable = slices.Clone(w.apps[1].roots), slices.Clone(w.apps[1].blocks), to
				w.apps[1].mu.Unlock()
				w.apps[3].onApply = nil
			}
			w.start(3)
			w.reach(w.apps[1].height()+3*keep, 3)

			old := 0
			for height := 1; height <= had; height++ {
				if _, err := w.engines[3].Block(uint64(height)); err == nil {
					old++
				}
			}
			if old > 0 {
				t.Errorf("at height %d, with keep_blocks = %d, it still stores %d whole blocks from height %d and below",
					w.apps[3].height(), keep, old, had)
			}
		})
	}
}

func TestTheConsensusStoreStopsGrowingWithKeepBlocks(t *testing.T) {
	const keep, validators = 2 * pruneEvery, 4
	w := newNetwork(t, validators)
	for i := range w.configs {
		w.configs[i].KeepBlocks, w.apps[i].pace = keep, 0
	}
	w.start(w.all()...)
	const from, to = 8 * keep, 32 * keep
	w.reach(from, 0)
	before := w.storedBytes(0)
	w.reach(to, 0)
	if after := w.storedBytes(0); after > 2*before {
		t.Errorf("with keep_blocks = %d, the store grew from %d bytes at height %d to %d at height %d: %d for each block, with %d validators",
			keep, before, from, after, to, (after-before)/(to-from), validators)
	}
}

// By default CometBFT spares the header and the commit of a block that is under 48 hours old when it is pruned.
// With 60 validators those are about 7 kB a block.
func TestKeepBlocksBoundsTheBlockStore(t *testing.T) {
	w := newNetwork(t, 1)
	w.configs[0].KeepBlocks, w.apps[0].pace = 64, 0
	keysAt := func(height int) (keys int) {
		w.start(0)
		w.reach(height, 0)
		defer w.engines[0].Stop()
		all, err := dbm.NewPrefixDB(w.engines[0].stores.DB(), []byte("b/")).Iterator(nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer all.Close()
		for ; all.Valid(); all.Next() {
			keys++
		}
		return keys
	}
	// A pruning is due every pruneEvery blocks, and a block has six keys or so.
	if early, late := keysAt(200), keysAt(1200); late > early+20*pruneEvery {
		t.Errorf("with 64 blocks kept, the store has %d keys at height 200 and %d at height 1200", early, late)
	}
}
