package backfill

import (
	"maps"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file weighs what peers have said of an item: which hash is true, and whether anyone may still give the item.

// hear notes the hash that a peer has given for an item. Anything else means that it lacks the item.
func (s *search) hear(peer unit.Validator, number uint64, answer []byte) {
	if neverGivenUp(s.part) && number != s.next {
		return
	}
	s.answers.note(peer, number, answer)
}

// answers has, for each item's number, the hash that each node gave.
type answers map[uint64]map[unit.Validator]unit.Hash

func (a answers) forgetAbove(top uint64) {
	maps.DeleteFunc(a, func(number uint64, _ map[unit.Validator]unit.Hash) bool { return number > top })
}

func (a answers) note(peer unit.Validator, number uint64, answer []byte) {
	if a[number] == nil {
		a[number] = map[unit.Validator]unit.Hash{}
	}
	var hash unit.Hash
	if len(answer) == len(hash) {
		hash = unit.Hash(answer)
	}
	a[number][peer] = hash
}

// hearOfLack notes that a peer lacks an item. One that has pruned a block's endings still vouches for their hash.
func (s *search) hearOfLack(peer unit.Validator, number uint64) {
	if s.part != archive.Endings {
		s.hear(peer, number, nil)
		return
	}
	if s.lackers[number] == nil {
		s.lackers[number] = map[unit.Validator]bool{}
	}
	s.lackers[number][peer] = true
}

// mayAnyGive reports whether some peer may have the item with that hash.
func (b *Backfill) mayAnyGive(s *search, number uint64, hash unit.Hash) bool {
	for _, peer := range b.sources() {
		answer, heard := s.answers[number][peer]
		lacksIt := s.lackers[number][peer] || heard && answer != hash
		if !lacksIt {
			return true
		}
	}
	return false
}

// trueHash is the hash of an item that its block commits to, or else the one that an honest validator is known to have given.
func (b *Backfill) trueHash(s *search, number uint64) (_ unit.Hash, isKnown bool) {
	if !isCheckedByHash(s.part) {
		return unit.Hash{}, false
	}
	digest, isCommitted, _ := b.archive.Digest(s.part, unit.Height(number)) // The archive reports its own damage.
	if isCommitted {
		return digest, true
	}
	hash, power := b.likeliest(s.vouched[number])
	return hash, power >= b.Sitting().OneHonest()
}

// likeliest returns the hash that the most power has given.
func (b *Backfill) likeliest(answers map[unit.Validator]unit.Hash) (best unit.Hash, most int64) {
	powers := map[unit.Hash]int64{}
	for peer, hash := range answers {
		if hash == (unit.Hash{}) {
			continue
		}
		powers[hash] += b.Sitting()[peer].Power
		if powers[hash] > most {
			best, most = hash, powers[hash]
		}
	}
	return best, most
}

// hopeless reports whether an item cannot be had, whatever the peers that have not answered would say.
func (b *Backfill) hopeless(s *search, number uint64) bool {
	if hash, isKnown := b.trueHash(s, number); isKnown {
		return !b.mayAnyGive(s, number, hash)
	}
	if !isCheckedByHash(s.part) {
		for _, peer := range b.sources() {
			if _, heard := s.answers[number][peer]; !heard {
				return false
			}
		}
		return true
	}
	_, power := b.likeliest(s.vouched[number])
	for v := range unit.Validator(len(b.Sitting())) {
		if _, heard := s.vouched[number][v]; !heard && (v != b.Self || b.isObserver()) {
			power += b.Sitting()[v].Power
		}
	}
	return power < b.Sitting().OneHonest()
}
