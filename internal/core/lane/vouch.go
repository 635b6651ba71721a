package lane

// This file lets a validator take committed batches on the word of their witnesses.
//
// At least one honest witness verified every batch below a committed cut, and the block's
// Usage says in which lanes it found them all sound. A cut names its batches by hashes that cover
// their signatures. So a batch with such a hash is sound, and needs no signature checked again.

import (
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrUnverified refuses to judge a cut that reads a batch which was only vouched for.
// Such a cut is for a height that has been decided already.
var ErrUnverified = errors.New("the cut reads a batch that this validator has not verified")

// Vouch follows the Commit of a witnessed block, and gives that block's usage. It returns
// the batches that the store lacks and would now take from AddVouched, one for each lane at most.
func (s *Store) Vouch(height unit.Height, usage []block.Usage) (lacking []block.Tip) {
	if len(s.blocks) == 0 || len(usage) == 0 {
		return nil
	}
	w := s.blocks[len(s.blocks)-1]
	if w.height != height || w.jumped {
		return nil
	}
	return w.vouch(usage)
}

func (w *Walk) vouch(usage []block.Usage) (lacking []block.Tip) {
	for _, t := range w.trails {
		t.vouched = int(t.origin) < len(usage) && usage[t.origin].Sound
		if t.vouched && !t.arrived() {
			lacking = append(lacking, t.next)
		}
	}
	return lacking
}

// AddVouched takes b as sound if the witnesses of a committed block vouch for it, and reports
// whether it did. A lane is read backwards, so it can take b only once it holds b's successor.
// It also returns the batch that it would take next, which is zero if there is none. Contents is nil, or what b.Decode gave.
func (s *Store) AddVouched(b *Batch, contents *Contents, route Route, now unit.Time) (next block.Tip, taken bool) {
	if int(b.Origin) >= len(s.lanes) {
		return block.Tip{}, false
	}
	for _, t := range s.lanes[b.Origin].wanted[b.Tip()] {
		if !t.vouched {
			continue
		}
		s.add(Checked{Batch: b, Verdict: Vouched, Contents: contents}, route, now)
		if t.arrived() {
			return block.Tip{}, true
		}
		return t.next, true
	}
	return block.Tip{}, false
}

// MayBeVouched reports whether AddVouched might yet take b. That is so if no block has
// reached b's place in its lane, or if one that vouches for the place still lacks a later batch.
func (s *Store) MayBeVouched(b *Batch) bool {
	l, place := s.lanes[b.Origin], b.Tip()
	if s.IsUncommitted(b) {
		return true
	}
	willReach := func(t *trail) bool { return t.vouched && t.from.Before(place) && place.Before(t.next) }
	for _, waiting := range l.wanted {
		if slices.ContainsFunc(waiting, willReach) {
			return true
		}
	}
	return false
}

// BookLag is how many blocks the book has yet to follow, and how long ago the oldest was committed.
// Blocks that read no batch do not count.
func (s *Store) BookLag(now unit.Time) (lag unit.Time, blocks int) {
	unfollowed := s.blocks[s.above(s.book):]
	if len(unfollowed) == 0 {
		return 0, 0
	}
	return now - unfollowed[0].since, len(unfollowed)
}
