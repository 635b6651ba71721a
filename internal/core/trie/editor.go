package trie

import "iter"

const (
	// editsPerWorker is the least hashing that pays for a goroutine.
	editsPerWorker = 256
	// maxWorkers bounds the goroutines of one Freeze.
	maxWorkers = 4
)

// An Editor makes a new Trie from an old one, which it never changes. It copies
// a shared node the first time that an edit passes through it, changes its own
// copies in place, and hashes nothing until Freeze.
//
// An Editor belongs to one goroutine and must not be copied.
type Editor[V Value] struct {
	draft Trie[V] // its unsealed nodes are the editor's own
	edits int     // since the last Freeze
}

// Edit starts from t's contents.
func (t Trie[V]) Edit() *Editor[V] { return &Editor[V]{draft: t} }

// Len is the number of keys.
func (e *Editor[V]) Len() int { return e.draft.Len() }

// Get returns the value at key and whether there is one.
func (e *Editor[V]) Get(key []byte) (V, bool) { return e.draft.Get(key) }

// Range yields, in order, the entries whose key is at least from. The loop's
// body must not edit.
func (e *Editor[V]) Range(from []byte) iter.Seq2[[]byte, V] {
	return func(yield func([]byte, V) bool) { e.draft.Range(from)(yield) }
}

// Set stores value at key. It keeps no reference to key.
func (e *Editor[V]) Set(key []byte, value V) {
	e.edits++
	if e.draft.root == nil {
		e.draft = Trie[V]{root: newLeaf(key, value), size: 1}
		return
	}
	near := e.draft.root.nearest(key)
	fork := firstDifference(key, near.key)
	link := &e.draft.root
	for (*link).position < fork {
		link = ownAndFollow(link, key)
	}
	if fork == nowhere {
		*link = newLeaf(key, value)
		return
	}
	branch, side := &node[V]{position: fork}, fork.side(key)
	branch.child[side], branch.child[1-side] = newLeaf(key, value), *link
	*link = branch
	e.draft.size++
}

// Delete removes key and reports whether it was there.
func (e *Editor[V]) Delete(key []byte) bool {
	if _, ok := e.Get(key); !ok {
		return false
	}
	e.edits++
	e.draft.size--
	link := &e.draft.root
	for (*link).leaf == nil {
		n := *link
		if side := n.position.side(key); n.child[side].leaf != nil {
			*link = n.child[1-side]
			return true
		}
		link = ownAndFollow(link, key)
	}
	*link = nil
	return true
}

// Freeze hashes what has changed and returns the contents as a Trie. The editor
// stays usable, and later edits leave that Trie alone.
func (e *Editor[V]) Freeze() Trie[V] {
	if e.draft.root != nil {
		e.draft.root.sealInParallel(min(e.edits/editsPerWorker, maxWorkers))
	}
	e.edits = 0
	return e.draft
}

// ownAndFollow makes the branch at link writable and returns its link toward key.
func ownAndFollow[V Value](link **node[V], key []byte) **node[V] {
	n := *link
	if n.sealed {
		n = &node[V]{child: n.child, position: n.position}
		*link = n
	}
	return &n.child[n.position.side(key)]
}
