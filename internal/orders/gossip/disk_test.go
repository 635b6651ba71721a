package gossip

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/cutlog"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// restartWithOneWitness has validator 0 alone save a cut, and then restarts every validator. The cut is yet to commit.
// A read of validator 0's disk waits while stall is held.
func restartWithOneWitness(t *testing.T, stall *sync.RWMutex) (*network, block.Cut) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			stall.RLock()
			defer stall.RUnlock()
		}
		return nil
	}))
	net := newNetwork(t, 4, func(cfg *Config) {
		if cfg.Self != 0 {
			return
		}
		var err error
		if cfg.Cuts, err = cutlog.Open(disk, "/cuts"); err != nil {
			t.Fatal(err)
		}
	})
	cut := net.choose(0, net.publish(1)...)
	if err := net.nodes[0].SaveCommitted(1, net.cut(), cut)(); err != nil {
		t.Fatal(err)
	}
	for _, node := range net.nodes {
		node.stop()
	}
	for i := range net.nodes {
		net.start(i)
		net.nodes[i].Followed(0, net.cut())
	}
	return net, cut
}

func TestACutThatCommitsOnlyAfterARestartIsReadFromTheOwnDisk(t *testing.T) {
	t.Parallel()
	net, cut := restartWithOneWitness(t, new(sync.RWMutex))
	for _, peer := range net.nodes[1:] {
		peer.stop()
	}
	witness := net.nodes[0]
	meshtest.Eventually(t, "it has looked at its disk", func() bool { return len(witness.diskWake) == 0 })
	witness.Committed(1, net.ledger.at(cut), nil, 0)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := witness.Read(ctx, net.cut(), cut, 1); err != nil {
		t.Errorf("it cannot read a block whose batches are on its own disk: %v", err)
	}
}

// After a power cut of all, every disk may be slow at once. Books that were given up then would end in a reset.
func TestABookIsNotGivenUpWhileItsOwnDiskIsBeingRead(t *testing.T) {
	t.Parallel()
	var stall sync.RWMutex
	net, cut := restartWithOneWitness(t, &stall)
	stall.Lock()
	defer stall.Unlock()
	for _, node := range net.nodes {
		node.Committed(1, net.ledger.at(cut), nil, 0)
	}

	// The control has nothing on its disk. Both books count as blank, since those are given up soonest.
	witness, control := net.nodes[0], net.nodes[1]
	const blank = true
	var witnessGaveUp bool
	meshtest.Eventually(t, "the control gives up", func() bool {
		witnessGaveUp = witnessGaveUp || witness.Forgotten(1, blank)
		return control.Forgotten(1, blank)
	})
	time.Sleep(blankDoubt.Duration())
	if witnessGaveUp || witness.Forgotten(1, blank) {
		t.Error("it gave up a block whose batches are on its own disk")
	}
}

func TestAValidatorIsLevelOnlyWithASavedBookAndUntilAThirdOfTheBooksAreFarAhead(t *testing.T) {
	g := stepped(4)[0]
	want := func(isLevel bool, when string) {
		t.Helper()
		if g.isLevel() != isLevel {
			t.Errorf("%s, isLevel is %v", when, !isLevel)
		}
	}
	want(false, "with no saved book")
	g.Recall(0, make(block.Cut, 4), nil)
	g.peers[1].book, g.peers[2].book = 1000, 2
	want(true, "on the word of one")
	g.peers[2].book = 1000
	want(false, "on the word of two")
}
