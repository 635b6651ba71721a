package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func checkVarint(t *testing.T, n uint64) {
	encoded := AppendUint(nil, n)
	if !bytes.Equal(encoded, binary.AppendUvarint(nil, n)) || !bytes.Equal(AppendInt(nil, int64(n)), binary.AppendVarint(nil, int64(n))) {
		t.Fatalf("%d is not encoded as the standard library does", n)
	}
	for _, after := range [][]byte{nil, bytes.Repeat([]byte{0x80}, 9), make([]byte, 9)} {
		r := NewReader(append(encoded, after...))
		if got := Uint[uint64](r); got != n || len(r.Rest()) != len(after) {
			t.Fatalf("%d is read as %d, with %d bytes left of %d", n, got, len(r.Rest()), len(after))
		}
	}
}

func TestVarintsOfEveryLengthAreTheStandardLibrarys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 64 {
		checkVarint(t, 1<<shift)
		checkVarint(t, 1<<shift-1)
		for range 200 {
			checkVarint(t, random.Uint64()>>shift)
		}
	}
}

func TestAVarintOfEightBytesMustBeTheShortestForm(t *testing.T) {
	r := NewReader([]byte{0x81, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x00})
	if Uint[uint64](r); r.Err() == nil {
		t.Error("a padded varint is read")
	}
}
