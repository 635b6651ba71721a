package storage

// This file starts the stores afresh from a later block, after a jump or a restore.

import (
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// landingKey holds the block on which a jump is to land.
var landingKey = []byte("jump")

// SaveLanding returns once the block on which a jump is to land is durable.
func (s *Stores) SaveLanding(encoded []byte) error { return s.db.SetSync(landingKey, encoded) }

// Landing returns what SaveLanding was given, or nil.
func (s *Stores) Landing() ([]byte, error) { return s.db.Get(landingKey) }

// ForgetLanding ends a jump, whether or not it was made.
func (s *Stores) ForgetLanding() error { return s.db.DeleteSync(landingKey) }

// RestartAt makes a block the first of the stores, and state the state after it.
func (s *Stores) RestartAt(d comet.Decided, state sm.State) error {
	if err := s.strand(d.Block.Height); err != nil {
		return err
	}
	blocks, err := comet.RestartStores(s.blockDB, s.State, d, state)
	if err == nil {
		s.Blocks = blocks
	}
	return err
}

// RestartAfter is RestartAt for a block of which only the commit is known.
func (s *Stores) RestartAfter(commit *types.Commit, state sm.State) error {
	if err := s.strand(commit.Height); err != nil {
		return err
	}
	blocks, err := comet.RestartStoresAfter(s.blockDB, s.State, commit, state)
	if err == nil {
		s.Blocks = blocks
	}
	return err
}
