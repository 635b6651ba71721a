package engine

import (
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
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

// blockInterval is the mean over a dozen blocks.
func (w *network) blockInterval() time.Duration {
	from := w.apps[0].height() + 2
	w.reach(from, 0)
	began := time.Now()
	w.reach(from+12, 0)
	return (time.Since(began) / 12).Round(time.Millisecond)
}

func floodWithDoubleVotes(t *testing.T, votes int) {
	const n, liar, burst = 4, 3, 20_000
	w, control := newNetwork(t, n), anotherNetwork(t, n)
	for _, each := range []*network{w, control} {
		each.start(each.all()...)
		each.reach(5, each.all()...)
	}
	before := w.blockInterval()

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
	restarted, controlFrom := time.Now(), control.apps[0].height()
	after := w.blockInterval()
	// Other work may have slowed the machine or its disk since. A network that was told no lie shows by how much.
	meanwhile := (time.Since(restarted) / time.Duration(1+control.apps[0].height()-controlFrom)).Round(time.Millisecond)
	block := w.engines[0].stores.Blocks.LoadBlock(int64(w.apps[0].height()))
	t.Logf("%d double votes sent in %v: a block every %v before and %v after (%v in the control), with %d proofs in the last",
		votes, lied, before, after, meanwhile, len(block.Evidence.Evidence))
	if after > 3*max(before, meanwhile) {
		t.Error("blocks stay slow after the lie has ended")
	}
	if len(block.Evidence.Evidence) > 1 {
		t.Error("blocks still carry a backlog of proofs against one liar")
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

// A paddedVote is a consensus message whose bytes its sender has chosen.
type paddedVote struct{ encoded []byte }

func (*paddedVote) Reset()                     {}
func (*paddedVote) ProtoMessage()              {}
func (*paddedVote) String() string             { return "a padded vote" }
func (m *paddedVote) Marshal() ([]byte, error) { return m.encoded, nil }

// newPaddedVote is a vote for a height that will never come, with a signature of nearly 1 MiB.
// If hidden is set, the field is given again with 64 bytes. The decoder then shortens the slice and keeps its array.
func newPaddedVote(hidden bool) *paddedVote {
	const signatureField, voteField, messageField = 8, 1, 6
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	vote, _ := (&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1 << 60, Signature: make([]byte, 1<<20-256)}).Marshal()
	if hidden {
		vote = slices.Concat(vote, field(signatureField, make([]byte, 64)))
	}
	return &paddedVote{field(messageField, field(voteField, vote))}
}

func paddedVoteHeapMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// internal/consensus/engine/doc.go allows each peer 40 MiB of early messages. This test reads the heap, so it is not parallel.
func TestALiarsEarlyVotesHoldNoMoreMemoryThanTheirBound(t *testing.T) {
	const victim, liar, votes, boundMiB, slackMiB = 0, 3, 700, 40, 24
	for _, c := range []struct {
		name   string
		hidden bool
	}{{"control: a large signature", false}, {"a large signature, and then a small one", true}} {
		t.Run(c.name, func(t *testing.T) {
			w, addresses := &network{t: t, engines: make([]*Engine, 4)}, freeAddresses(t, 4)
			for i := range addresses {
				w.configs = append(w.configs, testConfig(t.TempDir(), i, addresses))
				w.configs[i].MaxBlockBytes = 32 << 20 // as a validator has it
				w.apps = append(w.apps, &chainApp{pace: 250 * time.Millisecond})
			}
			w.start(w.all()...)
			w.reach(3, w.all()...)
			await(t, "the liar's connection", func() bool { return w.engines[liar].direct.links[victim].connected() != nil })
			before, began := paddedVoteHeapMiB(), time.Now()

			peer := w.engines[liar].direct.links[victim].connected()
			vote := newPaddedVote(c.hidden)
			for range votes {
				peer.Send(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: vote}) // A fix may well drop the liar.
			}
			took := time.Since(began)
			time.Sleep(2 * time.Second)
			w.engines[liar].Stop()
			w.reach(w.apps[victim].height()+8, victim)

			held := paddedVoteHeapMiB() - before
			if t.Logf("the heap has grown by %d MiB, and the votes took %v to send", held, took.Round(100*time.Millisecond)); held > boundMiB+slackMiB {
				t.Errorf("one liar, which has since left, makes the validator hold %d MiB, where the bound is %d", held, boundMiB)
			}
		})
	}
}
