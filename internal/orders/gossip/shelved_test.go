package gossip

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Half of the books are far behind, as when f have come back and another trails.
func TestAWitnessGoesOnWhileItsDiskHasRoomForWhatOtherBooksAwait(t *testing.T) {
	const holder, liar, retainBytes = 2, 3, 256 << 10
	net := newNetwork(t, 4, func(cfg *Config) { cfg.RetainBytes = retainBytes })
	origin := net.liar(liar)
	meshtest.Eventually(t, "the others have said what they await", func() bool {
		g := net.nodes[holder]
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.firstAwaited() == 1
	})
	var err error
	for i := unit.ID(0); err == nil && i < 4*awaitedRetentions; i++ {
		from, cut := net.cut(), slices.Clone(net.cut())
		for j := range unit.ID(8) {
			nonce := 1 + (8*i+j)*envelope.MaxActions
			net.hand(origin.Next(1, slices.Repeat([]*envelope.Envelope{lanetest.Orders(nonce, envelope.MaxActions)}, 12)...), holder)
		}
		cut[liar] = origin.Tip
		net.span(holder, from, cut, liar)
		if err = net.nodes[holder].Save(net.height()+1, from, cut)(); err == nil {
			net.commit(holder, cut)
			net.follow(holder)
		}
	}
	require.ErrorIs(t, err, errTooFarAhead)
	require.EqualValues(t, awaitedRetentions+1, net.height(), "each cut counts for 256 KiB")
	require.Len(t, net.span(0, net.cuts[0], net.cuts[1], holder).Envelopes, 8*12)
}

func TestABookThatWasAwayReplaysFromItsPeersDisks(t *testing.T) {
	const away, liar, blocks, retainBytes = 0, 3, 40, 128 << 10
	net := newNetwork(t, 4, func(cfg *Config) {
		cfg.RetainBytes = retainBytes
		cfg.Cuts.KeepAfter(0)
	})
	origin := net.liar(liar)
	net.nodes[away].stop()
	followers := []int{1, 2, 3}
	for i := range unit.ID(blocks) {
		b := origin.Next(1, slices.Repeat([]*envelope.Envelope{lanetest.Orders(1+i*envelope.MaxActions, envelope.MaxActions)}, 12)...)
		net.hand(b, followers...)
		from, cut := net.cut(), slices.Clone(net.cut())
		cut[liar] = b.Tip()
		for _, v := range followers {
			net.span(v, from, cut, liar)
			require.NoError(t, net.nodes[v].SaveCommitted(net.height()+1, from, cut)())
		}
		net.commit(1, cut)
		net.follow(followers...)
	}
	holder := net.nodes[1]
	meshtest.Eventually(t, "the memory is freed", func() bool {
		holder.mu.Lock()
		defer holder.mu.Unlock()
		holder.prune(holder.quorumBookHeight())
		return holder.store.RetainedBytes() <= retainBytes/4
	})
	holder.mu.Lock()
	require.EqualValues(t, 1, holder.ownAdvert().oldest)
	holder.mu.Unlock()

	net.start(away)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	span, err := net.nodes[away].Read(ctx, net.cuts[0], net.cuts[1], 1)
	require.NoError(t, err)
	require.Len(t, span.Envelopes, 12)
	require.False(t, net.nodes[away].Forgotten(1, false))
}
