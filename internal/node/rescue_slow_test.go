package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// forget has every validator drop a block, and leaves all stopped, and set to keep every block again.
func (n *comebackNetwork) forget(height uint64) {
	const keepBlocks = 64
	n.pass(0, keepBlocks/2)
	n.stop(0, 1, 2, 3)
	keep := func(blocks uint64) {
		for v := range n.configs {
			n.configs[v].Settings.KeepBlocks = blocks
		}
	}
	hasIt := func(cfg Config) bool {
		a, err := archive.OpenCopy(cfg.data().Path(archiveDir), nil)
		require.NoError(n.t, err)
		defer a.Close()
		_, err = a.Block(unit.Height(height))
		return err == nil
	}
	keep(keepBlocks)
	for slices.ContainsFunc(n.configs, hasIt) {
		n.start(0, 1, 2, 3)
		n.pass(0, keepBlocks-8)
		n.stop(0, 1, 2, 3)
	}
	keep(0)
}

// awaitRescued requires every validator to come to serve a fill with its signed orders.
func (n *comebackNetwork) awaitRescued(height uint64) {
	for _, api := range n.apis {
		await(n.t, "the signed orders", api.GetFill, &pb.GetFillRequest{Height: height, WithOrders: true}, nil)
	}
}

func TestValidatorsGetBackThePastThatOnlyAnObserverHas(t *testing.T) {
	n := newComebackNetwork(t)
	observer, _ := launch(t, n.observerOf(0))
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	height := n.fill(0).Block.Height
	await(t, "the observer's block", observer.GetBlock, &pb.GetBlockRequest{Height: height}, nil)
	n.forget(height)
	n.start(0, 1, 2, 3)
	n.awaitRescued(height)
}

// The transactions are only in the engine's database, and one of the archive's two cannot be opened.
func TestValidatorsGetBackThePastThatOneHasSetAside(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	height := n.fill(0).Block.Height
	n.stop(0)
	old := datadir.Folder(n.backUp(0))
	n.start(0)
	n.forget(height)

	manifests, _ := filepath.Glob(old.Path(archiveDir, "outcomes", "MANIFEST-*"))
	require.NotEmpty(t, manifests)
	for _, manifest := range manifests {
		require.NoError(t, os.Remove(manifest))
	}
	lend(t, n.configs[0], string(old), manifest.Damaged)
	n.start(0, 1, 2, 3)
	n.awaitRescued(height)
}
