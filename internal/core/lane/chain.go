package lane

// This file gives the batches of one block to a node that takes no part in gossip.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrNotHeld says that a store lacks some of the batches that it was asked for.
var ErrNotHeld = errors.New("not all of its batches are held")

// Committed returns the batches that the block of that height read.
func (s *Store) Committed(height unit.Height) ([]Checked, error) {
	i := s.above(height - 1)
	if i == len(s.blocks) {
		return nil, ErrNotHeld
	}
	w := s.blocks[i]
	if w.height != height || w.jumped || !w.Done() {
		return nil, ErrNotHeld
	}
	return w.Batches()
}

// Between returns the batches after from and up to to, if they are all here.
func (s *Store) Between(from, to block.Cut) ([]Checked, error) {
	w := s.Walk(from, to, never)
	defer s.Close(w)
	if !w.Done() {
		return nil, ErrNotHeld
	}
	return w.Batches()
}

// Link parses the batches of one block, given by origin and then by number, and checks by their hashes that they
// are exactly those after from and up to to. It checks no signature, and is safe on hostile input.
func Link(from, to block.Cut, raws [][]byte) ([]*Batch, error) {
	if len(from) > len(to) {
		return nil, ErrBadCut
	}
	from = from.Resized(len(to))
	batches := make([]*Batch, len(raws))
	next := slices.Clone(to) // the batch of each lane to find next, going backwards
	origin := len(to) - 1
	var work Work
	for i, raw := range slices.Backward(raws) {
		b, err := Parse(raw)
		if err != nil {
			return nil, err
		}
		if int(b.Origin) > origin || b.Tip() != next[b.Origin] || !from[b.Origin].Before(b.Tip()) {
			return nil, fmt.Errorf("batch %d of lane %d is not one that the cut names", b.Number, b.Origin)
		}
		work += b.Work()
		if work > HardBlockWork {
			return nil, ErrTooLarge
		}
		origin = int(b.Origin)
		next[origin] = b.Parent()
		batches[i] = b
	}
	for origin := range next {
		t := trail{from: from[origin], next: next[origin]}
		if !t.arrived() {
			return nil, fmt.Errorf("batches of lane %d are missing", origin)
		}
	}
	return batches, nil
}

// Recall is Commit for a caller that leaves out the blocks which did not move the cut, and no others.
func (s *Store) Recall(height unit.Height, cut block.Cut, now unit.Time) {
	if s.started {
		s.height = max(s.height, height-1)
	}
	s.Commit(height, cut, now)
}
