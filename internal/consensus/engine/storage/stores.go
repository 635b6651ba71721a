// Package storage keeps the engine's blocks, and CometBFT's state, on disk. It opens and checks them, prunes them,
// starts them afresh from a later block, and moves them over from the first release's database.
//
// It syncs only to store a block. Whatever else was written is durable with the next block, and
// until then a replay can rebuild it.
package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// ErrDamaged is wrapped by an error that shows the stored bytes to be wrong, as
// opposed to a disk that is full, in use, or of another chain.
var ErrDamaged = errors.New("the consensus data is damaged")

// ErrNoBlock is returned for a height that is still to come, was jumped over, or has been pruned.
var ErrNoBlock = errors.New("no such block")

// Stores are CometBFT's two databases, kept in one. Its file lock keeps a
// second process out of the whole folder.
type Stores struct {
	Blocks *store.BlockStore // It is replaced by RestartAt and RestartAfter.
	State  sm.Store

	db               *database
	blockDB, stateDB dbm.DB
	ahead            *earlyParts // see ahead.go
}

// Open calls onDamage when a read finds any, whoever is reading.
func Open(dir string, logger *slog.Logger, onDamage func(error)) (*Stores, error) {
	db, err := openDatabase(dir, logger, onDamage)
	if err != nil {
		return nil, err
	}
	s, err := storesIn(db)
	if err != nil {
		return nil, err
	}
	if err := comet.Catch(s.dropEarlyParts); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// storesIn closes the database if it fails.
func storesIn(db *database) (*Stores, error) {
	s := &Stores{db: db, blockDB: noBlanks{oneCommit{dbm.NewPrefixDB(db, []byte("b/"))}}, stateDB: dbm.NewPrefixDB(unsynced{db}, []byte("s/"))}
	s.State = sm.NewStore(s.stateDB, sm.StoreOptions{DiscardABCIResponses: true})
	if err := comet.Catch(func() error { s.Blocks = store.NewBlockStore(s.blockDB); return nil }); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// LacksResultOf returns the newest block if the app has it and the state does not. The state store is not synced, so
// a crash may then have taken the block's result too, without which CometBFT cannot bring the state up to the app.
func (s *Stores) LacksResultOf(state sm.State, app int64) *types.BlockMeta {
	if app != s.Blocks.Height() || state.LastBlockHeight != app-1 {
		return nil
	}
	return s.Blocks.LoadBlockMeta(app)
}

// Agree checks the stores against one another, and against the height of the app. A block is synced, with all that was
// stored before it, before the app is given it. So only a disk that lost synced writes fails.
func (s *Stores) Agree(state sm.State, app int64) error {
	base, top := s.Blocks.Base(), s.Blocks.Height()
	if app > top || app < base-1 || state.LastBlockHeight > top || state.LastBlockHeight < top-1 {
		return fmt.Errorf("%w: it has blocks %d to %d and its state is at %d, but the ledger is at %d", ErrDamaged, base, top, state.LastBlockHeight, app)
	}
	if top == 0 {
		return nil
	}
	if err := s.checkNewestBlocks(app); err != nil {
		return err
	}
	for height := max(app, base); height <= state.LastBlockHeight+1; height++ {
		_, err := s.State.LoadValidators(height)
		if err != nil {
			return fmt.Errorf("%w: the validators of block %d: %w", ErrDamaged, height, err)
		}
	}
	return nil
}

// checkNewestBlocks loads each block that the app lacks, and each that a migration may have read from LevelDB's two
// journals. As it opens, LevelDB drops a damaged stretch of a journal without a word, and keeps what follows it.
func (s *Stores) checkNewestBlocks(app int64) error {
	const journalBytes = 16 << 20
	const leastOverhead = 2 << 10 // of a block in the journal: its header, commits and state
	checked := 0
	for height := s.Blocks.Height(); height >= s.Blocks.Base() && (height > app || checked < 2*journalBytes); height-- {
		encoded, _, err := s.EncodedBlock(height)
		if errors.Is(err, ErrNoBlock) {
			return fmt.Errorf("%w: some or all of block %d is missing", ErrDamaged, height)
		} else if err != nil {
			return err
		}
		checked += len(encoded) + leastOverhead
	}
	return nil
}

// DB is the whole database. Keys that begin with b/ and s/ are the stores'.
func (s *Stores) DB() dbm.DB { return s.db }

// Close releases the folder.
func (s *Stores) Close() error { return s.db.Close() }

// LoadState returns the state after the last stored block, having checked that
// it belongs to the chain that begins with first.
func (s *Stores) LoadState(first sm.State) (sm.State, error) {
	state, err := s.State.Load()
	switch {
	case err != nil:
		return state, err
	case state.IsEmpty():
		return first.Copy(), nil
	case state.ChainID != first.ChainID:
		return state, fmt.Errorf("it holds chain %q, not %q", state.ChainID, first.ChainID)
	case !bytes.Equal(state.ConsensusParams.Hash(), first.ConsensusParams.Hash()):
		return state, errors.New("it holds a chain with another limit on block size")
	}
	return state, nil
}

// EncodedBlock returns a block as the bytes that its commit covers, and that commit.
func (s *Stores) EncodedBlock(height int64) (encoded []byte, commit *types.Commit, err error) {
	err = comet.Catch(func() error {
		if commit = s.Blocks.LoadSeenCommit(height); commit == nil {
			return ErrNoBlock
		}
		for i := range int(commit.BlockID.PartSetHeader.Total) {
			part := s.Blocks.LoadBlockPart(height, i)
			if part == nil {
				return ErrNoBlock
			}
			encoded = append(encoded, part.Bytes...)
		}
		return nil
	})
	return encoded, commit, err
}
