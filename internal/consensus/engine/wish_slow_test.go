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
	sketched [4]map[int64]bool // the heights of which each was sent a sketch
	repaired map[int64]bool    // the heights at which any validator asked for help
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
		r.tally.repaired[m.Height] = true
	}
	if e.ChannelID == SketchChannel {
		r.tally.sketched[r.self][unpack[sketch](e).Proposal.Height] = true
	}
	r.tally.mu.Unlock()
	r.Reactor.Receive(e)
}

func (p *partTally) at(height int64, validator int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.parts[validator][height]
}

// wasHeldUp reports whether a block needed repair, although the validator had made it or been sent its sketch.
func (p *partTally) wasHeldUp(d Decided, validator int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	height := int64(d.Height)
	return p.repaired[height] && (d.Proposer == validator || p.sketched[validator][height])
}

// One validator of four is down, so every vote is needed. All can recall at first, and then one no longer can.
func TestPartsGoOnlyToThoseWhoCannotCompleteASketch(t *testing.T) {
	const blockParts = 3
	tx := make([]byte, (blockParts-1)*types.BlockPartSizeBytes)
	w := sketchedNetwork(t, tx)
	heard := &partTally{repaired: map[int64]bool{}}
	var forgetful atomic.Bool
	for i := range w.configs {
		heard.parts[i] = map[int64]int{}
		heard.sketched[i] = map[int64]bool{}
		w.configs[i].Absent = func(v int) bool { return v == 3 }
		w.configs[i].Tap = func(r p2p.Reactor) p2p.Reactor { return partCounter{r, heard, i} }
		if i != 0 { // The forgetful one asks for parts when its patience ends, so it keeps the usual.
			w.configs[i].sketchPatience = time.Minute // A busy machine must not make the others miss a sketch.
		}
		w.configs[i].Recall = func(context.Context, [32]byte) []byte {
			if i == 0 && forgetful.Load() {
				return nil
			}
			return tx
		}
	}
	w.start(0, 1, 2)
	const passed, more = 36, 12
	w.reach(passed, 0, 1, 2)
	forgetful.Store(true)
	from, _ := w.apps[0].Last()

	// A validator that the machine holds up asks for help, and is then sent parts whatever it can recall. Such a block is not counted.
	var counted, toForgetful, toOther int
	for height := int64(from) + 1; counted < more; height++ {
		if height > int64(from)+4*more {
			t.Fatalf("all but %d of %d blocks needed repair", counted, 4*more)
		}
		w.reach(int(height)+1, 0, 1, 2)
		decided, _ := w.apps[1].block(int(height))
		if heard.wasHeldUp(decided, 1) {
			continue
		}
		counted++
		toForgetful += heard.at(height, 0)
		toOther += heard.at(height, 1)
	}

	// Each proposes a third of the blocks or more.
	if toForgetful < blockParts*more/3 || toOther >= blockParts*more/3 {
		t.Errorf("in %d blocks, %d parts went to one that could not recall them, and %d to one that could",
			more, toForgetful, toOther)
	}
}
