package trie

import (
	"bytes"
	"crypto/sha256"
)

// A Hasher works out the root that a Trie of some entries would have, without building it. It keeps
// only the path to the last key, so a root can be checked before memory is spent on the entries.
// The zero value has no entries.
type Hasher struct {
	lastKey []byte
	path    []subtree // from left to right; the last holds lastKey
	scratch []byte
}

// A subtree has been hashed, and is yet to be joined to the one on its left.
type subtree struct {
	hash [32]byte
	fork position // where its keys first differ from those of that one
}

// Add takes an entry with its encoded value. It reports false, and does nothing, unless key is above all earlier ones.
func (h *Hasher) Add(key, value []byte) bool {
	var fork position
	if len(h.path) > 0 {
		if bytes.Compare(key, h.lastKey) <= 0 {
			return false
		}
		fork = firstDifference(h.lastKey, key)
		h.joinFrom(fork)
	}
	h.scratch = append(appendLeafKey(h.scratch[:0], key), value...)
	h.path = append(h.path, subtree{sha256.Sum256(h.scratch), fork})
	h.lastKey = append(h.lastKey[:0], key...)
	return true
}

// Root is that of all the entries. None may be added afterwards.
func (h *Hasher) Root() [32]byte {
	if len(h.path) == 0 {
		return [32]byte{}
	}
	h.joinFrom(0)
	return h.path[0].hash
}

// joinFrom hashes the branches at that position and beyond, below which no later key can fall.
func (h *Hasher) joinFrom(at position) {
	for last := len(h.path) - 1; last > 0 && h.path[last].fork >= at; last-- {
		left, right := &h.path[last-1], &h.path[last]
		h.scratch = appendBranch(h.scratch[:0], right.fork, &left.hash, &right.hash)
		left.hash = sha256.Sum256(h.scratch)
		h.path = h.path[:last]
	}
}
