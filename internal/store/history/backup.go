package history

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/volume"
)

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

// VerifyCopy reads all of the index in dir, and each of its volumes that is not in a cold store. It changes no file.
func VerifyCopy(ctx context.Context, disk vfs.FS, dir string) error {
	volumes, err := volume.Open(dir+VolumesSuffix, volume.Options{FS: disk})
	if err != nil {
		return err
	}
	defer volumes.Close()
	if err := volumes.Verify(ctx); err != nil {
		return err
	}
	return kv.Verify(disk, dir, func(key, value []byte) error {
		if kindAt := len(lasting.appendEpoch(nil, 0)); key[0] == lasting.space && len(key) > kindAt {
			if _, reference, isStub := readStub(kind(key[kindAt]), value); isStub {
				if _, err := volumes.Read(reference); err != nil && !errors.Is(err, coldstore.ErrUnavailable) {
					return err
				}
			}
		}
		return ctx.Err()
	})
}
