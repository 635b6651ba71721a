package gossip

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A busyUplink gets no answer to a pull through until it is free. It stands for the time that a large block takes to serve.
type busyUplink struct {
	mesh.Network
	free *atomic.Bool
}

func (u busyUplink) Send(to int, kind mesh.Kind, msg []byte) bool {
	return kind == mesh.KindRelay && !u.free.Load() || u.Network.Send(to, kind, msg)
}

// A liar and one honest witness certify block after block while the other two books still fetch the first. No other
// honest book has followed it, so the witness must either keep its batches or stop witnessing. The retention is
// scaled down from 320 MiB, and the blocks from 64 MiB.
func TestTheOnlyHonestHolderKeepsABlockThatNoOtherBookHasFollowed(t *testing.T) {
	t.Run("control: within twice the retention", func(t *testing.T) { outrunTheOtherBooks(t, DefaultRetainBytes) })
	t.Run("beyond it", func(t *testing.T) { outrunTheOtherBooks(t, 64<<10) })
}

func outrunTheOtherBooks(t *testing.T, retainBytes int) {
	const waiting, holder, liar, blocks = 0, 2, 3, 24
	var free atomic.Bool
	net := newNetwork(t, 4, func(cfg *Config) {
		cfg.RetainBytes = retainBytes
		cfg.Orders = busyUplink{cfg.Orders, &free}
	})
	origin := net.liar(liar)
	for i := range unit.ID(blocks) {
		b := origin.Next(1, slices.Repeat([]*envelope.Envelope{lanetest.Orders(1+i*envelope.MaxActions, envelope.MaxActions)}, 12)...)
		net.hand(b, holder)
		cut := slices.Clone(net.cut())
		cut[liar] = b.Tip()
		net.span(holder, net.cut(), cut, liar)
		if err := net.nodes[holder].Save(net.height()+1, net.cut(), cut)(); err != nil {
			break // It refuses to witness, so the block cannot commit.
		}
		net.commit(holder, cut)
		net.follow(holder)
	}
	net.nodes[liar].stop()
	free.Store(true)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := net.nodes[waiting].Read(ctx, net.cuts[0], net.cuts[1], holder); err != nil {
		t.Errorf("after %d blocks, the batches of block 1 are to be had from nobody, though their honest witness never went down: %v", net.height(), err)
	}
}
