package archive

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/block"
)

func TestASmallKeepBlocksLeavesWhatACopyOfTheBookNeeds(t *testing.T) {
	options := Options{FS: vfs.NewMem(), KeepBlocks: 4}
	c := newChain(t, options)
	c.trade(pruneEvery, true)
	c.reopen(options)
	_, err := c.Block(3)
	require.ErrorAs(t, err, new(*NotKeptError))

	step, err := c.Step(3)
	require.NoError(t, err, "the holder cannot write a copy")
	item, err := c.Export(Records, 3, nil)
	require.NoError(t, err)
	record, err := DecodeBlock(Records, 3, item)
	require.NoError(t, err, "its peers cannot check one")
	require.Equal(t, step.Header, record.Header)

	c.KeepAfter(2)
	require.EqualValues(t, 3, c.KeptFrom(), "they would not fetch what they need to")
	c.KeepAfter(math.MaxUint64)
	require.EqualValues(t, pruneEvery-3, c.KeptFrom())
}

// A block that came from a peer has no step. If it is pruned before the node has a book, only its spare can prove one.
func TestASpareProvesAPeersStep(t *testing.T) {
	options := Options{FS: vfs.NewMem(), KeepBlocks: 4}
	c := newChain(t, options)
	c.trade(pruneEvery, true)
	c.reopen(options)
	step, err := c.Step(3)
	require.NoError(t, err)
	require.NoError(t, c.ledgerStore.write(func(b *batch) { b.put(numbered(stepSpace, step.Header.Height), nil) }))

	forged := *step
	forged.Cut = append(slices.Clone(step.Cut), block.Tip{})
	require.ErrorContains(t, c.FillSteps([]*Step{&forged}), "does not prove")
	_, err = c.Step(3)
	require.Error(t, err)

	require.NoError(t, c.FillSteps([]*Step{step}))
	filled, err := c.Step(3)
	require.NoError(t, err)
	require.Equal(t, step, filled)
}
