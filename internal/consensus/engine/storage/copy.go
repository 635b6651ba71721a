package storage

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/store/kv"
)

// A Copy is the blocks in an engine's folder on which no engine runs. Nothing that it gives has been checked.
type Copy struct{ stores *Stores }

// OpenCopy changes no file. If the database's log is damaged, it goes without the writes that follow the damage.
func OpenCopy(dir string) (*Copy, error) { return OpenCopyOn(nil, dir) }

// OpenCopyOn is OpenCopy on a disk, which is the real one if it is nil.
func OpenCopyOn(disk vfs.FS, dir string) (*Copy, error) {
	return openCopy(dir, kv.Options{FS: disk, ReadOnly: true, Salvage: true})
}

// HasNoBlock reports whether an engine's folder opens with nothing left out, and has no block. It changes no file.
func HasNoBlock(dir string) bool {
	if CheckMigrated(dir) != nil || !has(dir, DatabaseDir) {
		return CheckMigrated(dir) == nil
	}
	c, err := openCopy(dir, kv.Options{ReadOnly: true})
	if err != nil {
		return false
	}
	defer c.Close()
	return c.stores.Blocks.Height() == 0
}

func openCopy(dir string, options kv.Options) (*Copy, error) {
	db, err := kv.Open(filepath.Join(dir, DatabaseDir), options)
	if err != nil {
		return nil, err
	}
	stores, err := storesIn(&database{kv: db, onDamage: func(error) {}})
	if err != nil {
		return nil, err
	}
	return &Copy{stores}, nil
}

// Txs returns the transactions of a block.
func (c *Copy) Txs(height uint64) (txs [][]byte, err error) {
	err = comet.Catch(func() error {
		block := c.stores.Blocks.LoadBlock(int64(height))
		if block == nil {
			return ErrNoBlock
		}
		txs = block.Txs.ToSliceOfBytes()
		return nil
	})
	return txs, err
}

// NewestCommit returns the signed header of the last block, encoded.
func (c *Copy) NewestCommit() (commit []byte, err error) {
	err = comet.Catch(func() error {
		top := c.stores.Blocks.Height()
		meta, seen := c.stores.Blocks.LoadBlockMeta(top), c.stores.Blocks.LoadSeenCommit(top)
		if meta == nil || seen == nil {
			return ErrNoBlock
		}
		commit, err = (&types.SignedHeader{Header: &meta.Header, Commit: seen}).ToProto().Marshal()
		return err
	})
	return commit, err
}

// HashOf returns that of a block, or nil if it cannot be read.
func (c *Copy) HashOf(height uint64) (hash []byte) {
	_ = comet.Catch(func() error {
		if commit := c.stores.Blocks.LoadSeenCommit(int64(height)); commit != nil {
			hash = commit.BlockID.Hash
		}
		return nil
	})
	return hash
}

// Agree makes the checks with which a start refuses the stores, beside an app that has that height.
func (c *Copy) Agree(app uint64) error {
	return comet.Catch(func() error {
		state, err := c.stores.State.Load()
		if err != nil {
			return err
		}
		return c.stores.Agree(state, int64(app))
	})
}

// Close releases the folder.
func (c *Copy) Close() error { return c.stores.Close() }
