package engine

// Repair sends parts to a validator that is slow to vote, so this test needs cores to itself.

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// partCounter is a reactor that counts the block parts that it hears from peers.
type partCounter struct {
	p2p.Reactor
	parts *atomic.Int64
}

func (r partCounter) Receive(e p2p.Envelope) {
	if _, part := e.Message.(*cmtcons.BlockPart); part {
		r.parts.Add(1)
	}
	r.Reactor.Receive(e)
}

// One validator of four is down, so every vote is needed. All can recall at first, and then one no longer can.
func TestPartsGoOnlyToThoseWhoCannotCompleteASketch(t *testing.T) {
	const blockParts = 3
	tx := make([]byte, (blockParts-1)*types.BlockPartSizeBytes)
	w := sketchedNetwork(t, tx)
	var heard [4]atomic.Int64
	var forgetful atomic.Bool
	for i := range w.configs {
		w.configs[i].Absent = func(v int) bool { return v == 3 }
		w.configs[i].Tap = func(r p2p.Reactor) p2p.Reactor { return partCounter{r, &heard[i]} }
		w.configs[i].sketchPatience = time.Minute // So a sketch is missed for want of its transaction, and never by a busy machine.
		w.configs[i].Recall = func(context.Context, [32]byte) []byte {
			if i == 0 && forgetful.Load() {
				return nil
			}
			return tx
		}
	}
	w.start(0, 1, 2)
	const passed, more = 2*sketchesToPass + 4, 12
	w.reach(passed, 0, 1, 2)
	forgetful.Store(true)
	from, _ := w.apps[0].Last()
	before := [2]int64{heard[0].Load(), heard[1].Load()}
	w.reach(int(from)+more, 0, 1, 2)

	// Each proposes a third of the blocks or more. Repair may send a few parts to anyone.
	toForgetful, toOther := heard[0].Load()-before[0], heard[1].Load()-before[1]
	if toForgetful < blockParts*more/3 || toOther >= blockParts*more/3 {
		t.Errorf("in %d blocks, %d parts went to one that could not recall them, and %d to one that could",
			more, toForgetful, toOther)
	}
}
