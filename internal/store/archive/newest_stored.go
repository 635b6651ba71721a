package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// filesToTry bounds how many files with trailers a search reads, lest it read the whole of a store that is damaged throughout.
const filesToTry = 8

// NewestStored returns the highest block that can be read from a store's last files, which nothing has checked, or nil.
// It also returns the height that the store reaches, which is greater if those files are damaged.
// An error says that it may reach further still. What could be read is returned all the same.
// It works in the folder scratch, and removes that. It may pass over the known files, which are those of MovedFiles.
func NewestStored(ctx context.Context, scratch string, from coldstore.Lister, known ...string) (newest *Record, reaches unit.Height, err error) {
	if err := os.RemoveAll(scratch); err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	files, unread := volume.ListEnds(ctx, from, blocksClass)
	var height unit.Height
	tried := 0
	for _, file := range files {
		reaches = max(reaches, unit.Height(file.High)) // A damaged file's trailer says how far it went.
		if file.High == 0 && slices.Contains(known, file.Name) {
			continue
		}
		if file.High > 0 && (unit.Height(file.High) <= height || tried == filesToTry) || !file.IsVolume() {
			continue
		}
		top, damaged, err := reclaim(ctx, scratch, file.Alone(from), false)
		if file.High > 0 {
			tried++
		} else if len(damaged) > 0 {
			err = fmt.Errorf("its file %s is damaged, and does not say which blocks it had", file.Name)
		}
		height, unread = max(height, top), cmp.Or(unread, err)
	}
	if height > 0 {
		newest, err = readReclaimed(scratch, from, height)
	}
	return newest, max(reaches, height), cmp.Or(unread, err)
}

// StoredSince gives the highest block of each file that was begun since that time, the last first. Nothing has checked them.
// It works in the folder scratch, and removes that. It passes over the known files, which are those of MovedFiles.
func StoredSince(ctx context.Context, scratch string, from coldstore.Lister, since time.Time, known []string) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		defer os.RemoveAll(scratch)
		files, err := volume.ListBegunSince(ctx, from, blocksClass, since)
		if err != nil {
			yield(nil, err)
		}
		for _, file := range files {
			if slices.Contains(known, file.Name) {
				continue
			}
			if newest, err := highestIn(ctx, scratch, file, from); (newest != nil || err != nil) && !yield(newest, err) {
				return
			}
		}
	}
}

// StoredAbove is StoredSince for the files whose trailers reach above a height, the last begun first.
// It gives an error for one that has no block's record, and ends with one if they are more than can be read in minutes.
func StoredAbove(ctx context.Context, scratch string, from coldstore.Lister, height unit.Height, known []string) iter.Seq2[*Record, error] {
	const mostBytes = 8 << 30
	return func(yield func(*Record, error) bool) {
		defer os.RemoveAll(scratch)
		files, err := volume.ListEnds(ctx, from, blocksClass)
		if err != nil && !yield(nil, err) {
			return
		}
		slices.SortFunc(files, func(a, b volume.End) int { return cmp.Compare(b.Name, a.Name) })
		var read int64
		for _, file := range files {
			if !file.IsVolume() || slices.Contains(known, file.Name) || file.High > 0 && unit.Height(file.High) <= height {
				continue
			}
			if read += file.Size(); read > mostBytes {
				yield(nil, errors.New("it has too many files to read"))
				return
			}
			newest, err := highestIn(ctx, scratch, file, from)
			if newest == nil && err == nil {
				err = fmt.Errorf("its file %s has no block's record", file.Name)
			}
			if !yield(newest, err) {
				return
			}
		}
	}
}

// highestIn returns nil for a file that has no block's record.
func highestIn(ctx context.Context, scratch string, file volume.End, from coldstore.Lister) (*Record, error) {
	if err := os.RemoveAll(scratch); err != nil {
		return nil, err
	}
	top, damaged, err := reclaim(ctx, scratch, file.Alone(from), false)
	if err == nil && len(damaged) > 0 {
		err = fmt.Errorf("its file %s is damaged, and may be of a later timeline", file.Name)
	}
	if err != nil || top == 0 {
		return nil, err
	}
	return readReclaimed(scratch, from, top)
}

func readReclaimed(scratch string, from coldstore.Lister, height unit.Height) (*Record, error) {
	stored, err := OpenCopy(scratch, coldstore.New(from, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	return stored.Block(height)
}

// MovedFiles names the store's files of blocks that this archive has moved there, and that hold no block above its own.
func (a *Archive) MovedFiles() []string {
	return a.ledgerStore.classOf([]byte{blockSpace}).volumes.StoredBelow(uint64(a.Height()) + 1)
}
