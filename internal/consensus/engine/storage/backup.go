package storage

import (
	"github.com/halyard-exchange/halyard/internal/store/kv"
)

// Checkpoint lends keep a copy of the database.
func (s *Stores) Checkpoint(keep kv.Keep) error {
	return s.db.use(func() error { return s.db.kv.Checkpoint(keep) })
}

// Heights are those of the oldest and the newest block, or 0.
func (c *Copy) Heights() (oldest, newest uint64) {
	return uint64(c.stores.Blocks.Base()), uint64(c.stores.Blocks.Height())
}
