package volume

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

const trailersAtOnce = 16

// An End says how far a file of a store goes. Its name does not, since several nodes may share the store.
type End struct {
	Name string
	// High is the highest position that the trailer names, or 0 if none was read.
	// A file that is damaged elsewhere has one, and so may a draft that a crash left.
	High uint64
	size int64
}

// ListEnds lists a folder's files: first those with no High, and then the rest from the highest down.
// If some trailer cannot be fetched, it returns that error together with the other files.
func ListEnds(ctx context.Context, store coldstore.Lister, folder string) ([]End, error) {
	sizes, err := store.List(ctx, folder)
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", folder, err)
	}
	ends, failures := make([]End, len(sizes)), make([]error, len(sizes))
	var reading errgroup.Group
	reading.SetLimit(trailersAtOnce)
	for i, file := range slices.Sorted(maps.Keys(sizes)) {
		reading.Go(func() error {
			name := folder + "/" + file
			high, err := highOf(ctx, store, name, sizes[file])
			if err != nil {
				failures[i] = fmt.Errorf("reading %s: %w", name, err)
			} else {
				ends[i] = End{Name: name, High: high, size: sizes[file]}
			}
			return nil
		})
	}
	err = cmp.Or(reading.Wait(), cmp.Or(failures...))
	ends = slices.DeleteFunc(ends, func(e End) bool { return e.Name == "" })
	rank := func(e End) uint64 { return cmp.Or(e.High, math.MaxUint64) }
	slices.SortStableFunc(ends, func(a, b End) int { return cmp.Compare(rank(b), rank(a)) })
	return ends, err
}

// ListBegunSince lists the volumes of a folder that were begun at that time or later, the last first. It reads no trailer.
func ListBegunSince(ctx context.Context, store coldstore.Lister, folder string, since time.Time) (ends []End, err error) {
	sizes, err := store.List(ctx, folder)
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", folder, err)
	}
	for _, file := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		if id, isVolume := parseStoredName(file); isVolume && id.begun() >= since.Unix() {
			ends = append(ends, End{Name: folder + "/" + file, size: sizes[file]})
		}
	}
	return ends, nil
}

// Size is the file's length.
func (e End) Size() int64 { return e.size }

// IsVolume reports whether the file is named as one.
func (e End) IsVolume() bool { return IsStoredName(path.Base(e.Name)) }

// Alone returns the store as if it listed no other file.
func (e End) Alone(store coldstore.Lister) coldstore.Lister { return alone{store, e} }

type alone struct {
	coldstore.Lister
	file End
}

func (a alone) List(_ context.Context, folder string) (map[string]int64, error) {
	if folder != path.Dir(a.file.Name) {
		return nil, nil
	}
	return map[string]int64{path.Base(a.file.Name): a.file.size}, nil
}

// highOf returns 0 for a file that has no trailer.
func highOf(ctx context.Context, store coldstore.Backend, name string, size int64) (uint64, error) {
	if size < headerBytes+trailerBytes || ctx.Err() != nil {
		return 0, ctx.Err()
	}
	file, err := store.Get(ctx, name, size-trailerBytes, trailerBytes)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	trailer := make([]byte, trailerBytes)
	if _, err := io.ReadFull(file, trailer); err != nil {
		return 0, err
	}
	if span, _, isSealed := readTrailer(trailer); isSealed {
		return span.High, nil
	}
	return 0, nil
}
