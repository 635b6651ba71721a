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
// so most levels come and go without changing which shelves there are, and the
// shelves that are busy are few enough to stay in the cache.
type shelves struct {
	tree   btree.Map[unit.Ticks, *shelf] // by rank>>shelfBits; none is empty
	byKey  map[unit.Ticks]*shelf         // the same, and quicker to search
	lowest unit.Ticks                    // the lowest rank, unless there is no shelf
}

// slot is where the level of that rank is kept, or nil if it has no shelf.
func (s *shelves) slot(rank unit.Ticks) *ref {
	if sh, ok := s.byKey[rank>>shelfBits]; ok {
		return &sh[rank&(shelfWidth-1)]
	}
	return nil
}

// make is slot for a caller that will leave a level there.
func (s *shelves) make(rank unit.Ticks) *ref {
	if len(s.byKey) == 0 || rank < s.lowest {
		s.lowest = rank
	}
	if slot := s.slot(rank); slot != nil {
		return slot
	}
	sh := new(shelf)
	if s.byKey == nil {
		s.byKey = map[unit.Ticks]*shelf{}
	}
	s.byKey[rank>>shelfBits] = sh
	s.tree.Set(rank>>shelfBits, sh)
	return &sh[rank&(shelfWidth-1)]
}

// delete removes a level that is there.
func (s *shelves) delete(rank unit.Ticks) {
	sh := s.byKey[rank>>shelfBits]
	sh[rank&(shelfWidth-1)] = 0
	if *sh == (shelf{}) {
		delete(s.byKey, rank>>shelfBits)
		s.tree.Delete(rank >> shelfBits)
	}
	if rank == s.lowest {
		for next := range s.all() {
			s.lowest = next
			break
		}
	}
}

// first returns the lowest rank, if there is one.
func (s *shelves) first() (unit.Ticks, bool) { return s.lowest, s.tree.Len() > 0 }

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

// from is all without the ranks below first.
func (s *shelves) from(first unit.Ticks) iter.Seq2[unit.Ticks, ref] {
	return func(yield func(unit.Ticks, ref) bool) {
		s.tree.Ascend(first>>shelfBits, func(key unit.Ticks, sh *shelf) bool {
			for i, r := range sh {
				if rank := key<<shelfBits + unit.Ticks(i); r != 0 && rank >= first && !yield(rank, r) {
					return false
				}
			}
			return true
		})
	}
}
