package trie

import (
	"bytes"
	"math"
	"slices"
)

// A row holds the branches above some neighbouring subtrees, its items, with no pointers. It never changes once it is hashed.
//
// A crit-bit tree of n items has n-1 branches, and in order of keys one lies between each two items. So place i has item i,
// and the branch between that and item i-1. The top of any range of items that forms a subtree is its shallowest branch.
type row struct {
	depths []depth    // of the branches; rows that have the same keys share them
	hashes [][32]byte // by spot, but for those in the patch
	patch
}

// A spot is the number of one of a row's hashes.
type spot = int

func itemAt(place int) spot   { return 2 * place }
func branchAt(place int) spot { return 2*place + 1 }

func (r *row) hash(s spot) *[32]byte {
	if r.patched.has(s) {
		return &r.changed[r.patched.rank(s)]
	}
	return &r.hashes[s]
}

func (r *row) len() int { return len(r.depths) }

// top is the place of the branch above the items from low to high-1, of which there are two or more.
// No branch of theirs is shallower than atLeast. The top is mostly at that very depth, which is quick to find.
func (r *row) top(low, high int, atLeast depth) int {
	if i := bytes.IndexByte(r.depths[low+1:high], atLeast); i >= 0 {
		return low + 1 + i
	}
	least := uint64(math.MaxUint64) // a depth and its place, so that the loop has no branch to mispredict
	for i, d := range r.depths[low+1 : high] {
		least = min(least, uint64(d)<<32|uint64(i))
	}
	return low + 1 + int(uint32(least))
}

// root is the hash of all the items, of which there must be one at least.
func (r *row) root() *[32]byte {
	if r.len() == 1 {
		return r.hash(itemAt(0))
	}
	return r.hash(branchAt(r.top(0, r.len(), 0)))
}

// rehash queues the branches above the changed places, among those from low to high-1. It returns
// where the hash of that subtree will be, and after how many rounds of hashing.
func (r *row) rehash(low, high int, atLeast depth, changed []int, q *hashQueue) (hash *[32]byte, rounds int) {
	if high-low == 1 {
		return r.hash(itemAt(low)), 0
	}
	top := r.top(low, high, atLeast)
	hash = r.hash(branchAt(top))
	if len(changed) == 0 {
		return hash, 0
	}
	onLeft, _ := slices.BinarySearch(changed, top)
	left, leftRounds := r.rehash(low, top, r.depths[top]+1, changed[:onLeft], q)
	right, rightRounds := r.rehash(top, high, r.depths[top]+1, changed[onLeft:], q)
	rounds = max(leftRounds, rightRounds)
	q.addBranch(rounds, branch{hash, left, right, r.depths[top]})
	return hash, rounds + 1
}

// hasKeysOf reports whether r was made from other, or both from a third, with no item added or dropped.
func (r *row) hasKeysOf(other *row) bool { return &r.depths[0] == &other.depths[0] }

// A splice makes new rows from an old one, which it goes through from left to right. It can be used again.
type splice struct {
	old     row
	next    int // the first place of old that is neither kept, replaced nor dropped
	made    row
	changed []int // the places of made whose branches above must be hashed again, in order
	seams   []int // those whose item has a new neighbour on its left
	ofCut   []int // room for those of changed that are in one cut
}

func (s *splice) begin(old row) {
	s.old, s.next, s.made = old, 0, row{depths: s.made.depths[:0], hashes: s.made.hashes[:0]}
	s.changed, s.seams = s.changed[:0], s.seams[:0]
}

// keepUntil keeps the old items before that place.
func (s *splice) keepUntil(place int) {
	s.made.depths = append(s.made.depths, s.old.depths[s.next:place]...)
	s.made.hashes = s.old.appendHashes(s.made.hashes, s.next, place)
	s.next = place
}

// replace gives the next old item another hash.
func (s *splice) replace(hash *[32]byte) {
	place := s.made.len()
	s.keepUntil(s.next + 1)
	s.made.hashes[itemAt(place)] = *hash
	s.changed = append(s.changed, place)
}

// insert adds an item before the next old one.
func (s *splice) insert(hash *[32]byte) {
	place := s.made.len()
	s.made.depths, s.made.hashes = append(s.made.depths, 0), append(s.made.hashes, *hash, [32]byte{})
	s.changed, s.seams = append(s.changed, place), append(s.seams, place, place+1)
}

// drop leaves out the next old item. Every branch that was above it and stays is above one of its neighbours.
func (s *splice) drop() {
	place := s.made.len()
	s.next++
	s.changed, s.seams = append(s.changed, place-1, place), append(s.seams, place)
}

// keepsKeys reports whether no item has been added or dropped.
func (s *splice) keepsKeys() bool { return len(s.seams) == 0 }

// finish keeps the remaining old items. It asks keyAt for a key of each new item beside a seam.
func (s *splice) finish(keyAt func(place int) Key) {
	s.keepUntil(s.old.len())
	for _, place := range s.seams {
		if place > 0 && place < s.made.len() {
			left, right := keyAt(place-1), keyAt(place)
			s.made.depths[place] = depth(sharedBits(&left, &right))
		}
	}
	slices.Sort(s.changed)
}

// cut returns the new items from low to high-1, which must form a subtree, and queues their branches.
func (s *splice) cut(low, high int, q *hashQueue) row {
	r := row{depths: s.old.depths, hashes: slices.Clone(s.made.hashes[itemAt(low):itemAt(high)])}
	if !s.keepsKeys() {
		r.depths = slices.Clone(s.made.depths[low:high])
	}
	first, _ := slices.BinarySearch(s.changed, low)
	end, _ := slices.BinarySearch(s.changed, high)
	s.ofCut = s.ofCut[:0]
	for _, place := range s.changed[first:end] {
		s.ofCut = append(s.ofCut, place-low)
	}
	r.rehash(0, r.len(), 0, s.ofCut, q)
	return r
}
