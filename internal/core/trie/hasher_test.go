package trie

import (
	"math/rand/v2"
	"testing"
)

func TestAHasherGivesTheRootOfTheSameEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := range 200 {
		entries := model{}
		for range size {
			key := make([]byte, random.IntN(4))
			for i := range key {
				key[i] = []byte{0, 1, 0x80, 0xff}[random.IntN(4)]
			}
			entries[string(key)] = text(key)
		}
		var h Hasher
		for _, key := range entries.keys() {
			first := h.Add([]byte(key), []byte(entries[key]))
			again := h.Add([]byte(key), nil)
			if !first || again {
				t.Fatalf("key %x was taken: %v, and again: %v", key, first, again)
			}
		}
		if h.Root() != entries.root(entries.keys()) {
			t.Fatalf("the root of %x differs", entries.keys())
		}
	}
}
