package engine

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// With 1 down, every vote counts, and 0 and 3 can hear each other only through 2.
func TestRepairCarriesVotesAndBlocksAroundABrokenLink(t *testing.T) {
	w := newNetwork(t, 4)
	w.configs[0].Peers[2] = Peer{3, w.configs[1].Listen}
	for i := range w.configs {
		w.apps[i].blockBytes = 100 << 10
		w.configs[i].Absent = func(v int) bool { return v == 1 }
	}
	w.start(0, 2, 3)
	w.reach(3, 0, 2, 3)
}

func TestStalledValidatorCatchesUpAndVotesAgain(t *testing.T) {
	w := newNetwork(t, 4)
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume() // A validator that is still stalled when the test fails could not be stopped.
	w.apps[3].onApply = func(Decided) error { <-resumed; return nil }
	for i := range w.configs {
		w.apps[i].pace = 0
		w.configs[i].Absent = func(v int) bool { return v == 3 }
	}
	w.start(w.all()...)
	w.reach(maxHeldVotes, 0, 1, 2)
	w.engines[0].Stop()
	for i := range w.engines[3].direct.links { // as if it had lagged beyond all that it could hold
		w.engines[3].direct.links[i].inbox.release(position{height: math.MaxInt64}, nil)
	}
	resume()
	w.reach(w.apps[1].height()+2, 1, 2, 3)
}

func TestLargeBlocksAreDecided(t *testing.T) {
	w := newNetwork(t, 4)
	for _, app := range w.apps {
		app.blockBytes = maxDirectBytes / 2
	}
	w.start(w.all()...)
	w.reach(2, w.all()...)
}

func TestMalformedMessagesHarmNobody(t *testing.T) {
	w := newNetwork(t, 4)
	for i := range w.configs {
		w.configs[i].ProposeTimeout = 500 * time.Millisecond
	}
	w.start(w.all()...)
	w.reach(1, w.all()...)
	victim := &w.engines[3].direct.links[0]
	for i := range 8 {
		await(t, "the liar to reconnect", func() bool { return victim.connected() != nil })
		height, _ := w.engines[0].Round()
		h := int64(height) + int64(i/4) // half are held, and met only later
		victim.send([]p2p.Envelope{
			{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{}},
			{ChannelID: relayChannel, Message: &cmtcons.Vote{Vote: &cmtproto.Vote{Height: h, ValidatorIndex: -1}}},
			{ChannelID: relayChannel, Message: &cmtcons.BlockPart{Height: h, Round: -1}},
			{ChannelID: relayChannel, Message: &cmtcons.Proposal{Proposal: cmtproto.Proposal{Height: h}}},
		}[i%4])
		w.reach(int(h), 0, 1, 2)
	}
	w.reach(w.apps[0].height()+2, w.all()...)
}

// fakePeer delivers what it is sent by a call.
type fakePeer struct {
	p2p.Peer
	receive func(p2p.Envelope)
}

func (fakePeer) IsRunning() bool               { return true }
func (p fakePeer) TrySend(e p2p.Envelope) bool { p.receive(e); return true }

// fakeMesh joins n senders, less those that are down, and records what each receives.
func fakeMesh(t *testing.T, n int, down ...int) (mesh []*direct, received [][]message) {
	received = make([][]message, n)
	for self := range n {
		cfg := testConfig("", self, make([]string, n)).withDefaults()
		state := firstState(t, cfg)
		e := &Engine{cfg: cfg, self: self, schedule: newSchedule(state, newRoster(cfg.Validators), cfg.Validators), signer: new(signer)}
		e.seen = newSeenVotes(make([]types.Address, n), cfg.peerPowers(self))
		e.poll = newStatusPoll(cfg, self, 0, signrecord.Record{}, pollNeeds{})
		e.blocks = e.newBlockIntake()
		e.direct = newDirect(e)
		mesh = append(mesh, e.direct)
	}
	for from := range n {
		for to := range n {
			var peer p2p.Peer = fakePeer{receive: func(e p2p.Envelope) {
				m, _ := newMessage(e)
				received[to] = append(received[to], m)
				if m.ChannelID == relayChannel {
					m.ChannelID = consensus.DataChannel
					mesh[to].relay(from, m)
				}
			}}
			if to != from && !slices.Contains(down, to) {
				mesh[from].links[to].peer.Store(&peer)
			}
		}
	}
	return mesh, received
}

