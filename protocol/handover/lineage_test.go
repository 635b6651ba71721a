package handover_test

import (
	"bytes"
	"testing"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func chainOf(upgrade, height unit.Height) *handovertest.Chain {
	c := &handovertest.Chain{ID: "test", Upgrade: upgrade, Sitting: handovertest.Of(0)}
	c.GrowTo(height)
	return c
}

// trace returns how many headers it took.
func trace(t testing.TB, l *handover.Lineage, c *handovertest.Chain, height unit.Height) (headers int) {
	for from := l.Nearest(height); from != height; from = l.Nearest(height) {
		page := c.Ancestry(from, height)
		require.NoError(t, l.Extend(page...))
		headers += len(page)
	}
	require.NoError(t, l.Check(height, c.Header(height).Hash()))
	return headers
}

func TestLinksReachAnyBlockOfProtocol2InFewHeaders(t *testing.T) {
	c := chainOf(1, 33_000)
	for height, want := range map[unit.Height]int{
		33_000: 0, 32_999: 0, 32_993: 6, 32_992: 0, 32_768: 0, 32_767: 1, 31_744: 1, 1024: 31, 32: 62, 1: 93,
	} {
		require.Equal(t, want, trace(t, handover.NewLineage(*c.Header(33_000)), c, height), "to height %d", height)
	}
}

// The chain is longer than a Lineage's memory, which must not make each block cost the whole walk again.
func TestProtocol1IsWalkedOnceAndThenReadForwards(t *testing.T) {
	const upgrade = 10_000
	c := chainOf(upgrade, upgrade+100)
	l := handover.NewLineage(*c.Header(c.Height()))
	require.InDelta(t, upgrade, trace(t, l, c, 1), handover.Stride)
	again := 0
	for height := range c.Height() {
		again += trace(t, l, c, height+1)
	}
	require.Less(t, again, int(c.Height()))
}

func TestALineageTakesNoHeaderOfAFork(t *testing.T) {
	c := chainOf(1, 40)
	fork := c.Fork()
	fork.Commit(cmt.Txs{[]byte("forged")})
	c.GrowTo(100)
	fork.GrowTo(100)

	l := handover.NewLineage(*c.Header(100))
	require.Error(t, l.Extend(fork.Ancestry(96, 41)...))
	require.Error(t, l.Extend(c.Ancestry(64, 41)...), "a true header that nothing names yet")
	require.Error(t, l.Extend(append(c.Ancestry(96, 50), fork.Ancestry(50, 41)...)...))
	require.ErrorIs(t, l.Check(41, fork.Header(41).Hash()), handover.ErrUntraced)

	whole := c.Ancestry(50, 49)[0]
	for i := range whole {
		spoilt := bytes.Clone(whole)
		spoilt[i] ^= 1
		if l.Extend(spoilt) == nil || l.Extend(whole[:i]) == nil { // The change may be to no field.
			require.NoError(t, l.Check(49, c.Header(49).Hash()), "byte %d", i)
		}
	}
	trace(t, l, c, 41)
	require.ErrorIs(t, l.Check(41, fork.Header(41).Hash()), handover.ErrNoAncestor)
}

func BenchmarkExtendByAPage(b *testing.B) {
	c := chainOf(1000, 300)
	page := c.Ancestry(300, 1)
	for b.Loop() {
		require.NoError(b, handover.NewLineage(*c.Header(300)).Extend(page...))
	}
}

func BenchmarkLinksOfABlock(b *testing.B) {
	c, links := chainOf(1, 2*handover.Stride), make([]byte, handover.LinksBytes)
	for height := unit.Height(0); b.Loop(); height++ {
		handover.AppendLinksAfter(links[:0], c.Header(handover.Stride+height%handover.Stride))
	}
}
