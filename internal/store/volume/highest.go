package volume

import (
	"context"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

const trailersAtOnce = 16

// Highest is a store that lists only those volumes of one folder that may have the highest position.
type Highest struct {
	coldstore.Lister
	Folder string
	// Known names files that the caller knows to hold nothing which it lacks.
	Known []string
	// Ends is set by List. By the name of each file that has a trailer, it has the highest position there.
	// That includes files which are damaged elsewhere, and drafts that a crash left.
	Ends map[string]uint64
}

// List gives the volume whose trailer names that position, and all that have no trailer and are not Known.
// Their names say nothing of how far they go, since several nodes may share the store.
func (h *Highest) List(ctx context.Context, folder string) (map[string]int64, error) {
	if folder != h.Folder {
		return nil, nil
	}
	sizes, err := h.Lister.List(ctx, folder)
	if err != nil || len(sizes) == 0 {
		return nil, err
	}
	files := slices.Sorted(maps.Keys(sizes))
	highs := make([]uint64, len(files))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(trailersAtOnce)
	for i, file := range files {
		reading.Go(func() (err error) {
			highs[i], err = h.highOf(ctx, folder+"/"+file, sizes[file])
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	h.Ends = map[string]uint64{}
	for i, file := range files {
		if highs[i] > 0 {
			h.Ends[folder+"/"+file] = highs[i]
		}
		if _, isVolume := parseStoredName(file); !isVolume {
			highs[i] = 0
		}
	}
	highest := slices.Index(highs, slices.Max(highs))
	for i, file := range files {
		isOutdone := highs[i] > 0 && highs[i] < highs[highest]
		if isOutdone || highs[i] == 0 && slices.Contains(h.Known, folder+"/"+file) {
			delete(sizes, file)
		}
	}
	return sizes, nil
}

// highOf returns 0 for a file that has no trailer.
func (h *Highest) highOf(ctx context.Context, name string, size int64) (uint64, error) {
	if size < headerBytes+trailerBytes {
		return 0, nil
	}
	file, err := h.Get(ctx, name, size-trailerBytes, trailerBytes)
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
