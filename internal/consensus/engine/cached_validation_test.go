package engine

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A puppet is a liar whose engine falls silent at one height, where the test speaks for it.
type puppet struct {
	p2p.Reactor
	height int64
	block  chan []byte // what its engine would have proposed there
	peers  sync.Map    // by p2p.ID
}

type puppetPeer struct {
	p2p.Peer
	puppet *puppet
}

func (p *puppet) AddPeer(peer p2p.Peer) {
	p.peers.Store(peer.ID(), peer)
	p.Reactor.AddPeer(puppetPeer{peer, p})
}

func (p *puppet) Receive(e p2p.Envelope) {
	if e.ChannelID != consensus.StateChannel { // it helps nobody
		p.Reactor.Receive(e)
	}
}

func (p puppetPeer) TrySend(e p2p.Envelope) bool {
	m, ok := newMessage(e)
	if !ok || m.at.height < p.puppet.height {
		return p.Peer.TrySend(e)
	}
	if part, ok := e.Message.(*cmtcons.BlockPart); ok {
		select {
		case p.puppet.block <- part.Part.Bytes: // the test's blocks have one part
		default:
		}
	}
	return true
}

// awaitFirstLiarsTurn starts a network whose first two proposers are puppets, and returns the block that the first
// has made for that height, which must be its turn.
//
// A liar that is slow to start may be passed over there. No lie has been told by then, so the scene is set afresh.
func awaitFirstLiarsTurn(t *testing.T, n int, height int64) (*network, map[int]*puppet, *cmtproto.Block) {
	t.Parallel()
	const attempts = 10
	for range attempts {
		w := anotherNetwork(t, n)
		liars, honest := w.rotation()[:2], w.rotation()[2:]
		puppets := map[int]*puppet{}
		for _, v := range liars {
			puppets[v] = &puppet{height: height, block: make(chan []byte, 1)}
			w.configs[v].Tap = func(inner p2p.Reactor) p2p.Reactor {
				puppets[v].Reactor = inner
				return puppets[v]
			}
		}
		// The liars start first, so that no block commits before they are there.
		w.start(liars...)
		w.start(honest...)

		first := puppets[liars[0]]
		await(t, "the first liar's turn", func() bool {
			return len(first.block) > 0 || int64(w.apps[honest[0]].height()) >= height
		})
		if len(first.block) > 0 {
			var block cmtproto.Block
			if err := block.Unmarshal(<-first.block); err != nil {
				t.Fatal(err)
			}
			isItsOwn := bytes.Equal(block.Header.ProposerAddress, w.engines[liars[0]].addresses[liars[0]])
			if isItsOwn && block.Header.Height == height {
				return w, puppets, &block
			}
		}
		t.Logf("the first liar missed its turn at height %d", height)
		for _, e := range w.engines {
			e.Stop()
		}
	}
	t.Fatalf("the first liar missed its turn in each of %d networks", attempts)
	return nil, nil, nil
}

// Two liars among seven have consecutive turns. The first shows a good block to three
// honest validators. The second proposes the same header over a LastCommit with another
// round, which no hash in the header covers. That block is invalid, and must not commit.
func TestABlockThatCommitsIsValidForEveryone(t *testing.T) {
	proposeOneHeaderTwice(t, 7)
}

// The control: with its round left alone, the second liar's block does commit. So it is
// the changed round that keeps it out above, and not a flaw in the liars' script.
func TestAValidBlockThatIsProposedTwiceCommits(t *testing.T) {
	proposeOneHeaderTwice(t, 0)
}

func proposeOneHeaderTwice(t *testing.T, addedRounds int32) {
	const n, height = 7, 8
	w, puppets, encoded := awaitFirstLiarsTurn(t, n, height)
	order := w.rotation()
	liars, shown, victims := order[:2], order[2:5], order[5:]

	send := func(from int, to []int, messages ...p2p.Envelope) {
		for _, v := range to {
			peer, _ := puppets[from].peers.Load(w.configs[v].peerID(v))
			for _, m := range messages {
				peer.(p2p.Peer).Send(m)
			}
		}
	}
	propose := func(from int, round int32, encoded *cmtproto.Block, to []int) cmtproto.BlockID {
		block, err := types.BlockFromProto(encoded)
		if err != nil {
			t.Fatal(err)
		}
		parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
		p := types.NewProposal(height, round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}).ToProto()
		p.Signature = ed25519.Sign(testKey(from), types.ProposalSignBytes("test", p))
		head, rest := messagesOf(p, parts)
		send(from, to, head, rest[0])
		return p.BlockID
	}
	honest := slices.Concat(shown, victims)
	vote := func(round int32, id cmtproto.BlockID) {
		for _, from := range liars {
			e := w.engines[from]
			index, _ := e.validators.GetByAddress(e.addresses[from])
			for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
				v := &cmtproto.Vote{Type: kind, Height: height, Round: round, BlockID: id, Timestamp: time.Now().UTC(), ValidatorAddress: e.addresses[from], ValidatorIndex: index}
				v.Signature = ed25519.Sign(testKey(from), types.VoteSignBytes("test", v))
				send(from, honest, p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: v}})
			}
		}
	}

	w.reach(height-1, honest...) // The liar may have got to its turn before the others could hear of it.
	propose(liars[0], 0, encoded, shown)
	time.Sleep(150 * time.Millisecond)
	vote(0, cmtproto.BlockID{})
	encoded.LastCommit.Round += addedRounds
	altered := propose(liars[1], 1, encoded, honest)
	time.Sleep(150 * time.Millisecond)
	vote(1, altered)

	w.reach(height, shown...)
	id := w.engines[shown[0]].stores.Blocks.LoadSeenCommit(height).BlockID
	committed := slices.Equal(id.PartSetHeader.Hash, altered.PartSetHeader.Hash)
	if addedRounds == 0 {
		if !committed {
			t.Errorf("the valid block was not committed at height %d", height)
		}
		return
	}
	if committed {
		t.Errorf("the invalid block was committed at height %d", height)
	}
	stopped := func(v int, when string) {
		select {
		case err := <-w.engines[v].Failed():
			reason, _, _ := strings.Cut(err.Error(), "\n")
			t.Errorf("honest validator %d, %s: %.130s", v, when, reason)
		case <-time.After(10 * time.Second):
		}
		w.engines[v].Stop()
	}
	for _, v := range victims {
		stopped(v, "at once")
		w.start(v)
		stopped(v, "after a restart")
		w.configs[v].Dir, w.apps[v].durable = t.TempDir(), 0
		w.start(v)
		stopped(v, "on an empty disk")
	}
}
