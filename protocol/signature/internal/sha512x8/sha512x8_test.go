package sha512x8

import (
	"crypto/sha512"
	"math/rand/v2"
	"testing"
)

func needSupport(t testing.TB) {
	if !Supported() {
		t.Skip("this processor lacks AVX-512")
	}
}

func checkSums(t *testing.T, g *Group, messages [][]byte) {
	for _, m := range messages {
		g.Add(m)
	}
	hashes := make([][64]byte, g.Len())
	g.Sum(func(place int) *[64]byte { return &hashes[place] })
	for i, m := range messages {
		if hashes[i] != sha512.Sum512(m) {
			t.Fatalf("message %d of %d, of %d bytes, has the wrong hash", i, len(messages), len(m))
		}
	}
}

func TestSumsAgreeWithTheStandardLibrary(t *testing.T) {
	needSupport(t)
	source := rand.NewChaCha8([32]byte{})
	var g Group
	for count := 1; count <= Width; count++ {
		var messages [][]byte
		for length := range 3 * blockBytes {
			if Takes(length) != (length >= 112 && length <= 239) {
				t.Fatalf("Takes(%d) is wrong", length)
			}
			if m := make([]byte, length); Takes(length) {
				source.Read(m)
				messages = append(messages, m)
			}
			if len(messages) == count {
				checkSums(t, &g, messages)
				messages = nil
			}
		}
	}
}

func FuzzCompressAgainstItsTwin(f *testing.F) {
	needSupport(f)
	f.Add([]byte{})
	f.Add([]byte{0xff})
	f.Add([]byte("a pattern whose length is odd"))
	f.Fuzz(func(t *testing.T, pattern []byte) {
		at := 0
		fill := func(words [][Width]uint64) {
			for i := 0; i < len(words)*Width*8 && len(pattern) > 0; i++ {
				word := &words[i/8/Width][i/8%Width]
				*word = *word<<8 | uint64(pattern[at%len(pattern)])
				at++
			}
		}
		var got state
		var in block
		fill(got[:])
		fill(in[:])
		want := got
		compress(&got, &in)
		if compressPortable(&want, &in); got != want {
			t.Fatal("the assembly and its twin differ")
		}
	})
}
