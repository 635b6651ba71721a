package engine

import (
	"bytes"
	"slices"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

const (
	// candidatesInMemory bounds the candidates that are ready to be proposed again. A polka is forwarded as its round
	// ends, so the block that is needed is nearly always one of the last few.
	candidatesInMemory = 3
	// candidateBytesOnDisk bounds the older ones. The write-ahead log has the same bound.
	candidateBytesOnDisk = 1 << 30
)

// A candidate is a valid block that has been proposed at the open height, and so may yet be decided.
type candidate struct {
	block *types.Block
	parts *types.PartSet
}

// candidates keeps every candidate of the open height. Liars can hide a polka for any of them, and a validator that
// is locked by that polka may lose its disk. Only those who prevoted for the block then still have it.
//
// Nothing is synced, since the replay of the log finds the candidates again. It is safe for concurrent use.
type candidates struct {
	disk dbm.DB // by the hash of the block's parts

	mu        sync.Mutex
	height    int64
	newest    []candidate // oldest first
	diskBytes int64
}

// openCandidates removes those that an earlier process has left on the disk.
func openCandidates(db dbm.DB) (*candidates, error) {
	c := &candidates{disk: dbm.NewPrefixDB(db, []byte("candidates/"))}
	return c, c.clearDisk()
}

// keep adds a candidate, and forgets those of earlier heights.
func (c *candidates) keep(added candidate) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if added.block.Height < c.height {
		return nil
	}
	if added.block.Height > c.height {
		if err := c.begin(added.block.Height); err != nil {
			return err
		}
	}
	c.newest = slices.DeleteFunc(c.newest, func(kept candidate) bool { return kept.parts.HasHeader(added.parts.Header()) })
	c.newest = append(c.newest, added)
	if len(c.newest) <= candidatesInMemory {
		return nil
	}
	oldest := c.newest[0].parts
	c.newest = slices.Delete(c.newest, 0, 1)
	if c.diskBytes+oldest.ByteSize() > candidateBytesOnDisk {
		return nil
	}
	c.diskBytes += oldest.ByteSize()
	return c.disk.Set(oldest.Hash(), intake.Join(oldest))
}

// begin needs c.mu.
func (c *candidates) begin(height int64) error {
	c.height = height
	c.newest = nil
	if c.diskBytes == 0 {
		return nil
	}
	c.diskBytes = 0
	return c.clearDisk()
}

func (c *candidates) clearDisk() error {
	cursor, err := c.disk.Iterator(nil, nil)
	if err != nil {
		return err
	}
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		if err := c.disk.Delete(cursor.Key()); err != nil {
			return err
		}
	}
	return cursor.Error()
}

// inMemory returns one of the newest candidates.
func (c *candidates) inMemory(id types.BlockID) (found candidate, ok bool) {
	found, ok = c.withParts(id.PartSetHeader.Hash)
	return found, ok && found.parts.HasHeader(id.PartSetHeader) && found.block.HashesTo(id.Hash)
}

func (c *candidates) withParts(hash []byte) (found candidate, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, kept := range c.newest {
		if bytes.Equal(kept.parts.Hash(), hash) {
			return kept, true
		}
	}
	return candidate{}, false
}

// encoded returns any candidate, given the hash of its parts.
func (c *candidates) encoded(hash []byte) ([]byte, error) {
	if kept, ok := c.withParts(hash); ok {
		return intake.Join(kept.parts), nil
	}
	stored, err := c.disk.Get(hash)
	if err == nil && stored == nil {
		return nil, ErrNoBlock
	}
	return stored, err
}
