package book

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	shelfBits  = 5
	shelfWidth = 1 << shelfBits
)

// A shelf holds the levels of neighbouring ranks, or zeros where there are none.
type shelf [shelfWidth]ref

// shelves maps ranks to levels, in order. Quotes crowd into neighbouring prices,
// so most levels come and go without changing the tree, and the part of the
// tree that is busy is small enough to stay in the cache.
type shelves struct {
	tree btree.Map[unit.Ticks, *shelf] // by rank>>shelfBits; none is empty
}

// slot is where the level of that rank is kept, or nil if it has no shelf.
func (s *shelves) slot(rank unit.Ticks) *ref {
	if sh, ok := s.tree.Get(rank >> shelfBits); ok {
		return &sh[rank&(shelfWidth-1)]
	}
	return nil
}

// make is slot for a caller that will leave a level there.
func (s *shelves) make(rank unit.Ticks) *ref {
	if slot := s.slot(rank); slot != nil {
		return slot
	}
	sh := new(shelf)
	s.tree.Set(rank>>shelfBits, sh)
	return &sh[rank&(shelfWidth-1)]
}

// delete removes a level that is there.
func (s *shelves) delete(rank unit.Ticks) {
	sh, _ := s.tree.Get(rank >> shelfBits)
	if sh[rank&(shelfWidth-1)] = 0; *sh == (shelf{}) {
		s.tree.Delete(rank >> shelfBits)
	}
}

// first returns the lowest rank, if there is one.
func (s *shelves) first() (unit.Ticks, ref) {
	if key, sh, ok := s.tree.Min(); ok {
		for i, r := range sh {
			if r != 0 {
				return key<<shelfBits + unit.Ticks(i), r
			}
		}
	}
	return 0, 0
}

func (s *shelves) all() iter.Seq2[unit.Ticks, ref] {
	return func(yield func(unit.Ticks, ref) bool) {
		s.tree.Scan(func(key unit.Ticks, sh *shelf) bool {
			for i, r := range sh {
				if r != 0 && !yield(key<<shelfBits+unit.Ticks(i), r) {
					return false
				}
			}
			return true
		})
	}
}
