package follow

// This file keeps on disk the batches that an observer's book has followed, so that the book outlives a restart.

import (
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// SaveCut is that of replica.Disk, except that wait is for the cut before this one. So outcomes are not held up by a
// sync. A crash can then lose the last cut or two, but the upstreams still have those. Only the book may call it.
func (l *Lanes) SaveCut(height unit.Height, from, to block.Cut) (wait func() error) {
	previous := l.lastSave
	if slices.Equal(from, to) {
		return previous
	}
	batches := l.held(height)
	if batches == nil {
		return func() error { return lane.ErrNotHeld }
	}
	save := sync.OnceValue(func() error { return l.cfg.Cuts.Save(height, to, batches) })
	go func() { _ = save() }() // The next call, or Close, gives its error.
	l.lastSave = save
	return previous
}

// Close waits until the last cut is on disk. The book must have stopped.
func (l *Lanes) Close() error { return l.lastSave() }

// loadSaved reports whether the disk had all of an input's batches, which are then held.
func (l *Lanes) loadSaved(in *input) bool {
	saved, err := l.cfg.Cuts.LoadBetween(in.height, in.from, in.to)
	if err == nil {
		l.change(func() { l.hold(in, saved) })
	}
	return err == nil
}
