package history

import "github.com/halyard-exchange/halyard/internal/store/kv"

// Checkpoint lends keep a copy of the database. The volumes have all that it refers to, so they are to be copied afterwards.
// It does nothing while the index is unfit or is being replaced.
func (x *Index) Checkpoint(keep kv.Keep) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.db == nil || x.damage.Load() != nil {
		return nil
	}
	return x.db.Checkpoint(keep)
}
