package engine

import (
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

var floodedVotes = flag.Int("double-votes", 20_000, "how many TestDoubleVotesLeaveNoLastingCost sends")

// One liar signs many different prevotes for one round, sends them, and is honest from then on.
// Blocks must come about as fast as they did before, and the others must be able to restart.
func TestDoubleVotesLeaveNoLastingCost(t *testing.T) {
	floodWithDoubleVotes(t, *floodedVotes)
}

// The control: the same limits are met when the liar only restarts.
func TestNoDoubleVotesLeaveNoLastingCost(t *testing.T) {
	floodWithDoubleVotes(t, 0)
}

func floodWithDoubleVotes(t *testing.T, votes int) {
	const n, liar, burst = 4, 3, 20_000
	w := newNetwork(t, n)
	w.start(w.all()...)
	w.reach(5, w.all()...)
	interval := func() time.Duration {
		from := w.apps[0].height() + 2
		w.reach(from, 0)
		began := time.Now()
		w.reach(from+12, 0)
		return (time.Since(began) / 12).Round(time.Millisecond)
	}
	before := interval()

	e, began := w.engines[liar], time.Now()
	index, _ := e.validators.GetByAddress(e.addresses[liar])
	for sent := 0; sent < votes; {
		height := w.engines[0].schedule.position().height
		for i := 0; i < burst && w.engines[0].schedule.position().height == height; i, sent = i+1, sent+1 {
			hash := sha256.Sum256(fmt.Append(nil, sent))
			vote := &cmtproto.Vote{
				Type: cmtproto.PrevoteType, Height: height, Round: 1, Timestamp: time.Now().UTC(), ValidatorAddress: e.addresses[liar], ValidatorIndex: index,
				BlockID: cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}},
			}
			vote.Signature = ed25519.Sign(testKey(liar), types.VoteSignBytes("test", vote))
			for v := range liar {
				if peer := e.direct.links[v].connected(); peer != nil {
					peer.Send(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
				}
			}
		}
	}
	lied := time.Since(began).Round(100 * time.Millisecond)
	e.Stop()
	w.start(liar) // honest again
	after := interval()
	block := w.engines[0].stores.Blocks.LoadBlock(int64(w.apps[0].height()))
	t.Logf("%d double votes sent in %v: a block every %v before and %v after, with %d proofs in the last", votes, lied, before, after, len(block.Evidence.Evidence))
	if after > 3*before {
		t.Error("blocks stay slow after the lie has ended")
	}

	for _, e := range w.engines {
		e.Stop()
	}
	started, began := make(chan struct{}), time.Now()
	go func() {
		if e, err := Start(w.configs[0], w.apps[0]); err == nil {
			e.Stop()
		}
		close(started)
	}()
	select {
	case <-started:
		if took := time.Since(began).Round(100 * time.Millisecond); took > 5*time.Second {
			t.Errorf("an honest validator took %v to start", took)
		}
	case <-time.After(2 * time.Minute):
		t.Error("an honest validator has not started after two minutes")
	}
}
