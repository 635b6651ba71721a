package transfer

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func FuzzMessages(f *testing.F) {
	f.Add((&Offer{true, []Checkpoint{{Height: 8}}}).Append(nil))
	f.Add((&Chunk{Get{8, 1}, []byte("data"), make([]unit.Hash, 2)}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		testkit.Canonical[Want](t, b)
		testkit.Canonical[Offer](t, b)
		testkit.Canonical[Get](t, b)
		testkit.Canonical[Chunk](t, b)
	})
}
