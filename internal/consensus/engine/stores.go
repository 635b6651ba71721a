package engine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// ErrDamaged is wrapped by an error that shows the stored bytes to be wrong, as
// opposed to a disk that is full, in use, or of another chain.
var ErrDamaged = errors.New("the consensus data is damaged")

// stores are CometBFT's two databases, kept in one. Its file lock keeps a
// second process out of the whole folder.
type stores struct {
	db      *database
	blockDB dbm.DB
	stateDB dbm.DB
	blocks  *store.BlockStore
	state   sm.Store
}

// openStores calls onDamage when a read finds any, whoever is reading.
func openStores(dir string, logger *slog.Logger, onDamage func(error)) (*stores, error) {
	db, err := openDatabase(dir, logger, onDamage)
	if err != nil {
		return nil, err
	}
	s := &stores{db: db, blockDB: dbm.NewPrefixDB(db, []byte("b/")), stateDB: dbm.NewPrefixDB(unsynced{db}, []byte("s/"))}
	s.state = sm.NewStore(s.stateDB, sm.StoreOptions{DiscardABCIResponses: true})
	if err := catch(func() error { s.blocks = store.NewBlockStore(s.blockDB); return nil }); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// HoldsNoBlock reports whether the stores in dir are known to have no block. No engine may be running on them.
func HoldsNoBlock(dir string) bool {
	s, err := openStores(dir, slog.Default(), func(error) {})
	if err != nil {
		return false
	}
	defer s.close()
	return s.blocks.Height() == 0
}

// lacksResultOf returns the newest block if the app has it and the state does not. The state store is not synced, so
// a crash may then have taken the block's result too, without which CometBFT cannot bring the state up to the app.
func (s *stores) lacksResultOf(state sm.State, app int64) *types.BlockMeta {
	if app != s.blocks.Height() || state.LastBlockHeight != app-1 {
		return nil
	}
	return s.blocks.LoadBlockMeta(app)
}

// saveResult stores what FinalizeBlock answers for a block.
func (s *stores) saveResult(block *types.BlockMeta, appHash []byte) error {
	result := &abci.ResponseFinalizeBlock{TxResults: comet.BlankResults(block.NumTxs), AppHash: appHash}
	return s.state.SaveFinalizeBlockResponse(block.Header.Height, result)
}

// agree checks the stores against one another, and against the height of the app. A block is synced, with all that was
// stored before it, before the app is given it. So only a disk that lost synced writes fails.
func (s *stores) agree(state sm.State, app int64) error {
	base, top := s.blocks.Base(), s.blocks.Height()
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
		_, err := s.state.LoadValidators(height)
		if err != nil {
			return fmt.Errorf("%w: the validators of block %d: %w", ErrDamaged, height, err)
		}
	}
	return nil
}

// checkNewestBlocks loads each block that the app lacks, and each that a migration may have read from LevelDB's two
// journals. As it opens, LevelDB drops a damaged stretch of a journal without a word, and keeps what follows it.
func (s *stores) checkNewestBlocks(app int64) error {
	const journalBytes = 16 << 20
	const leastOverhead = 2 << 10 // of a block in the journal: its header, commits and state
	checked := 0
	for height := s.blocks.Height(); height >= s.blocks.Base() && (height > app || checked < 2*journalBytes); height-- {
		sent, err := s.encodedBlock(height)
		if errors.Is(err, ErrNoBlock) {
			return fmt.Errorf("%w: some or all of block %d is missing", ErrDamaged, height)
		} else if err != nil {
			return err
		}
		checked += len(sent.Block) + leastOverhead
	}
	return nil
}

func (s *stores) close() error { return s.db.Close() }

// loadState returns the state after the last stored block, having checked that
// it belongs to the chain that begins with first.
func (s *stores) loadState(first sm.State) (sm.State, error) {
	state, err := s.state.Load()
	switch {
	case err != nil:
		return state, err
	case state.IsEmpty():
		return first.Copy(), nil
	case state.ChainID != first.ChainID:
		return state, fmt.Errorf("it holds chain %q, not %q", state.ChainID, first.ChainID)
	case !bytes.Equal(state.Validators.Hash(), first.Validators.Hash()):
		return state, errors.New("it holds a chain with other validators")
	case !bytes.Equal(state.ConsensusParams.Hash(), first.ConsensusParams.Hash()):
		return state, errors.New("it holds a chain with another limit on block size")
	}
	return state, nil
}

// encodedBlock returns a block as the bytes that its commit covers.
func (s *stores) encodedBlock(height int64) (sent *sentBlock, err error) {
	err = catch(func() error {
		commit := s.blocks.LoadSeenCommit(height)
		if commit == nil {
			return ErrNoBlock
		}
		sent = &sentBlock{Commit: commit.ToProto()}
		for i := range int(commit.BlockID.PartSetHeader.Total) {
			part := s.blocks.LoadBlockPart(height, i)
			if part == nil {
				return ErrNoBlock
			}
			sent.Block = append(sent.Block, part.Bytes...)
		}
		return nil
	})
	return sent, err
}
