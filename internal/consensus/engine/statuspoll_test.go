package engine

import (
	"bytes"
	"crypto/ed25519"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestOnlyAPeersOwnVotesShowItsHeight(t *testing.T) {
	addresses := []types.Address{{0}, {1}, {2}, {3}}
	voteOf := func(v int) p2p.Envelope {
		vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 9, ValidatorAddress: addresses[v]}
		return p2p.Envelope{Message: &cmtcons.Vote{Vote: vote}}
	}
	const liar, relay = 1, 2
	proposal := &cmtcons.Proposal{Proposal: cmtproto.Proposal{Height: 9}}
	for name, c := range map[string]struct {
		carried p2p.Envelope
		counts  bool
	}{
		"its own vote":           {voteOf(relay), true},
		"another's vote":         {voteOf(liar), false},
		"a block part":           {p2p.Envelope{Message: &cmtcons.BlockPart{Height: 9}}, false},
		"another's proposal":     {p2p.Envelope{Message: proposal}, false},
		"a message with no vote": {p2p.Envelope{Message: &cmtcons.Vote{}}, false},
	} {
		seen := newSeenVotes(addresses, testConfig("", 0, make([]string, 4)).peerPowers(0))
		proposer := func(position) int { return liar }
		seen.note(liar, voteOf(liar), proposer)
		seen.note(relay, c.carried, proposer)
		if seen.overtaken(8) != c.counts || seen.overtaken(9) {
			t.Errorf("after %s, overtaken(8) = %v and overtaken(9) = %v", name, seen.overtaken(8), seen.overtaken(9))
		}
	}
}

func TestAPeerThatTheChainNeedsIsNotSkippedForSittingOut(t *testing.T) {
	const height, restarted, other = 20, 1, 2
	poll := newStatusPoll(testConfig("", 0, make([]string, 4)), 0, 9, signrecord.Record{}, pollNeeds{})
	for peer := 1; peer < 4; peer++ {
		poll.guard.Hear(peer, signguard.Answer{})
	}
	poll.guard.Review(time.Now()) // which leaves this validator in no doubt about that height
	poll.admit(restarted, &question{SignsFrom: height + 1})

	poll.reachable = func(int) bool { return true }
	if !poll.sitsOut(restarted, height) {
		t.Error("it is waited for, though the other three can decide without it")
	}
	poll.reachable = func(v int) bool { return v != other }
	if poll.sitsOut(restarted, height) {
		t.Error("it is skipped, though with another down there is no quorum without it")
	}
}

func FuzzMessages(f *testing.F) {
	cfg := testConfig("", 0, make([]string, 4))
	hash := bytes.Repeat([]byte{'a'}, 32)
	vote := &cmtproto.Vote{
		Type: cmtproto.PrecommitType, Height: 10, Round: 1, Timestamp: time.Unix(1_700_000_000, 0),
		BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}},
	}
	signed := types.VoteSignBytes(cfg.ChainID, vote)
	vote.Signature = ed25519.Sign(cfg.Key, signed)
	f.Add((&answer{Open: 10, Votes: []*cmtproto.Vote{vote}, Proposal: &cmtproto.Proposal{Height: 10}}).Append(nil))
	f.Add((&sentBlock{Commit: &cmtproto.Commit{Height: 1}, Block: []byte("block")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if a, err := wire.Decode[answer](b); err == nil {
			guard := newStatusPoll(cfg, 0, 9, signrecord.Record{}, pollNeeds{}).guard
			guard.Hear(1, a.forGuard())
			for _, believed := range guard.HandedBack() {
				if !bytes.Equal(types.VoteSignBytes(cfg.ChainID, &believed), signed) {
					t.Errorf("believed a forged vote: %v", believed)
				}
			}
		}
		_, _ = wire.Decode[question](b)
		_, _ = wire.Decode[sentBlock](b)
	})
}

func TestARestartWaitsAMomentForThePeerThatKeptItsDisk(t *testing.T) {
	needs := pollNeeds{seen: newSeenVotes(nil, signguard.PeerPowers{}), reachable: func(int) bool { return true }}
	poll := newStatusPoll(testConfig("", 0, make([]string, 4)), 0, 2, signrecord.Record{}, needs)
	poll.began = time.Now().Add(time.Hour) // so that the moment does not pass, however slow the machine
	for _, wiped := range []int{1, 2} {
		poll.hear(wiped, &answer{})
	}
	poll.review()
	if poll.guard.MayVote(5) {
		t.Error("it took the word of two peers with empty disks for how far the chain had come")
	}
	poll.began = time.Now().Add(-signguard.StragglerWait)
	poll.review()
	if !poll.guard.MayVote(5) {
		t.Error("it goes on waiting for a peer that may be down")
	}
}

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

var relayedHeightSize = flag.Int("relayed-height-validators", 7, "the size of the network in TestRelayedHeightsDoNotSilenceProposers")

// Each of f liars sends every peer one unsigned block part, on the relay channel, for a
// turn of its own a few heights ahead. Then the liars go away. The rest are a quorum,
// all connected, and must go on deciding blocks.
func TestRelayedHeightsDoNotSilenceProposers(t *testing.T) {
	for _, lie := range []bool{false, true} {
		t.Run(map[bool]string{false: "liars only leave", true: "liars send one part and leave"}[lie], func(t *testing.T) {
			n := *relayedHeightSize
			w := newNetwork(t, n)
			// They are placed so that no honest validator is nearly alone in its relay group.
			liars := map[int][]int{7: {0, 6}, 13: {0, 4, 8, 12}}[n]
			if n == 60 {
				for v := 0; len(liars) < 19; v += 3 {
					liars = append(liars, v)
				}
			}
			honest := slices.DeleteFunc(w.all(), func(v int) bool { return slices.Contains(liars, v) })
			for _, app := range w.apps {
				app.pace = 300 * time.Millisecond
			}
			w.start(w.all()...)
			w.reach(5, w.all()...)

			ahead := w.engines[honest[0]].schedule.position().height + lookahead - 1
			part, _ := types.NewPartSetFromData([]byte("anything"), types.BlockPartSizeBytes).GetPart(0).ToProto()
			for _, v := range liars {
				e, turn := w.engines[v], position{height: ahead}
				for turn.round < int32(n) && e.schedule.proposer(turn) != v {
					turn.round++ // a liar with no turn in reach still names the height
				}
				if lie {
					e.direct.sendToAll(p2p.Envelope{ChannelID: relayChannel, Message: &cmtcons.BlockPart{Height: turn.height, Round: turn.round, Part: *part}})
				}
			}
			time.Sleep(200 * time.Millisecond)
			for _, v := range liars {
				w.engines[v].Stop()
			}

			watched := w.engines[honest[0]]
			for deadline := time.Now().Add(time.Minute); int64(w.apps[honest[0]].height()) <= ahead; time.Sleep(50 * time.Millisecond) {
				if time.Now().After(deadline) {
					at, silenced := watched.schedule.position(), 0
					for _, v := range honest {
						if w.engines[v].tooLateToPropose(position{at.height, at.round + 1000}) {
							silenced++
						}
					}
					t.Fatalf("after a minute, height %d is undecided in round %d: %d of the %d honest validators believe that it is decided, and will not propose",
						at.height, at.round, silenced, len(honest))
				}
			}
		})
	}
}