func fakeBlock(parts int) (*cmtproto.Proposal, *types.Block, *types.PartSet) {
	set := types.NewPartSetFromData(make([]byte, parts*int(types.BlockPartSizeBytes)), types.BlockPartSizeBytes)
	proposal := types.NewProposal(1, 0, -1, types.BlockID{Hash: set.Hash(), PartSetHeader: set.Header()})
	proposal.Signature = []byte{1}
	return proposal.ToProto(), new(types.Block), set
}

func TestRelaysBringEachLiveValidatorEachPartOnce(t *testing.T) {
	const n, parts = 14, 6
	down := []int{0, 5, 6}
	mesh, received := fakeMesh(t, n, down...)
	proposer := mesh[0].engine.schedule.proposer(position{height: 1})
	mesh[proposer].sendBlock(fakeBlock(parts))
	mesh[proposer].sendBlock(fakeBlock(parts))
	uploads := 0
	for v, messages := range received {
		if v == proposer || slices.Contains(down, v) {
			continue
		}
		var got []uint32
		for i, m := range messages {
			if part, ok := m.Message.(*cmtcons.BlockPart); ok && i > 0 {
				got = append(got, part.Part.Index)
				if m.ChannelID == relayChannel {
					uploads++
				}
			}
		}
		if slices.Sort(got); !slices.Equal(got, []uint32{0, 1, 2, 3, 4, 5}) {
			t.Errorf("validator %d got parts %v after the proposal", v, got)
		}
	}
	if uploads != 4*parts {
		t.Errorf("the proposer uploaded %d parts, want %d for each of 4 groups", uploads, parts)
	}
}

// Bug 95: liars that were relays kept every honest proposer's block from their groups, round after round.
func TestAfterAFailedRoundABlockDoesNotDependOnRelays(t *testing.T) {
	const n, parts = 14, 6
	for _, c := range []struct {
		failedAgo time.Duration
		want      int
	}{{0, parts}, {doubtRelaysFor / 2, parts}, {doubtRelaysFor, 0}} {
		mesh, received := fakeMesh(t, n)
		proposer := mesh[0].engine.schedule.proposer(position{height: 1})
		for v, d := range mesh {
			if v != proposer {
				d.links = make([]link, n) // It passes nothing on.
			}
		}
		mesh[proposer].noteFailure(time.Now().Add(-c.failedAgo))
		mesh[proposer].sendBlock(fakeBlock(parts))
		for v, messages := range received {
			direct := slices.DeleteFunc(messages, func(m message) bool { return m.ChannelID == relayChannel })
			got := max(len(direct)-1, 0) // The proposal comes first.
			if v != proposer && got != c.want {
				t.Errorf("%v after a failed round, validator %d was sent %d parts directly, not %d", c.failedAgo, v, got, c.want)
			}
		}
	}
}

// On a thin uplink the direct copies fail the round, and that failure must not call for more of them.
func TestAProposerWhoseBlockFailsSendsTheNextTheOtherWay(t *testing.T) {
	const n, parts = 14, 6
	mesh, received := fakeMesh(t, n)
	d, peer := mesh[0], n-1
	for _, other := range mesh[1:] {
		other.links = make([]link, n) // It passes nothing on.
	}
	for i, turn := range []struct{ wantsDirect, fails bool }{
		{true, false}, {true, true}, {false, false}, {false, true}, {true, false},
	} {
		proposal, block, set := fakeBlock(parts)
		proposal.Round = int32(i)
		received[peer] = nil
		d.noteFailure(time.Now())
		d.sendBlock(proposal, block, set)
		direct := slices.DeleteFunc(received[peer], func(m message) bool { return m.ChannelID == relayChannel })
		if got := len(direct) > parts; got != turn.wantsDirect {
			t.Errorf("in turn %d, the block went directly: %v", i, got)
		}
		next := position{height: proposal.Height + 1}
		if turn.fails {
			next = position{proposal.Height, proposal.Round + 1}
		}
		d.noteRound(position{proposal.Height, proposal.Round}, time.Now())
		d.noteRound(next, time.Now())
	}
}

