package wire

import (
	"bytes"
	"testing"
)

func TestPutWritesWhatAppendDoes(t *testing.T) {
	for shift := range 64 {
		for _, n := range []uint64{1<<shift - 1, 1 << shift, 1<<shift + 1, ^uint64(0) >> shift, 0xa5c3_96e1_5a3c_691e >> shift} {
			room, at := Room([]byte{7}, 2)
			got := room[:PutUint(room, PutUint(room, at, n), Zigzag(int64(-n)))]
			if want := AppendInt(AppendUint([]byte{7}, n), int64(-n)); !bytes.Equal(got, want) {
				t.Fatalf("%d is put as %x, and appended as %x", n, got, want)
			}
		}
	}
}
