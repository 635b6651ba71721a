package cutlog

// This file keeps the batches that a validator holds before any cut has read them.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A batch that is still held after staleSegments more segments is written again, so that it does not keep its own for ever.
const staleSegments = 8

// A batchName says which batch of which lane an entry is, so that Release reads nothing.
type batchName struct {
	origin              unit.Validator
	incarnation, number uint64
}

func (l label) isHold() bool { return l == label{} }

// Hold returns once the batches and the note would survive a loss of power. It takes one sync.
// The batches are kept until they are released, and the note until the next call.
func (l *Log) Hold(batches []*lane.Batch, note []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	stale, places := l.staleHolds()
	note = bytes.Clone(note)
	if err := l.append(draft{batches: append(l.read(places), batches...), note: note, minSegment: l.lastNumber - staleSegments + 1}); err != nil {
		return fmt.Errorf("saving batches: %w", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note = note
	l.freeHolds(func(r *record) bool { return slices.Contains(stale, r) })
	return nil
}

// staleHolds needs the lock of writing.
func (l *Log) staleHolds() (stale []*record, places []*place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.holds {
		if r.in.number <= l.lastNumber-staleSegments {
			stale = append(stale, r)
		}
	}
	return stale, placesOf(stale)
}

// freeHolds also frees those that have no batch left. The newest stays, since it has the note.
func (l *Log) freeHolds(isUnneeded func(*record) bool) {
	if len(l.holds) == 0 {
		return
	}
	newest := l.holds[len(l.holds)-1]
	l.holds = free(l.holds, func(r *record) bool { return r != newest && (len(r.entries) == 0 || isUnneeded(r)) })
}

// Release ends the hold of each batch for which isDone returns true. isDone must not call the log.
// A release is not saved: after a start, all that is still on disk is held again.
func (l *Log) Release(isDone func(origin unit.Validator, tip block.Tip) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.holds {
		kept := r.entries[:0]
		for _, e := range r.entries {
			if isDone(e.name.origin, block.Tip{Incarnation: e.name.incarnation, Number: e.name.number, Hash: e.hash}) {
				e.drop()
			} else {
				kept = append(kept, e)
			}
		}
		r.entries = kept
	}
	l.freeHolds(func(*record) bool { return false })
}

// Held reads the batches that are held, each once and in the order of their writing, and the last note.
// It leaves out any that are damaged.
func (l *Log) Held() (batches []*lane.Batch, note []byte) {
	l.mu.Lock()
	places, note := placesOf(l.holds), l.note
	l.mu.Unlock()
	return l.read(places), note
}
