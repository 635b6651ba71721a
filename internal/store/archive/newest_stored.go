package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
)

// NewestStored returns the highest block in a store, which nothing has checked, or nil if there is none.
// It works in the folder scratch, and removes that.
func NewestStored(ctx context.Context, scratch string, from coldstore.Lister) (newest *Record, err error) {
	if err := os.RemoveAll(scratch); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	height, _, err := Reclaim(ctx, scratch, volume.Highest{Lister: from})
	if err != nil || height == 0 {
		return nil, err
	}
	stored, err := OpenCopy(scratch, coldstore.New(from, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	return stored.Block(height)
}
