package engine

import "github.com/halyard-exchange/halyard/internal/store/kv"

// Checkpoint lends keep a copy of the engine's database, and returns a height beyond which that has no block.
// The write-ahead log is no part of it: a validator that is restored learns from its peers what it may sign.
func (s *Succession) Checkpoint(keep kv.Keep) (atMost uint64, err error) {
	stores := s.first.stores
	err = stores.Checkpoint(keep)
	return uint64(stores.Blocks.Height()), err
}
