package node

// This file offers the backfill the past that lies beside the node's own stores: in data that was set aside as damaged,
// that a restore has replaced, or that an operator has unpacked there.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// copies lists the folders within d that have an archive, whatever their names. A restore moves those into an earlier-*.
func (d dataFolder) copies() (folders []dataFolder) {
	archives, _ := fs.Glob(os.DirFS(string(d)), "*/"+archiveDir) // fails only for a bad pattern
	buried, _ := fs.Glob(os.DirFS(string(d)), "earlier-*/*-*/"+archiveDir)
	for _, name := range append(archives, buried...) {
		if folder := dataFolder(d.path(path.Dir(name))); !folder.replacedNothing() {
			folders = append(folders, folder)
		}
	}
	return folders
}

// offerLenders tells the backfill whom to ask for what the peers lack.
func (n *node) offerLenders() {
	n.backfill.AskValidators = n.askValidators
	n.backfill.Imported = dataFolder(n.Dir).imported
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

// Reclaim makes a copy of the past from the node's cold store alone, where the node finds it. The node may be running.
// It returns that folder, its newest block, and the store's damaged files.
func Reclaim(ctx context.Context, cfg Config) (folder string, newest unit.Height, damaged []string, err error) {
	backend, err := cfg.Settings.Store.Backend()
	data := dataFolder(cfg.Dir)
	if err := cmp.Or(err, CheckFormat(cfg.Dir), data.checkOwner()); err != nil {
		return "", 0, nil, err
	}
	store, isNamed := backend.(coldstore.Lister)
	if !isNamed {
		return "", 0, nil, fmt.Errorf("%w: store.location names no cold store", config.ErrInvalid)
	}
	if folder, err = os.MkdirTemp(cfg.Dir, "copy-"); err != nil {
		return "", 0, nil, err
	}
	draft := dataFolder(folder).path("draft") // The node does not look at it under this name.
	if newest, damaged, err = archive.Reclaim(ctx, draft, store); err == nil && newest == 0 {
		err = fmt.Errorf("%w: the store at store.location has no block that can be read", config.ErrInvalid)
	}
	if err != nil {
		return "", 0, nil, errors.Join(err, os.RemoveAll(folder))
	}
	return folder, newest, damaged, durable.Rename(draft, dataFolder(folder).path(archiveDir))
}
