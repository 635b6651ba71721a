package node

// This file offers the backfill the past that lies beside the node's own stores: the copies that its manifest names.

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// offerLenders tells the backfill whom to ask for what the peers lack.
func (n *node) offerLenders() {
	n.backfill.AskValidators = n.askValidators
	n.backfill.Imported = n.imported
	n.backfill.OpenCopies = n.openCopies
	n.backfill.Followers = func() []backfill.Follower {
		if server := n.followServer.Load(); server != nil {
			return server.Followers()
		}
		return nil
	}
}

// imported is read for each use, since the operator may add to it at any time.
func (n *node) imported() map[unit.Height]unit.Hash {
	hashes := map[unit.Height]unit.Hash{}
	if m, err := n.data().Manifest(); err == nil {
		for height, text := range m.Imported {
			if hash, _ := hex.DecodeString(text); len(hash) == len(unit.Hash{}) {
				hashes[height] = unit.Hash(hash)
			}
		}
	}
	return hashes
}

// ImportBlock has a node take a block, and those that it descends from, though no headers lead to it from the node's own.
// It replaces an earlier import of that height. The node may be running.
func ImportBlock(cfg Config, height unit.Height, hash unit.Hash) error {
	if err := cfg.checkCommand(); err != nil {
		return err
	} else if !cfg.data().Has(archiveDir) {
		return fmt.Errorf("%s has no blocks: %w", cfg.Dir, fs.ErrNotExist)
	}
	return cfg.data().Update(func(m *manifest.Manifest) error {
		if m.Imported == nil {
			m.Imported = map[unit.Height]string{}
		}
		m.Imported[height] = hash.String()
		return nil
	})
}

func (n *node) openCopies() (copies []backfill.Copy) {
	m, err := n.data().Manifest()
	if err != nil {
		m = n.manifest
	}
	for _, listed := range slices.Backward(m.Copies) {
		folder := datadir.Folder(n.data().Path(listed.Folder))
		if folder.HasOnlyOtherStores() {
			continue
		}
		c, err := n.openCopy(folder)
		if err != nil { // Its damage may be why it is there, and must not count against the stores in use.
			n.Logger.Warn("a copy of the past cannot be read, so nothing is taken from it", "folder", folder, "err", err)
			continue
		}
		c.IsBelieved = listed.Why == manifest.Restored
		copies = append(copies, c)
	}
	return copies
}

func (n *node) openCopy(folder datadir.Folder) (backfill.Copy, error) {
	if err := folder.Check(n.label()); errors.Is(err, manifest.ErrOtherGenesis) || errors.Is(err, manifest.ErrOtherUpgrade) {
		return backfill.Copy{}, err
	}
	old, err := archive.OpenCopy(folder.Path(archiveDir), n.coldStore)
	if err != nil {
		return backfill.Copy{}, err
	}
	blocks, engineErr := storage.OpenCopy(folder.Path(engineDir)) // An observer's copy has none.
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

// freeOrphans finishes the removal of a copy whose stores were only links, whenever the node has all of the past.
func (n *node) freeOrphans(ctx context.Context) error {
	for {
		if err := watch.Sleep(ctx, time.Second); err != nil {
			return err
		}
		if len(n.data().Orphans()) == 0 {
			continue
		}
		if r := n.report(); r.Started && r.Ledger.Current && r.WhyNotWhole() == "" {
			removed, err := n.data().RemoveOrphans()
			n.Logger.Info("deleted what had been set aside within a store, since its copy was removed", "folders", removed, "err", err)
		}
	}
}

// Reclaim makes a copy of the past from the node's cold store alone, where the node finds it. The node may be running.
// It returns that folder, its newest block, and the store's damaged files.
func Reclaim(ctx context.Context, cfg Config) (folder string, newest unit.Height, damaged []string, err error) {
	backend, err := cfg.Settings.Store.Backend()
	data := cfg.data()
	if err := cmp.Or(err, cfg.checkCommand()); err != nil {
		return "", 0, nil, err
	}
	store, isNamed := backend.(coldstore.Lister)
	if !isNamed {
		return "", 0, nil, fmt.Errorf("%w: store.location names no cold store", config.ErrInvalid)
	}
	name := data.NewName(manifest.Lent)
	if newest, damaged, err = archive.Reclaim(ctx, data.Path(name, archiveDir), store); err == nil && newest == 0 {
		err = fmt.Errorf("%w: the store at store.location has no block that can be read", config.ErrInvalid)
	}
	if err != nil {
		return "", 0, nil, errors.Join(err, os.RemoveAll(data.Path(name)))
	}
	return data.Path(name), newest, damaged, data.Update(func(m *manifest.Manifest) error {
		m.List(name, manifest.Lent)
		return nil
	})
}
