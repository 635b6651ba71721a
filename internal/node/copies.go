package node

// This file offers the backfill the past that lies beside the node's own stores: in data that was set aside as damaged,
// that a restore has replaced, or that an operator has unpacked there.

import (
	"io/fs"
	"os"
	"path"

	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// copies lists the folders within d that have an archive, whatever their names.
func (d dataFolder) copies() (folders []dataFolder) {
	archives, _ := fs.Glob(os.DirFS(string(d)), "*/"+archiveDir) // fails only for a bad pattern
	for _, name := range archives {
		folders = append(folders, dataFolder(d.path(path.Dir(name))))
	}
	return folders
}

// offerLenders tells the backfill whom to ask for what the peers lack.
func (n *node) offerLenders() {
	n.backfill.HasCopies = func() bool { return len(dataFolder(n.Dir).copies()) > 0 }
	n.backfill.OpenCopies = n.openCopies
	n.backfill.Followers = func() []backfill.Follower {
		if server := n.followServer.Load(); server != nil {
			return server.Followers()
		}
		return nil
	}
}

func (n *node) openCopies() (copies []backfill.Copy) {
	for _, folder := range dataFolder(n.Dir).copies() {
		c, err := n.openCopy(folder)
		if err != nil { // Its damage may be why it is there, and must not count against the stores in use.
			n.Logger.Warn("a copy of the past cannot be read, so nothing is taken from it", "folder", folder, "err", err)
			continue
		}
		copies = append(copies, c)
	}
	return copies
}

func (n *node) openCopy(folder dataFolder) (backfill.Copy, error) {
	if err := CheckGenesis(string(folder), n.Genesis); err != nil {
		return backfill.Copy{}, err
	}
	old, err := archive.OpenCopy(folder.path(archiveDir), n.coldStore)
	if err != nil {
		return backfill.Copy{}, err
	}
	blocks, engineErr := storage.OpenCopy(folder.path(engineDir)) // An observer's copy has none.
	txs := func(height unit.Height) ([][]byte, error) {
		record, err := old.Block(height)
		if err != nil {
			return nil, err
		}
		if txs, err := old.Txs(record); err == nil || engineErr != nil {
			return txs, err
		}
		return blocks.Txs(uint64(height))
	}
	return backfill.Copy{Archive: old, Txs: txs, Close: func() {
		_ = old.Close() // Nothing was written to either.
		if engineErr == nil {
			_ = blocks.Close()
		}
	}}, nil
}
