package cutlog

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LoadBetween reads the batches that the block of a height read between two cuts, by origin and then by number.
// It fails if any is missing or damaged.
func (l *Log) LoadBetween(height unit.Height, from, to block.Cut) ([]*lane.Batch, error) {
	byHash := map[unit.Hash]*lane.Batch{}
	for _, b := range l.Load(height) {
		byHash[b.Hash] = b
	}
	from = from.Resized(max(len(from), len(to)))
	var raws [][]byte
	for origin, tip := range slices.Backward(to) {
		for b := byHash[tip.Hash]; b != nil && from[origin].Before(b.Tip()); b = byHash[b.Parent().Hash] {
			raws = append(raws, b.Raw)
		}
	}
	slices.Reverse(raws)
	return lane.Link(from, to, raws)
}

// LoadBlock is LoadBetween for a caller that does not know the cuts of a block which the book has followed.
func (l *Log) LoadBlock(height unit.Height) ([]*lane.Batch, error) {
	hashes := map[unit.Hash]bool{}
	l.mu.Lock()
	places := placesOf(l.cutsAt(height))
	for _, p := range places {
		hashes[p.hash] = true
	}
	for _, p := range placesOf(l.cutsAt(height - 1)) { // The cut may first have been saved after a block that lost.
		delete(hashes, p.hash)
	}
	l.mu.Unlock()
	batches := l.read(slices.DeleteFunc(places, func(p *place) bool { return !hashes[p.hash] }))
	if len(batches) == 0 || len(batches) < len(hashes) {
		return nil, lane.ErrNotHeld
	}
	slices.SortFunc(batches, func(a, b *lane.Batch) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Number, b.Number))
	})
	return batches, nil
}
