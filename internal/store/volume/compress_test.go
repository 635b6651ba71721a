package volume

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAValueOfManyPiecesIsReadWhole(t *testing.T) {
	s := must(Open("volumes/books", Options{FS: vfs.NewMem()}))
	for _, length := range []int{0, pieceBytes, pieceBytes + 1, 9 * pieceBytes} {
		for _, noise := range []int{0, length / 3, length} { // which cannot be compressed
			value := make([]byte, length)
			must(rand.NewChaCha8([32]byte{}).Read(value[length-noise:]))
			reference := must(s.Append([]byte("key"), 1, value))
			if got, err := s.Read(reference); err != nil || !bytes.Equal(got, value) {
				t.Errorf("%d bytes, of which %d are noise, come back as %d others: %v", length, noise, len(got), err)
			}
		}
	}
}

func TestValuesThatAreAppendedTogetherAreReadApart(t *testing.T) {
	s := must(Open("volumes/books", Options{FS: vfs.NewMem()}))
	var values [][]byte
	for i, length := range []int{11*pieceBytes + 1, 0, 5, 4 * pieceBytes, pieceBytes} { // several steps of the disk
		values = append(values, make([]byte, length))
		must(rand.NewChaCha8([32]byte{byte(i)}).Read(values[i][length/4:]))
	}
	references := must(s.AppendUrgently([]byte("key"), 1, values...))
	must(s.Append([]byte("key"), 2, values[0][1:])) // which uses the writer's room again
	for i, value := range values {
		if got, err := s.Read(references[i]); err != nil || !bytes.Equal(got, value) {
			t.Errorf("value %d, of %d bytes, comes back as %d others: %v", i, len(value), len(got), err)
		}
	}
}
