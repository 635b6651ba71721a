// Package trie is an immutable, ordered map from byte keys to values, with a
// Merkle root.
//
// Editing a Trie yields a new one that shares every untouched node with the
// old, so keeping many versions costs only what differs between them. That is
// what makes the ledger's state at each height a plain value: speculation is
// undone by dropping the result.
//
// The structure is a crit-bit tree: each branch tests the first bit in which
// the keys below it differ. Its shape, and so its root, depends on the contents
// alone and never on the order of edits:
//
//	empty  = 32 zero bytes
//	leaf   = SHA-256(0x00 | uvarint(len(key)) | key | value)
//	branch = SHA-256(0x01 | uint32be(position) | left | right)
//
// A position is 16*i+j. For j = 0 it tests whether a key has a byte i, and for
// j = 1 to 8 it tests that byte's bits from the highest down. So one key may be
// a prefix of another, and keys come out in the order of bytes.Compare.
//
// A Trie keeps that tree as nodes, and suits a small map that is read between its edits.
// A Table keeps it in arrays, and suits a large one whose edits come together.
//
// A path has at most nine nodes per byte of key, so callers bound key length.
package trie

import (
	"bytes"
	"iter"
)

// A Value appends its canonical encoding to b. Once frozen into a Trie, a value
// and all that it points to must never change. Freeze may encode several values
// at the same time.
type Value interface {
	AppendTo(b []byte) []byte
}

// A Trie is one version of the map. The zero value is empty. It is cheap to
// copy and safe for concurrent use. Callers must not modify the keys it yields.
type Trie[V Value] struct {
	root *node[V]
	size int
}

// Len is the number of keys.
func (t Trie[V]) Len() int { return t.size }

// Root commits to every key and value.
func (t Trie[V]) Root() [32]byte {
	if t.root == nil {
		return [32]byte{}
	}
	return t.root.hash
}

// Get returns the value at key and whether there is one.
func (t Trie[V]) Get(key []byte) (V, bool) {
	if t.root != nil {
		if l := t.root.nearest(key); bytes.Equal(l.key, key) {
			return l.value, true
		}
	}
	var none V
	return none, false
}

// Range yields, in order, the entries whose key is at least from.
func (t Trie[V]) Range(from []byte) iter.Seq2[[]byte, V] {
	return func(yield func([]byte, V) bool) {
		if t.root != nil {
			t.root.walkFrom(from, firstDifference(from, t.root.nearest(from).key), yield)
		}
	}
}

// A Change is a key whose value differs between two tries.
type Change[V Value] struct {
	Key     []byte
	Value   V // the new value, unless Deleted
	Deleted bool
}

// ChangesSince yields, in key order, the edits that turn old into t. It skips
// equal subtrees, so its cost follows the number of changes.
func (t Trie[V]) ChangesSince(old Trie[V]) iter.Seq[Change[V]] {
	return func(yield func(Change[V]) bool) {
		was, now := newCursor(old.root), newCursor(t.root)
		for {
			change, ok := nextChange(&was, &now)
			if !ok || !yield(change) {
				return
			}
		}
	}
}

// nextChange advances both cursors past their first difference.
func nextChange[V Value](was, now *cursor[V]) (Change[V], bool) {
	for {
		a, b := was.peek(), now.peek()
		switch {
		case a == nil && b == nil:
			return Change[V]{}, false
		case a != nil && b != nil && (a == b || a.hash == b.hash):
			was.pop()
			now.pop()
		case a != nil && a.leaf == nil && (b == nil || a.position <= b.position):
			was.descend()
		case b != nil && b.leaf == nil:
			now.descend()
		case b == nil || a != nil && bytes.Compare(a.leaf.key, b.leaf.key) < 0:
			was.pop()
			return Change[V]{Key: a.leaf.key, Deleted: true}, true
		default:
			if a != nil && bytes.Equal(a.leaf.key, b.leaf.key) {
				was.pop()
			}
			now.pop()
			return Change[V]{Key: b.leaf.key, Value: b.leaf.value}, true
		}
	}
}

// A cursor is the subtrees that a walk has yet to visit, the next one last.
type cursor[V Value] []*node[V]

func newCursor[V Value](root *node[V]) cursor[V] {
	if root == nil {
		return nil
	}
	return cursor[V]{root}
}

func (c cursor[V]) peek() *node[V] {
	if len(c) == 0 {
		return nil
	}
	return c[len(c)-1]
}

func (c *cursor[V]) pop() { *c = (*c)[:len(*c)-1] }

// descend replaces the next subtree, a branch, with its two halves.
func (c *cursor[V]) descend() {
	n := c.peek()
	c.pop()
	*c = append(*c, n.child[1], n.child[0])
}
