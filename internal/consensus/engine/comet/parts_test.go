package comet

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func noise(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func requireSameParts(t *testing.T, want, got *types.PartSet) {
	t.Helper()
	require.Equal(t, want.Header(), got.Header())
	require.Equal(t, want.ByteSize(), got.ByteSize())
	require.Equal(t, want.BitArray(), got.BitArray())
	require.True(t, got.IsComplete())
	for i := range int(want.Total()) {
		require.Equal(t, want.GetPart(i), got.GetPart(i), "part %d", i)
	}
}

func TestSplitGivesCometBFTsParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for parts := range 40 {
		for _, size := range []int{parts * partBytes, parts*partBytes + 1, parts*partBytes + random.IntN(partBytes)} {
			encoded := noise(size)
			cuts := []int{0, 0, random.IntN(size + 1), random.IntN(size + 1), min(size, partBytes), size, size}
			slices.Sort(cuts)
			var pieces Pieces
			for i := range len(cuts) - 1 {
				pieces = append(pieces, encoded[cuts[i]:cuts[i+1]])
			}
			requireSameParts(t, types.NewPartSetFromData(encoded, types.BlockPartSizeBytes), Split(pieces...))
			require.Equal(t, size, pieces.Len(), "the caller's list has changed")
		}
	}
}

func TestSplitCopiesOnlyThePartsThatSpanPieces(t *testing.T) {
	body := noise(3 * partBytes)
	parts := Split([]byte("head"), body, []byte("tail"))
	require.Same(t, &body[partBytes-len("head")], &parts.GetPart(1).Bytes[0])
}

func TestSetTxsAndEncodeGiveCometBFTsBlock(t *testing.T) {
	state := firstStateOf(t, four...)
	for _, txs := range [][][]byte{nil, {{}}, {noise(1)}, {noise(127), noise(128), {}, noise(3 * partBytes), noise(9)}} {
		want, err := state.MakeBlock(1, types.ToTxs(txs), &types.Commit{}, nil, noise(20))
		must(t, err)
		wantParts, err := want.MakePartSet(types.BlockPartSizeBytes)
		must(t, err)

		got, err := state.MakeBlock(1, nil, &types.Commit{}, nil, noise(20))
		must(t, err)
		SetTxs(got, txs, sha256.Sum256)
		must(t, got.ValidateBasic())
		require.Equal(t, want.Hash(), got.Hash())
		encoded, err := Encode(got)
		must(t, err)
		requireSameParts(t, wantParts, Split(encoded...))
		for i, tx := range txs {
			require.True(t, bytes.Equal(tx, encoded[2*i+2]), "transaction %d is elsewhere", i)
		}
	}
}
