package trie

import "crypto/sha256"

// These let a table that keeps its entries in another layout have the root that a Trie of them would.

// LeafPrefix appends what is hashed for a leaf ahead of its value.
func LeafPrefix(b, key []byte) []byte { return appendLeafKey(b, key) }

// BranchHash is that of the branch between two sets of keys that first differ in a bit, counted from the highest of their first byte.
func BranchHash(bit int, left, right *[32]byte) [32]byte {
	var room [1 + 4 + 2*sha256.Size]byte
	return sha256.Sum256(appendBranch(room[:0], position(bit/8<<4+1+bit%8), left, right))
}
