package trie

// An edit changes a few of its chunk's hashes. To copy them all would be most of its cost,
// so a new row shares those of the old one, and keeps the changed ones beside them.

import (
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
)

// A patch is the hashes in which a row differs from the array that it shares.
type patch struct {
	patched spots
	changed [][32]byte // in order of spot
}

// A row gets an array of its own once its patch would have more than one in patchShare of its hashes.
const patchShare = 3

// spots has a bit for each of the first maxPatchedSpots.
type spots [2]uint64

const maxPatchedSpots = 128

func (s *spots) has(i spot) bool { return i < maxPatchedSpots && s[i>>6&1]>>(i&63)&1 != 0 }
func (s *spots) add(i spot)      { s[i>>6] |= 1 << (i & 63) }
func (s *spots) count() int      { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// rank is how many of the spots come before i.
func (s *spots) rank(i spot) int {
	if i < 64 {
		return bits.OnesCount64(s[0] & (1<<(i&63) - 1))
	}
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]&(1<<(i&63)-1))
}

// all yields them in order, each after its rank.
func (s spots) all(yield func(int, spot) bool) {
	rank := 0
	for word, set := range s {
		for ; set != 0; set &= set - 1 {
			if !yield(rank, 64*word+bits.TrailingZeros64(set)) {
				return
			}
			rank++
		}
	}
}

// appendHashes appends those of the places from low to high-1.
func (r *row) appendHashes(hashes [][32]byte, low, high int) [][32]byte {
	first, end := itemAt(low), itemAt(high)
	before := len(hashes)
	hashes = append(hashes, r.hashes[first:end]...)
	for i, s := range r.patched.all {
		if first <= s && s < end {
			hashes[before+s-first] = r.changed[i]
		}
	}
	return hashes
}

// replacing returns r with other items at some places, which are in order. It queues the branches above them.
func (r *row) replacing(places []int, items [][32]byte, q *hashQueue) row {
	next := row{depths: r.depths, hashes: r.hashes}
	if patched, fits := r.patchedWith(places); fits {
		next.patch = patch{patched, make([][32]byte, patched.count())}
		for i, s := range r.patched.all {
			*next.hash(s) = r.changed[i]
		}
	} else {
		next.hashes = r.appendHashes(nil, 0, r.len())
	}
	for i, place := range places {
		*next.hash(itemAt(place)) = items[i]
	}
	next.rehash(0, next.len(), 0, places, q)
	return next
}

// patchedWith adds to r's spots those of some items and of all the branches above them. It reports false if they are too many for a patch.
func (r *row) patchedWith(places []int) (patched spots, fits bool) {
	most := len(r.hashes) / patchShare
	if len(r.hashes) > maxPatchedSpots {
		return patched, false
	}
	patched = r.patched
	for _, place := range places {
		patched.add(itemAt(place))
		for low, high, atLeast := 0, r.len(), depth(0); high-low > 1; {
			top := r.top(low, high, atLeast)
			patched.add(branchAt(top))
			if atLeast = r.depths[top] + 1; place < top {
				high = top
			} else {
				low = top
			}
		}
		if patched.count() > most {
			return patched, false
		}
	}
	return patched, true
}

// prefetchFor prepares for so many edits.
func (r *row) prefetchFor(edits int) {
	const hashesPerEdit = 4
	prefetch.Slice(r.depths)
	prefetch.Slice(r.changed)
	if len(r.changed)+hashesPerEdit*edits > len(r.hashes)/patchShare {
		prefetch.Slice(r.hashes)
	}
}

// sharesHashesWith reports whether r and other differ only in their patches.
func (r *row) sharesHashesWith(other *row) bool { return &r.hashes[0] == &other.hashes[0] }
