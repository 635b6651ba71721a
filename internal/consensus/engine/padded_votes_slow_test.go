package engine

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"google.golang.org/protobuf/encoding/protowire"
)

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

// docs/internals/peer-limits-consensus.md allows each peer 40 MiB of early messages. This test reads the heap, so it is not parallel.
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
