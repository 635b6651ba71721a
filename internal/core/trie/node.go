package trie

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// A position names one bit of a key; the package comment gives the numbering.
type position uint32

// nowhere is after every bit: a leaf's position, and where equal keys differ.
const nowhere position = math.MaxUint32

// side is key's bit at p, which picks a branch's child.
func (p position) side(key []byte) int {
	i := int(p >> 4)
	if i >= len(key) {
		return 0
	}
	return (0x100 | int(key[i])) >> (8 - p&15) & 1
}

func firstDifference(a, b []byte) position {
	n := min(len(a), len(b))
	for i := range n {
		if x := a[i] ^ b[i]; x != 0 {
			return position(i<<4 + 1 + bits.LeadingZeros8(x))
		}
	}
	if len(a) == len(b) {
		return nowhere
	}
	return position(n << 4)
}

// A node is a branch with two children, or a leaf. Until it is sealed, only the
// Editor that made it can reach it; afterwards it never changes.
type node[V Value] struct {
	child    [2]*node[V]
	leaf     *leaf[V]
	position position
	sealed   bool
	hash     [32]byte
}

// A leaf holds its own node, and its key unless that is long, so that all are one
// allocation and a lookup ends without another cache miss.
type leaf[V Value] struct {
	node  node[V]
	key   []byte
	value V
	room  [48]byte // for key
}

func newLeaf[V Value](key []byte, value V) *node[V] {
	l := &leaf[V]{value: value}
	l.key = slices.Clip(append(l.room[:0], key...))
	l.node.leaf, l.node.position = l, nowhere
	return &l.node
}

// nearest is a leaf below n that shares the longest prefix with key.
func (n *node[V]) nearest(key []byte) *leaf[V] {
	for n.leaf == nil {
		n = n.child[n.position.side(key)]
	}
	return n.leaf
}

func (n *node[V]) walk(yield func([]byte, V) bool) bool {
	if n.leaf != nil {
		return yield(n.leaf.key, n.leaf.value)
	}
	return n.child[0].walk(yield) && n.child[1].walk(yield)
}

// walkFrom walks the keys that are at least from, which first differs from its
// nearest leaf at fork.
func (n *node[V]) walkFrom(from []byte, fork position, yield func([]byte, V) bool) bool {
	switch {
	case n.position >= fork: // all of n lies on one side of from
		return fork.side(from) == 1 || n.walk(yield)
	case n.position.side(from) == 1:
		return n.child[1].walkFrom(from, fork, yield)
	default:
		return n.child[0].walkFrom(from, fork, yield) && n.child[1].walk(yield)
	}
}

const (
	leafDomain   = 0x00
	branchDomain = 0x01
)

// appendLeafKey appends all that is hashed for a leaf, up to its value.
func appendLeafKey(b, key []byte) []byte {
	b = binary.AppendUvarint(append(b, leafDomain), uint64(len(key)))
	return append(b, key...)
}

// appendBranch appends all that is hashed for a branch.
func appendBranch(b []byte, at position, left, right *[32]byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, branchDomain), uint32(at))
	return append(append(b, left[:]...), right[:]...)
}

// seal hashes the unsealed nodes below n. It returns scratch for reuse.
func (n *node[V]) seal(scratch []byte) []byte {
	if n.sealed {
		return scratch
	}
	if l := n.leaf; l != nil {
		scratch = l.value.AppendTo(appendLeafKey(scratch[:0], l.key))
	} else {
		scratch = n.child[1].seal(n.child[0].seal(scratch))
		scratch = appendBranch(scratch[:0], n.position, &n.child[0].hash, &n.child[1].hash)
	}
	n.hash, n.sealed = sha256.Sum256(scratch), true
	return scratch
}

// sealInParallel is seal on at most the given number of goroutines.
func (n *node[V]) sealInParallel(workers int) {
	if workers > 1 && !n.sealed && n.leaf == nil {
		left, right := n.child[0], n.child[1]
		if left.sealed || right.sealed {
			left.sealInParallel(workers)
			right.sealInParallel(workers)
		} else {
			var wg sync.WaitGroup
			wg.Go(func() { left.sealInParallel(workers / 2) })
			right.sealInParallel(workers / 2)
			wg.Wait()
		}
	}
	n.seal(nil)
}
