package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"
)

// ErrDamaged is wrapped by an error that shows the stored bytes to be wrong, as
// opposed to a disk that is full, in use, or of another chain.
var ErrDamaged = errors.New("the consensus data is damaged")

// stores are CometBFT's two databases, kept in one. Its file lock keeps a
// second process out of the whole folder.
type stores struct {
	db      dbm.DB
	blockDB dbm.DB
	blocks  *store.BlockStore
	state   sm.Store
}

// openStores calls onDamage when a read finds any, whoever is reading.
func openStores(dir string, onDamage func(error)) (s *stores, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := createDatabase(dir); err != nil {
		return nil, fmt.Errorf("creating the database in %s: %w", dir, err)
	}
	opened, err := dbm.NewGoLevelDBWithOpts(databaseName, dir, databaseOptions)
	if err = nameDamage(err); errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("opening %s (is another validator using it?): %w", dir, err)
	}
	db := &closableDB{DB: opened, onDamage: onDamage}
	s = &stores{
		db:      db,
		blockDB: dbm.NewPrefixDB(db, []byte("b/")),
		state:   sm.NewStore(dbm.NewPrefixDB(db, []byte("s/")), sm.StoreOptions{DiscardABCIResponses: true}),
	}
	if err := catch(func() error { s.blocks = store.NewBlockStore(s.blockDB); return nil }); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// The database is a folder with this name and suffix, the latter being CometBFT's choice.
const databaseName, databaseSuffix = "chain", ".db"

// databaseOptions suit a database that is nearly all blocks. Those are signatures and hashes, which do not
// compress. LevelDB's own write buffer of 4 MiB would be flushed, and compacted, every few blocks.
var databaseOptions = &opt.Options{Compression: opt.NoCompression, WriteBuffer: 16 << 20}

// createDatabase makes an empty database if there is none. LevelDB does that in several steps, and reports one that
// a crash left half made as corrupted. So it is made under another name, and then moved into place.
func createDatabase(dir string) error {
	const draftName = "new-" + databaseName
	final := filepath.Join(dir, databaseName+databaseSuffix)
	draft := filepath.Join(dir, draftName+databaseSuffix)
	if _, err := os.Stat(final); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	db, err := dbm.NewGoLevelDB(draftName, dir)
	if err != nil {
		return err
	}
	if err := errors.Join(db.Close(), syncDir(draft)); err != nil {
		return err
	}
	if err := os.Rename(draft, final); err != nil {
		return err
	}
	return syncDir(dir)
}

// nameDamage wraps ErrDamaged around an error of LevelDB that shows it.
func nameDamage(err error) error {
	_, corrupted := errors.AsType[*leveldberrors.ErrCorrupted](err)
	_, unreadable := errors.AsType[*storage.ErrCorrupted](err)
	if (corrupted || unreadable || errors.Is(err, fs.ErrNotExist)) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// agree checks the heights of the stores against one another. Each is synced
// before the next is written, so only a disk that lost synced writes fails.
func (s *stores) agree(state sm.State, app int64) error {
	base, top := s.blocks.Base(), s.blocks.Height()
	if app > top || app < base-1 || state.LastBlockHeight > top || state.LastBlockHeight < top-1 {
		return fmt.Errorf("%w: it has blocks %d to %d and its state is at %d, but the ledger is at %d", ErrDamaged, base, top, state.LastBlockHeight, app)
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

// closableDB reads as empty once it is closed. CometBFT does not wait for its
// gossip goroutines when it stops, and they panic if a read fails.
type closableDB struct {
	dbm.DB
	mu       sync.RWMutex
	closed   bool
	onDamage func(error)
}

func (db *closableDB) Get(key []byte) ([]byte, error) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closed {
		return nil, nil
	}
	value, err := db.DB.Get(key)
	if err = nameDamage(err); errors.Is(err, ErrDamaged) {
		db.onDamage(err)
	}
	return value, err
}

func (db *closableDB) Close() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.closed = true
	return db.DB.Close()
}
