package trie

import (
	"math/rand/v2"
	"testing"
)

func TestEditingInPartsGivesTheSameTrie(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var whole, joined Trie[text]
		firstBytes := byte(random.Uint32()) // a mask, so that some parts stay empty
		for round := range 6 {
			plain, split := whole.Edit(), joined.Edit()
			plain.Set([]byte{firstBytes}, text(rune(round))) // so that some nodes are not sealed at the split
			split.Set([]byte{firstBytes}, text(rune(round)))
			parts := split.Split()
			for range random.IntN(60) {
				key := []byte{byte(random.Uint32()) & firstBytes, byte(random.IntN(3))}[:1+random.IntN(2)]
				if part := parts[PartOf(key)]; random.IntN(2) == 0 {
					plain.Set(key, text(rune(round)))
					part.Set(key, text(rune(round)))
				} else if plain.Delete(key) != part.Delete(key) {
					t.Fatalf("only one of the editors had %x", key)
				}
			}
			parts[random.IntN(Parts)].Freeze()
			split.Join(parts)
			old, oldRoot := joined, joined.Root()
			whole, joined = plain.Freeze(), split.Freeze()
			if joined.Root() != whole.Root() || joined.Len() != whole.Len() || old.Root() != oldRoot {
				t.Fatalf("%d keys with root %x, want %d with %x", joined.Len(), joined.Root(), whole.Len(), whole.Root())
			}
		}
	}
}
