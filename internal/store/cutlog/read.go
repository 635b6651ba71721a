package cutlog

// This file reads batches back. A cut of the design peak lists a thousand, lane by lane, but they lie in the order of
// their arrival. One read for each would take a cold disk longer than the block took to trade, so neighbours share one.

import (
	"cmp"
	"io"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// An ordinary cloud volume reads mostSkipped bytes in the time that it allows for one operation.
	mostSkipped = 40 << 10
	longestRead = 1 << 20
)

// read returns the batches that are at those places, in that order and each once. It leaves out any that are damaged
// or unreadable, or whose segment has been written over meanwhile.
func (l *Log) read(places []*place) (batches []*lane.Batch) {
	bySegment := map[*segment][]*place{}
	for _, p := range places {
		bySegment[p.in] = append(bySegment[p.in], p)
	}
	at := make(map[*place]*lane.Batch, len(places))
	for s, inSegment := range bySegment {
		l.readSegment(s, inSegment, at)
	}
	found := make(map[unit.Hash]bool, len(places))
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range places {
		b, wasTried := at[p]
		if wasTried {
			p.intact = b != nil
		}
		if b != nil && !found[p.hash] {
			found[p.hash], batches = true, append(batches, b)
		}
	}
	return batches
}

// readSegment notes the batch at each place, or nil. It notes nothing if the file cannot be opened.
func (l *Log) readSegment(s *segment, places []*place, at map[*place]*lane.Batch) {
	in, err := l.disk.Open(l.path(s))
	if err != nil {
		return
	}
	defer in.Close()
	slices.SortFunc(places, func(a, b *place) int { return cmp.Compare(a.offset, b.offset) })
	for len(places) > 0 {
		n := 1
		for n < len(places) && int(places[n].offset)-places[n-1].end() <= mostSkipped && places[n].end()-int(places[0].offset) <= longestRead {
			n++
		}
		readNeighbours(in, places[:n], at)
		places = places[n:]
	}
}

// readNeighbours falls back on a read for each, so that one bad sector costs no other batch.
func readNeighbours(in io.ReaderAt, places []*place, at map[*place]*lane.Batch) {
	first := places[0].offset
	stored := make([]byte, places[len(places)-1].end()-int(first))
	n, _ := in.ReadAt(stored, int64(first))
	for i, p := range places {
		switch {
		case p.end() <= int(first)+n:
			at[p] = p.parse(stored[p.offset-first:][:p.length])
		case len(places) > 1:
			readNeighbours(in, places[i:i+1], at)
		default:
			at[p] = nil
		}
	}
}
