package engine

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
)

// stores are CometBFT's three databases, kept in one. Its file lock keeps a
// second process out of the whole folder.
type stores struct {
	db       dbm.DB
	blocks   *store.BlockStore
	state    sm.Store
	evidence dbm.DB
}

func openStores(dir string) (*stores, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	opened, err := dbm.NewGoLevelDB("chain", dir)
	if err != nil {
		return nil, fmt.Errorf("opening %s (is another validator using it?): %w", dir, err)
	}
	db := &closableDB{DB: opened}
	return &stores{
		db:       db,
		blocks:   store.NewBlockStore(dbm.NewPrefixDB(db, []byte("b/"))),
		state:    sm.NewStore(dbm.NewPrefixDB(db, []byte("s/")), sm.StoreOptions{DiscardABCIResponses: true}),
		evidence: dbm.NewPrefixDB(db, []byte("e/")),
	}, nil
}

func (s *stores) close() error { return s.db.Close() }

// loadState returns the state after the last stored block, having checked that
// it belongs to the chain of genesis.
func (s *stores) loadState(genesis *types.GenesisDoc) (sm.State, error) {
	state, err := s.state.LoadFromDBOrGenesisDoc(genesis)
	switch {
	case err != nil:
		return state, err
	case state.ChainID != genesis.ChainID:
		return state, fmt.Errorf("it holds chain %q, not %q", state.ChainID, genesis.ChainID)
	case !bytes.Equal(state.Validators.Hash(), genesis.ValidatorHash()):
		return state, errors.New("it holds a chain with other validators")
	case !bytes.Equal(state.ConsensusParams.Hash(), genesis.ConsensusParams.Hash()):
		return state, errors.New("it holds a chain with another limit on block size")
	}
	return state, nil
}

// closableDB reads as empty once it is closed. CometBFT does not wait for its
// gossip goroutines when it stops, and they panic if a read fails.
type closableDB struct {
	dbm.DB
	mu     sync.RWMutex
	closed bool
}

func (db *closableDB) Get(key []byte) ([]byte, error) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closed {
		return nil, nil
	}
	return db.DB.Get(key)
}

func (db *closableDB) Close() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.closed = true
	return db.DB.Close()
}
