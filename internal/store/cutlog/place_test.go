package cutlog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestHashesThatBeginAlikeAreKeptApart(t *testing.T) {
	first, alike, again := &place{hash: unit.Hash{31: 1}}, &place{hash: unit.Hash{31: 2}}, &place{hash: unit.Hash{31: 1}}
	x := placeIndex{}
	for _, p := range []*place{first, alike, again} {
		x.add(p)
	}
	require.Equal(t, []*place{again, first}, slices.Collect(x.of(first.hash)))
	x.remove(alike)
	require.Empty(t, slices.Collect(x.of(alike.hash)))
	x.remove(again)
	require.Equal(t, []*place{first}, slices.Collect(x.of(first.hash)))
	x.remove(first)
	require.Empty(t, x)
}

func TestTheLargestBatchIsUnpackedAndDamageAllocatesNoMore(t *testing.T) {
	largest := &lane.Batch{Raw: make([]byte, int(lane.MaxBatchWork)*lane.BytesPerWork)}
	require.Equal(t, largest.Raw, unpack(pack(nil, largest)))
	require.Nil(t, unpack(pack(nil, &lane.Batch{Raw: make([]byte, 2*len(largest.Raw))})))
}
