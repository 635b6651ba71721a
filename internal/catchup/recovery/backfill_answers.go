package recovery

import (
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file weighs what peers have said of an item: which hash is true, and whether anyone may still give the item.

// hear notes the hash that a peer has given for an item. Anything else means that it lacks the item.
func (s *search) hear(peer unit.Validator, number uint64, answer []byte) {
	if neverGivenUp(s.part) && number != s.next {
		return
	}
	if s.answers[number] == nil {
		s.answers[number] = map[unit.Validator]unit.Hash{}
	}
	var hash unit.Hash
	if len(answer) == len(hash) {
		hash = unit.Hash(answer)
	}
	s.answers[number][peer] = hash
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
	for peer := range unit.Validator(b.peers) {
		answer, heard := s.answers[number][peer]
		lacksIt := s.lackers[number][peer] || heard && answer != hash
		if peer != b.Self && !lacksIt {
			return true
		}
	}
	return false
}

// couldCheck reports whether this node could tell a true item from a false one, given its peers' answers.
func (b *Backfill) couldCheck(s *search, number uint64) bool {
	if !isCheckedByHash(s.part) || !b.isObserver() {
		return true
	}
	_, isKnown := b.trueHash(s, number)
	return isKnown
}

// trueHash is the hash of an item that its block commits to, or else the one that an honest validator is known to have given.
func (b *Backfill) trueHash(s *search, number uint64) (_ unit.Hash, isKnown bool) {
	if !isCheckedByHash(s.part) {
		return unit.Hash{}, false
	}
	digest, isCommitted, _ := b.archive.Digest(s.part, unit.Height(number)) // The archive reports its own damage.
	if isCommitted || b.isObserver() {
		return digest, isCommitted
	}
	hash, power := b.likeliest(s.answers[number])
	return hash, power >= b.Genesis.Validators.OneHonest()
}

// likeliest returns the hash that the most power has given.
func (b *Backfill) likeliest(answers map[unit.Validator]unit.Hash) (best unit.Hash, most int64) {
	powers := map[unit.Hash]int64{}
	for peer, hash := range answers {
		if hash == (unit.Hash{}) {
			continue
		}
		powers[hash] += b.Genesis.Validators[peer].Power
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
	if !b.couldCheck(s, number) {
		return true
	}
	answers := s.answers[number]
	var unheard []unit.Validator
	for peer := range unit.Validator(b.peers) {
		if _, heard := answers[peer]; !heard && peer != b.Self {
			unheard = append(unheard, peer)
		}
	}
	if !isCheckedByHash(s.part) {
		return len(unheard) == 0
	}
	_, power := b.likeliest(answers)
	for _, peer := range unheard {
		power += b.Genesis.Validators[peer].Power
	}
	return power < b.Genesis.Validators.OneHonest()
}
