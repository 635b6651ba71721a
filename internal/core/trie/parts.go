package trie

import "cmp"

// Parts is how many parts Split makes: one for each value of a key's first partBits bits.
const (
	partBits = 4
	Parts    = 1 << partBits
)

// PartOf is the part of a key, which must not be empty.
func PartOf(key []byte) int { return int(key[0] >> (8 - partBits)) }

// Split deals e's entries to editors that share nothing writable, so that they can be edited and frozen side by side.
// Each may be given only the keys of its part, and counts only those that it gains or loses. No key may be empty.
// The next use of e must be Join.
func (e *Editor[V]) Split() (parts [Parts]*Editor[V]) {
	for i := range parts {
		parts[i] = new(Editor[V])
	}
	var deal func(*node[V])
	deal = func(n *node[V]) {
		if n.position <= partBits {
			deal(n.child[0])
			deal(n.child[1])
		} else {
			parts[PartOf(n.nearest(nil).key)].draft.root = n
		}
	}
	if e.draft.root != nil {
		deal(e.draft.root)
	}
	return parts
}

// Join gives e the contents of the editors that Split made, which must not be used again.
func (e *Editor[V]) Join(parts [Parts]*Editor[V]) {
	e.draft.root = joinRoots(parts[:], 1)
	for _, part := range parts {
		e.draft.size += part.draft.size
		e.edits += part.edits
	}
}

// joinRoots makes one subtree of some parts, whose halves differ at that position.
func joinRoots[V Value](parts []*Editor[V], at position) *node[V] {
	if len(parts) == 1 {
		return parts[0].draft.root
	}
	left, right := joinRoots(parts[:len(parts)/2], at+1), joinRoots(parts[len(parts)/2:], at+1)
	if left == nil || right == nil {
		return cmp.Or(left, right)
	}
	return &node[V]{child: [2]*node[V]{left, right}, position: at}
}
