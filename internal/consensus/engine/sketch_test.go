package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// partless is a reactor that never hears a block part from a peer.
type partless struct{ p2p.Reactor }

func (r partless) Receive(e p2p.Envelope) {
	if _, part := e.Message.(*cmtcons.BlockPart); !part {
		r.Reactor.Receive(e)
	}
}

func sketchedNetwork(t *testing.T, tx []byte) *network {
	w := newNetwork(t, 4)
	for i := range w.configs {
		w.apps[i].blockBytes = len(tx)
	}
	return w
}

func TestSketchesAloneCarryABlockThatEveryoneCanRecall(t *testing.T) {
	tx := make([]byte, 500_000)
	w := sketchedNetwork(t, tx)
	for i := range w.configs {
		w.configs[i].Tap = func(r p2p.Reactor) p2p.Reactor { return partless{r} }
		w.configs[i].Recall = func(_ context.Context, hash [32]byte) []byte {
			if hash != sha256.Sum256(tx) {
				t.Error("asked for another transaction")
			}
			return tx
		}
	}
	w.start(0, 1, 2, 3)
	w.reach(4, 0, 1, 2, 3)
}

func TestAWrongRecollectionIsHarmless(t *testing.T) {
	tx := make([]byte, 500_000)
	w := sketchedNetwork(t, tx)
	var asked atomic.Int32
	for i := range w.configs {
		w.configs[i].Recall = func(context.Context, [32]byte) []byte { asked.Add(1); return bytes.Repeat([]byte{1}, len(tx)) }
	}
	w.start(0, 1, 2, 3)
	w.reach(4, 0, 1, 2, 3)
	if d, _ := w.apps[0].block(4); asked.Load() == 0 || !bytes.Equal(d.Txs[1], tx) {
		t.Fatalf("asked %d times; or the block was not the one proposed", asked.Load())
	}
}

func FuzzSketch(f *testing.F) {
	f.Add((&sketch{Proposal: &cmtproto.Proposal{Height: 1}, Before: []byte("a")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := wire.Decode[sketch](b); err == nil {
			s.complete([]byte("omitted"))
		}
	})
}
