package cutlog

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LoadBetween reads the batches that the block of a height read between two cuts, by origin and then by number.
// It fails if any is missing or damaged.
func (l *Log) LoadBetween(height unit.Height, from, to block.Cut) ([]*lane.Batch, error) {
	raws, _ := trace(l.Load(height), from, to)
	return lane.Link(from, to, raws)
}

// LoadTo is LoadBetween for a caller that lacks the block before, as one does whose book began from a snapshot there.
// It takes each lane as far back as that is saved for the height.
func (l *Log) LoadTo(height unit.Height, to block.Cut) ([]*lane.Batch, error) {
	l.mu.Lock()
	places := placesOf(l.cutsAt(height))
	l.mu.Unlock()
	saved, listed := l.read(places), map[unit.Hash]bool{}
	for _, p := range places {
		listed[p.hash] = true
	}
	raws, from := trace(saved, nil, to)
	if len(raws) == 0 || len(saved) < len(listed) {
		return nil, lane.ErrNotHeld
	}
	return lane.Link(from, to, raws)
}

// trace follows each lane back from one cut towards another, through those batches. It returns how far it got.
func trace(batches []*lane.Batch, from, to block.Cut) (raws [][]byte, reached block.Cut) {
	byHash := map[unit.Hash]*lane.Batch{}
	for _, b := range batches {
		byHash[b.Hash] = b
	}
	from, reached = from.Resized(max(len(from), len(to))), slices.Clone(to)
	for origin, tip := range slices.Backward(to) {
		for b := byHash[tip.Hash]; b != nil && from[origin].Before(b.Tip()); b = byHash[b.Parent().Hash] {
			raws, reached[origin] = append(raws, b.Raw), b.Parent()
		}
	}
	slices.Reverse(raws)
	return raws, reached
}
