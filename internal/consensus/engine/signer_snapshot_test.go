package engine

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// A validator that is rolled back to a snapshot believes its record. A peer that has restarted remembers none of its
// votes, but the peer's newest commit has one that the record lacks.
func TestACommitShowsThatASnapshotIsOld(t *testing.T) {
	const peer = 0
	w := newNetwork(t, 4)
	w.start(w.all()...)
	w.reach(3, w.all()...)
	for _, e := range w.engines {
		e.Stop()
	}
	if err := os.RemoveAll(filepath.Join(w.configs[peer].Dir, "wal")); err != nil { // It may hold votes of the open height.
		t.Fatal(err)
	}
	w.start(peer)
	e := w.engines[peer]
	newest := e.stores.Blocks.LoadSeenCommit(e.stores.Blocks.Height())

	for _, signature := range newest.Signatures {
		v := e.roster.index(signature.ValidatorAddress)
		if signature.BlockIDFlag == types.BlockIDFlagAbsent || v == peer {
			continue
		}
		// The snapshot is from before the first block, and the validator has fetched the blocks since.
		guard := newStatusPoll(w.configs[v], v, newest.Height, signrecord.Record{}, pollNeeds{}).guard
		guard.Hear(peer, e.poll.answer(v, &question{Proven: newest.Height, SignsFrom: guard.SignsFrom()}).forGuard())
		guard.Review(time.Now())
		if guard.Disk() != signguard.Doubted {
			t.Errorf("validator %d believes a record that lacks its signature in the commit of block %d", v, newest.Height)
		}
	}
}
