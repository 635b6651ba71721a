package sha256x16

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func checkSums(t *testing.T, g *Group, messages [][]byte) {
	hashes := make([][32]byte, len(messages))
	for i, m := range messages {
		if i%2 == 0 || len(m) == 0 {
			g.Add(&hashes[i], m)
		} else {
			g.AddTagged(&hashes[i], m[0], m[1:])
		}
	}
	g.Flush()
	for i, m := range messages {
		if hashes[i] != sha256.Sum256(m) {
			t.Fatalf("message %d of %d, of %d bytes, has the wrong hash", i, len(messages), len(m))
		}
	}
}

// One Group takes them all, so each message lies where others have left their bytes.
func TestSumsAgreeWithTheStandardLibrary(t *testing.T) {
	defer func() { useVectors, usePairs = hasVectors(), hasSHA() }()
	for way := range 4 {
		useVectors, usePairs = hasVectors() && way&1 != 0, hasSHA() && way&2 != 0
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		message := func(length int) []byte {
			m := make([]byte, length)
			source.Read(m)
			return m
		}
		var g Group
		const longest = (mostBlocks + 1) * blockBytes
		for length := longest; length >= 0; length-- {
			var equal, mixed [][]byte
			for range width + 1 {
				equal = append(equal, message(length))
			}
			for range length {
				mixed = append(mixed, message(random.IntN(longest)))
			}
			checkSums(t, &g, equal)
			checkSums(t, &g, mixed)
		}
	}
}

func BenchmarkSum(b *testing.B) {
	var g Group
	var hashes [256][32]byte
	for _, length := range []int{20, 65, 140} {
		message := make([]byte, length)
		b.Run(fmt.Sprint("alone/", length), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				hashes[uint8(i)] = sha256.Sum256(message)
			}
		})
		for name, vectors := range map[string]bool{"vectors/": hasVectors(), "pairs/": false} {
			b.Run(fmt.Sprint(name, length), func(b *testing.B) {
				defer func() { useVectors = hasVectors() }()
				useVectors = vectors
				for i := 0; b.Loop(); i++ {
					g.Add(&hashes[uint8(i)], message)
				}
				g.Flush()
			})
		}
	}
}
