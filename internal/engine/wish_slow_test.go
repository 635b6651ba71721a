package engine

// Repair sends parts to a validator that is slow to vote, so this test needs cores to itself.

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// A partTally counts, by height, the block parts that each validator hears from its peers.
type partTally struct {
	mu       sync.Mutex
	parts    [4]map[int64]int
	repaired map[int64]bool // the heights at which the watched validator asked for help
	watched  p2p.ID
}

// A partCounter is one validator's reactor, which reports to a partTally.
type partCounter struct {
	p2p.Reactor
	tally *partTally
	self  int
}

func (r partCounter) Receive(e p2p.Envelope) {
	r.tally.mu.Lock()
	switch m := e.Message.(type) {
	case *cmtcons.BlockPart:
		r.tally.parts[r.self][m.Height]++
	case *cmtcons.NewRoundStep:
		if e.Src.ID() == r.tally.watched {
			r.tally.repaired[m.Height] = true
		}
	}
	r.tally.mu.Unlock()
	r.Reactor.Receive(e)
}

func (p *partTally) at(height int64, validator int) (parts int, repaired bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.parts[validator][height], p.repaired[height]
}

// One validator of four is down, so every vote is needed. All can recall at first, and then one no longer can.
func TestPartsGoOnlyToThoseWhoCannotCompleteASketch(t *testing.T) {
	const blockParts = 3
	tx := make([]byte, (blockParts-1)*types.BlockPartSizeBytes)
	w := sketchedNetwork(t, tx)
	heard := &partTally{repaired: map[int64]bool{}, watched: w.configs[0].peerID(1)}
	var forgetful atomic.Bool
	for i := range w.configs {
		heard.parts[i] = map[int64]int{}
		w.configs[i].Absent = func(v int) bool { return v == 3 }
		w.configs[i].Tap = func(r p2p.Reactor) p2p.Reactor { return partCounter{r, heard, i} }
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

	// A validator that the machine holds up asks for help, and is then sent parts whatever it can recall. Such a block is not counted.
	var counted, toForgetful, toOther int
	for height := int64(from) + 1; counted < more; height++ {
		if height > int64(from)+4*more {
			t.Fatalf("a validator that could recall them needed help with all but %d of %d blocks", counted, 4*more)
		}
		w.reach(int(height)+1, 0, 1, 2)
		parts, repaired := heard.at(height, 1)
		if repaired {
			continue
		}
		counted++
		toOther += parts
		parts, _ = heard.at(height, 0)
		toForgetful += parts
	}

	// Each proposes a third of the blocks or more.
	if toForgetful < blockParts*more/3 || toOther >= blockParts*more/3 {
		t.Errorf("in %d blocks, %d parts went to one that could not recall them, and %d to one that could",
			more, toForgetful, toOther)
	}
}
