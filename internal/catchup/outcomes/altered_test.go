package outcomes

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The archive is all that stands between a donor's bytes and a trader.
func TestNoAlteredAnswerIsTaken(t *testing.T) {
	a := openArchive(t, vfs.NewMem())
	statements := statementsOf(1, 3)
	commit(a, 1, statements)
	record, err := a.Block(1)
	if err != nil {
		t.Fatal(err)
	}
	truth := encode(1, statements)
	lies := [][]byte{
		encode(1, nil),
		encode(1, append(slices.Clone(statements), statements[2])),
		encode(1, slices.Concat(statements[1:], statements[:1])),
	}
	for at := range truth {
		lies = append(lies, truth[:at])
		for bit := range 8 {
			altered := bytes.Clone(truth)
			altered[at] ^= 1 << bit
			lies = append(lies, altered)
		}
	}
	for _, lie := range lies {
		if a.PublishFetched(record, lie) == nil || a.HasOutcomes(1) {
			t.Fatalf("%x was taken for %x", lie, truth)
		}
	}
	if err := a.PublishFetched(record, truth); err != nil {
		t.Error(err)
	}
}
