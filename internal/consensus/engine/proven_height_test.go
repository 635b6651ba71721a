package engine

import (
	"bytes"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// Three of four validators lose their disks. The fourth is up, and answers their roll call
// with a valid commit far ahead, but has pruned block 1. They may wait for ever. They must
// not sign at a height that they have seen proven to be decided.
func TestNobodySignsAtAHeightProvenToBeDecided(t *testing.T) {
	const survivor = 0
	wiped := []int{1, 2, 3}
	w := newNetwork(t, 4)
	w.configs[survivor].KeepBlocks = 8
	w.start(w.all()...)
	w.reach(40, w.all()...)
	first, _ := w.apps[survivor].block(1)
	for _, v := range wiped {
		w.engines[v].Stop()
		w.configs[v].Dir, w.apps[v] = t.TempDir(), &chainApp{pace: 50 * time.Millisecond}
	}
	for _, v := range wiped { // one at a time, so that each has the proof before it meets a quorum
		w.start(v)
		await(t, "the survivor's commit", func() bool { return w.engines[v].Progress().Proven >= 40 })
	}
	time.Sleep(15 * time.Second)
	if w.apps[1].height() > 0 {
		if again, _ := w.apps[1].block(1); !bytes.Equal(again.Txs[0], first.Txs[0]) {
			t.Errorf("a second block 1 was committed by validators that each held a commit of height %d; their new chain is at height %d",
				w.engines[1].Progress().Proven, w.apps[1].height())
		}
	}
}

// withholding drops the votes that a liar keeps to itself.
type withholding struct {
	p2p.Reactor
	withheld func(*cmtproto.Vote) bool
}

func (w withholding) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); !ok || !w.withheld(m.Vote) {
		w.Reactor.Receive(e)
	}
}

// A liar decides a block with a precommit that it sends to nobody. It shows the commit to a validator that then
// starts, and serves no block. The two others cannot decide that height unless the newcomer votes there.
func TestACommitThatOnlyALiarHoldsDoesNotHaltTheChain(t *testing.T) {
	const liar, late, height = 0, 3, 3
	w := newNetwork(t, 4)
	withheld := func(vote *cmtproto.Vote) bool {
		decisive := vote.Height == height && vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0
		return (decisive || vote.Height > height) && bytes.Equal(vote.ValidatorAddress, w.engines[liar].addresses[liar])
	}
	for v := range w.configs {
		w.configs[v].Absent = func(peer int) bool { return peer == late }
		if v != liar {
			w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return withholding{r, withheld} }
		}
	}
	w.start(liar)
	w.engines[liar].fetcher.load = func(*getBlock) (*sentBlock, error) { return nil, ErrNoBlock }
	w.engines[liar].Progress() // This takes a lock, which orders the write above before any peer's request.
	w.start(1, 2)
	w.reach(height, liar)
	if w.apps[1].height() >= height {
		t.Fatal("the honest validators decided the height without the liar's precommit")
	}
	w.start(late)
	await(t, "the liar's commit", func() bool { return w.engines[late].Progress().Proven == height })
	w.reach(height, liar, 1, 2, late)
}