func TestRelayServesOnlyTheProposerAndOnlyOneBlock(t *testing.T) {
	mesh, received := fakeMesh(t, 9)
	proposer := mesh[0].engine.schedule.proposer(position{height: 1})
	relay := (proposer/3 + 1) % 3 * 3 // the first of another group
	_, _, set := fakeBlock(1)
	part, _ := set.GetPart(0).ToProto()
	good, _ := newMessage(p2p.Envelope{Message: &cmtcons.BlockPart{Height: 1, Part: *part}})
	malformed, _ := newMessage(p2p.Envelope{Message: &cmtcons.BlockPart{Height: 1}})

	mesh[relay].relay(relay+2, good)
	mesh[relay].relay(proposer, malformed)
	if got := len(received[relay+1]); got != 0 {
		t.Fatalf("relayed %d messages that it should not", got)
	}
	for range 1000 {
		mesh[relay].relay(proposer, good)
	}
	if got, want := len(received[relay+1]), mesh[relay].maxParts()+1; got != want {
		t.Errorf("relayed %d messages, want %d", got, want)
	}
}

func TestInboxHoldsEarlyMessagesWithinItsBounds(t *testing.T) {
	in := inbox{maxMessages: 3, maxBytes: 100}
	var delivered []byte
	deliver := func(e p2p.Envelope) { delivered = append(delivered, e.ChannelID) }
	receive := func(name byte, at position, vote bool, bytes int) {
		in.receive(message{p2p.Envelope{ChannelID: name}, at, vote, bytes}, func() position { return position{5, 0} }, deliver)
	}
	expect := func(want string) {
		t.Helper()
		if string(delivered) != want {
			t.Errorf("delivered %q, want %q", delivered, want)
		}
		delivered = nil
	}
	receive('a', position{4, 0}, true, 1)  // decided already
	receive('b', position{5, 1}, true, 1)  // a vote of a later round is due
	receive('c', position{5, 1}, false, 1) // a proposal is not
	receive('d', position{6, 0}, true, 1)
	expect("b")
	in.release(position{5, 1}, deliver)
	expect("c")
	for _, name := range []byte("efg") {
		receive(name, position{6, 0}, false, 1)
	}
	in.release(position{6, 0}, deliver)
	expect("efg")
	receive('h', position{6, 0}, false, 60)
	receive('i', position{6, 0}, false, 60)
	in.release(position{6, 0}, deliver)
	expect("i")
}

// Every validator has a turn in some round of every height. If each could have a block relayed for it, 19 liars would
// fill the queues on which honest blocks travel.
func TestRelayServesOnlyTurnsThatAreNear(t *testing.T) {
	const n, relay, neighbour = 16, 0, 1
	mesh, received := fakeMesh(t, n)
	_, _, set := fakeBlock(1)
	part, _ := set.GetPart(0).ToProto()
	for height := int64(1); height <= 1+lookahead; height++ {
		for round := range int32(n) {
			at := position{height, round}
			proposer := mesh[relay].engine.schedule.proposer(at)
			if proposer < 0 || proposer == relay || proposer == neighbour {
				continue
			}
			m, _ := newMessage(p2p.Envelope{Message: &cmtcons.BlockPart{Height: height, Round: round, Part: *part}})
			before := len(received[neighbour])
			mesh[relay].relay(proposer, m)
			if relayed := len(received[neighbour]) > before; relayed != (round <= 1) {
				t.Errorf("height %d, round %d: relayed is %v", height, round, relayed)
			}
		}
	}
}
