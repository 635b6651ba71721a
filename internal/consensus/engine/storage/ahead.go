package storage

// A large block takes long to store, and the app may not have it until then. So its parts are written while the
// precommits travel, and the disk has nothing else to do. They count for nothing until the block's header is stored,
// since nobody looks for parts without one.

import (
	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// minPartsAhead is the size from which a block is worth a sync of its own.
const minPartsAhead = 5

// earlyParts are those of the block that is likely to be the next.
type earlyParts struct {
	height  int64
	header  types.PartSetHeader
	written chan struct{} // closed once err is set
	err     error
}

// WriteAhead begins to store the parts of a block that is likely to be the next. It is for the goroutine that saves blocks,
// which must do so through SavingBlocks.
func (s *Stores) WriteAhead(height int64, parts *types.PartSet) {
	isFirstGuess := s.ahead == nil // A second is rare, and would have to wait for the first.
	if !isFirstGuess || parts.Total() < minPartsAhead || height != s.Blocks.Height()+1 || s.Blocks.LoadBlockMeta(height) != nil {
		return
	}
	early := &earlyParts{height: height, header: parts.Header(), written: make(chan struct{})}
	s.ahead = early
	go func() {
		defer close(early.written)
		early.err = comet.WriteParts(s.blockDB, height, parts)
	}()
}

// SavingBlocks returns the block store for consensus.
func (s *Stores) SavingBlocks() sm.BlockStore { return savingBlocks{s.Blocks, s} }

type savingBlocks struct {
	sm.BlockStore
	stores *Stores
}

// SaveBlock panics at an error of the disk, as CometBFT's does.
func (b savingBlocks) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	if early := b.stores.ahead; early != nil {
		b.stores.ahead = nil
		<-early.written
		if early.err == nil && early.height == block.Height && parts.HasHeader(early.header) {
			parts = comet.BlankParts(early.header)
		} else if err := b.stores.dropEarlyParts(); err != nil {
			panic(err)
		}
	}
	b.BlockStore.SaveBlock(block, parts, commit)
}

// dropEarlyParts deletes those of a block that was not decided, or not before the stores were closed.
func (s *Stores) dropEarlyParts() error {
	next := s.Blocks.Height() + 1
	if s.Blocks.LoadBlockMeta(next) != nil {
		return nil
	}
	batch := s.blockDB.NewBatch()
	defer batch.Close()
	for i := 0; ; i++ {
		isStored, err := s.blockDB.Has(comet.PartKey(next, i))
		if err != nil || !isStored && i == 0 {
			return err
		}
		if !isStored {
			return batch.Write()
		}
		if err := batch.Delete(comet.PartKey(next, i)); err != nil {
			return err
		}
	}
}

// noBlanks is a block store's database in which a blank part leaves the stored one as it is.
type noBlanks struct{ dbm.DB }

func (db noBlanks) Set(key, value []byte) error {
	if comet.IsBlankPart(key, value) {
		return nil
	}
	return db.DB.Set(key, value)
}

func (db noBlanks) NewBatch() dbm.Batch { return noBlanksBatch{db.DB.NewBatch()} }

type noBlanksBatch struct{ dbm.Batch }

func (b noBlanksBatch) Set(key, value []byte) error {
	if comet.IsBlankPart(key, value) {
		return nil
	}
	return b.Batch.Set(key, value)
}
