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
