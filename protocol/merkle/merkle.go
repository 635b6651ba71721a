// Package merkle commits to a list so that one item can be proved without
// the others. The tree is that of RFC 6962, over SHA-256.
package merkle

import (
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The first byte of what is hashed tells a leaf from a parent.
const leafTag, parentTag = 0, 1

// Leaf hashes one item.
func Leaf(item []byte) unit.Hash {
	var stack [256]byte // keeps small items off the heap
	if len(item) < len(stack) {
		return unit.Sum(append(stack[:1], item...))
	}
	return largeLeaf(item)
}

// largeLeaf copies nothing, since an item may be a whole chunk of a checkpoint.
func largeLeaf(item []byte) (leaf unit.Hash) {
	h := sha256.New()
	h.Write([]byte{leafTag})
	h.Write(item)
	h.Sum(leaf[:0])
	return leaf
}

func parent(left, right *unit.Hash) unit.Hash {
	b := [1 + 2*len(left)]byte{0: parentTag}
	copy(b[1:], left[:])
	copy(b[1+len(left):], right[:])
	return unit.Sum(b[:])
}

// Tree is an immutable tree. The zero Tree has no leaves.
type Tree struct {
	leaves int
	nodes  []unit.Hash // level by level, leaves first
}

// Build makes the tree of n leaves, asking leaf for each in order.
func Build(n int, leaf func(i int) unit.Hash) Tree {
	return BuildIn(make([]unit.Hash, Size(n)), n, leaf)
}

// Size is how many hashes the tree of n leaves holds.
func Size(n int) int {
	size := n
	for width := n; width > 1; size += width {
		width = (width + 1) / 2
	}
	return size
}

// BuildIn is Build in room for Size(n) hashes, which the tree keeps.
func BuildIn(room []unit.Hash, n int, leaf func(i int) unit.Hash) Tree {
	for i := range room[:n] {
		room[i] = leaf(i)
	}
	f := NewForest()
	defer f.Finish()
	return f.Plant(room, n)
}

// Of makes the tree whose leaves are the encodings of items.
func Of[T any, P interface {
	*T
	Append([]byte) []byte
}](items []T) Tree {
	f, room := NewForest(), make([]unit.Hash, Size(len(items)))
	defer f.Finish()
	var encoding []byte
	for i := range items {
		encoding = P(&items[i]).Append(encoding[:0])
		f.AddLeaf(&room[i], encoding)
	}
	return f.Plant(room, len(items))
}

// LeafOf is the Leaf of an item's encoding. It overwrites scratch, which spares copying a long item.
func LeafOf[P interface{ Append([]byte) []byte }](item P, scratch *[]byte) unit.Hash {
	*scratch = item.Append(append((*scratch)[:0], 0))
	return unit.Sum(*scratch)
}

// ItemIn is the encoding of the item for which LeafOf has last used scratch.
func ItemIn(scratch []byte) []byte { return scratch[1:] }

// Len is the number of leaves.
func (t Tree) Len() int { return t.leaves }

// Nodes is all the hashes that the tree holds. The caller must not change them.
func (t Tree) Nodes() []unit.Hash { return t.nodes }

// Root is the tree's hash, and all zeros if it has no leaves.
func (t Tree) Root() unit.Hash {
	if t.leaves == 0 {
		return unit.Hash{}
	}
	return t.nodes[len(t.nodes)-1]
}

// AppendPath appends the siblings on the way from a leaf up to the root.
func (t Tree) AppendPath(path []unit.Hash, index int) []unit.Hash {
	for sibling := range t.siblings(index) {
		path = append(path, *sibling)
	}
	return path
}

// AppendPathBytes is AppendPath for an encoding.
func (t Tree) AppendPathBytes(b []byte, index int) []byte {
	for sibling := range t.siblings(index) {
		b = slices.Grow(b, len(sibling))[:len(b)+len(sibling)]
		*(*unit.Hash)(b[len(b)-len(sibling):]) = *sibling
	}
	return b
}

func (t Tree) siblings(index int) iter.Seq[*unit.Hash] {
	return func(yield func(*unit.Hash) bool) {
		for start, width := 0, t.leaves; width > 1; start, width, index = start+width, (width+1)>>1, index>>1 {
			if sibling := index ^ 1; sibling < width && !yield(&t.nodes[start+sibling]) {
				return
			}
		}
	}
}

// PathLen is the length of the path of leaf index among count.
func PathLen(index, count int) (n int) {
	for ; count > 1; count, index = (count+1)/2, index/2 {
		if index^1 < count {
			n++
		}
	}
	return n
}

// Climb returns the root that path gives to leaf, as item index of count. It
// reports false if the path cannot belong to that position. The caller must
// have count from the same source as the root that it compares with.
func Climb(leaf unit.Hash, index, count int, path []unit.Hash) (unit.Hash, bool) {
	if index < 0 || index >= count || len(path) != PathLen(index, count) {
		return unit.Hash{}, false
	}
	for ; count > 1; count, index = (count+1)/2, index/2 {
		switch {
		case index%2 == 1:
			leaf, path = parent(&path[0], &leaf), path[1:]
		case index+1 < count:
			leaf, path = parent(&leaf, &path[0]), path[1:]
		}
	}
	return leaf, true
}
