package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// outlastsEncoding is for a message whose last fields an earlier release leaves out, so that it has two encodings.
func outlastsEncoding[T any, P wire.Item[T]](t *testing.T, b []byte) {
	if m, err := wire.Decode[T, P](b); err == nil {
		again, err := wire.Decode[T, P](P(m).Append(nil))
		require.NoError(t, err)
		require.Equal(t, m, again)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add((&Offer{true, []Listing{{Name{Height: 8}, block.List{Count: 1}}}}).Append(nil))
	f.Add((&Chunk{8, 1, []byte("data"), make([]unit.Hash, 2)}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		outlastsEncoding[Want](t, b)
		outlastsEncoding[Offer](t, b)
		outlastsEncoding[Get](t, b)
		testkit.Canonical[Chunk](t, b)
	})
}
