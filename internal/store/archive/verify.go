package archive

// This file reads the whole of a copy, as the readers of a restored node would in time.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// CheckOpens fails if Open would find the databases in dir damaged, which OpenCopy overlooks. It changes no file.
func CheckOpens(disk vfs.FS, dir string) error {
	return cmp.Or(kv.Verify(disk, filepath.Join(dir, "ledger"), nil), kv.Verify(disk, filepath.Join(dir, "outcomes"), nil))
}

// A verifier goes on past damage, so that it can say how far that reaches.
type verifier struct {
	chainID string

	lastHeight unit.Height // of the last record that was read
	lastHash   []byte

	first     error
	low, high unit.Height // of the damaged items
}

// Verify reads every value of the copy that was opened from dir, but for those in a cold store. Each record must be what
// its header says, and each header must follow from the one before. So the newest block's commit proves all since the last gap.
func (a *Archive) Verify(ctx context.Context, disk vfs.FS, dir, chainID string) error {
	v := &verifier{chainID: chainID}
	for name, s := range map[string]*store{"ledger": a.ledgerStore, "outcomes": a.bookStore} {
		err := kv.Verify(disk, filepath.Join(dir, name), func(key, stowed []byte) error {
			if c := s.classOf(key); c != nil && key[0] != witnessedSpace { // A crash may keep such a reference without its value.
				v.note(heightOf(key), v.check(c, key, stowed))
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	if v.first != nil {
		return fmt.Errorf("of blocks %d to %d, some or all: %w", v.low, v.high, v.first)
	}
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		if c.lasts { // Only these are ever read whole, when they move.
			if err := c.volumes.Verify(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *verifier) note(height unit.Height, err error) {
	if err == nil {
		return
	}
	if v.first == nil {
		v.first, v.low = err, height
	}
	v.low, v.high = min(v.low, height), max(v.high, height)
}

func (v *verifier) check(c *class, key, value []byte) (err error) {
	if volume.IsRef(value) {
		if value, err = c.volumes.Read(value); errors.Is(err, coldstore.ErrUnavailable) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if key[0] != blockSpace {
		return nil
	}
	record, err := DecodeRecord(heightOf(key), value)
	if err != nil {
		return err
	}
	header, err := handover.ParseHeader(v.chainID, record.Commit)
	if err != nil {
		return err
	}
	isNext, parent := v.lastHash != nil && v.lastHeight+1 == record.Height, v.lastHash
	v.lastHeight, v.lastHash = record.Height, header.Hash()
	switch {
	case header.Height != int64(record.Height) || !record.Matches(header.DataHash):
		return fmt.Errorf("the record of block %d is not what its header says", record.Height)
	case isNext && !bytes.Equal(header.LastBlockID.Hash, parent):
		return fmt.Errorf("block %d does not follow from block %d, so the archive joins two chains", record.Height, record.Height-1)
	}
	return nil
}
