package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// NewestStored returns the highest block that can be read from a store's last files, which nothing has checked, or nil.
// It also returns the height that the store reaches, which is greater if those files are damaged. It fails if it cannot tell that height.
// It works in the folder scratch, and removes that. It may pass over the known files, which are those of MovedFiles.
func NewestStored(ctx context.Context, scratch string, from coldstore.Lister, known ...string) (newest *Record, reaches unit.Height, err error) {
	if err := os.RemoveAll(scratch); err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	last := &volume.Highest{Lister: from, Folder: blocksClass, Known: known}
	height, damaged, err := reclaim(ctx, scratch, last, false) // A damaged file's trailer says how far it went.
	if err != nil {
		return nil, 0, err
	}
	for _, name := range damaged {
		if last.Ends[name] == 0 {
			return nil, 0, fmt.Errorf("its file %s is damaged, and does not say which blocks it had", name)
		}
	}
	reaches = height
	for _, end := range last.Ends {
		reaches = max(reaches, unit.Height(end))
	}
	if height == 0 {
		return nil, reaches, nil
	}
	stored, err := OpenCopy(scratch, coldstore.New(from, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, 0, err
	}
	defer stored.Close()
	newest, err = stored.Block(height)
	return newest, reaches, err
}

// MovedFiles names the store's files of blocks that this archive has moved there, and that hold no block above its own.
func (a *Archive) MovedFiles() []string {
	return a.ledgerStore.classOf([]byte{blockSpace}).volumes.StoredBelow(uint64(a.Height()) + 1)
}
