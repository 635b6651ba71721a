package engine

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

// A stage is a network that waits at one height for its liars, who have the first
// turns there and for whom the test speaks. The propose timeout is an hour, so the
// chain goes on only if the honest validators find a reason not to wait.
type stage struct {
	*network
	height        int64
	liars, honest []int
	puppets       map[int]*puppet
	lies          *caughtLies // by any honest validator
	made          []byte      // the block that the first liar's engine would have proposed
}

type caughtLies struct {
	trusting
	mu   sync.Mutex
	lies []conduct.Lie
}

func (c *caughtLies) Caught(lie conduct.Lie) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lies = append(c.lies, lie)
}

func (c *caughtLies) list() []conduct.Lie {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.lies)
}

// newStage calls each of prepare before any validator starts.
func newStage(t *testing.T, liars int, prepare ...func(*stage)) *stage {
	n := 3*liars + 1
	s := &stage{network: newNetwork(t, n), height: int64(n + 1), puppets: map[int]*puppet{}, lies: new(caughtLies)}
	s.liars = s.rotation()[:liars]
	s.honest = s.rotation()[liars:]
	for _, v := range s.liars {
		p := &puppet{height: s.height, block: make(chan []byte, 1)}
		s.puppets[v] = p
		s.configs[v].Tap = func(honest p2p.Reactor) p2p.Reactor {
			p.Reactor = honest
			return p
		}
	}
	for _, v := range s.honest {
		s.configs[v].Monitor = s.lies
	}
	for v := range s.configs {
		s.configs[v].ProposeTimeout = time.Hour
	}
	for _, change := range prepare {
		change(s)
	}
	s.start(s.all()...)
	select {
	case s.made = <-s.puppets[s.liars[0]].block:
	case <-time.After(patience):
		t.Fatal("the first liar's turn did not come")
	}
	s.reach(n, s.all()...)
	return s
}

// A draft is a block's header hash and its parts.
type draft struct {
	hash  []byte
	parts *types.PartSet
}

func (d draft) id() cmtproto.BlockID {
	id := types.BlockID{Hash: d.hash, PartSetHeader: d.parts.Header()}
	return id.ToProto()
}

// padded is the same block with an unknown field.
func (d draft) padded() draft {
	return draft{d.hash, types.NewPartSetFromData(append(intake.Join(d.parts), 15<<3, 1), types.BlockPartSizeBytes)}
}

// draft returns a valid block with one transaction, whose header names author.
func (s *stage) draft(author int, tx []byte) draft {
	var encoded cmtproto.Block
	s.check(encoded.Unmarshal(s.made))
	made, err := types.BlockFromProto(&encoded)
	s.check(err)
	block := &types.Block{Header: made.Header, Data: types.Data{Txs: types.Txs{tx}}, LastCommit: made.LastCommit}
	block.DataHash = block.Data.Hash()
	block.ProposerAddress = s.engines[author].addresses[author]
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	s.check(err)
	return draft{block.Hash(), parts}
}

func (w *network) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// offer returns a liar's proposal for its round, followed by the block's parts.
func (s *stage) offer(round, polRound int32, d draft) []p2p.Envelope {
	p := &cmtproto.Proposal{
		Type: cmtproto.ProposalType, Height: s.height, Round: round, PolRound: polRound, BlockID: d.id(),
	}
	p.Signature = ed25519.Sign(testKey(s.liars[round]), types.ProposalSignBytes("test", p))
	head, parts := messagesOf(p, d.parts)
	return slices.Insert(parts, 0, head)
}

// bothVotes returns a validator's prevote and precommit.
func (w *network) bothVotes(voter int, at position, id cmtproto.BlockID) (votes []p2p.Envelope) {
	e := w.engines[voter]
	index, _ := e.validators.GetByAddress(e.addresses[voter])
	for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		vote := &cmtproto.Vote{
			Type: step, Height: at.height, Round: at.round, BlockID: id, Timestamp: time.Now().UTC(),
			ValidatorAddress: e.addresses[voter], ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(testKey(voter), types.VoteSignBytes("test", vote))
		votes = append(votes, p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
	}
	return votes
}

func (s *stage) send(liar int, to []int, messages ...p2p.Envelope) {
	for _, v := range to {
		peer, _ := s.puppets[liar].peers.Load(s.configs[v].peerID(v))
		for _, m := range messages {
			peer.(p2p.Peer).Send(m)
		}
	}
}

// decided waits for the honest validators to commit the stage's height.
func (s *stage) decided() Decided {
	s.t.Helper()
	s.reach(int(s.height), s.honest...)
	d, _ := s.apps[s.honest[0]].block(int(s.height))
	return d
}

// expectCaught waits for a lie, and checks that every lie is of that kind and that liar's.
func (s *stage) expectCaught(liar int, kind conduct.Kind) {
	s.t.Helper()
	await(s.t, "a lie to be caught", func() bool { return len(s.lies.list()) > 0 })
	for _, lie := range s.lies.list() {
		if int(lie.Validator) != liar || lie.Kind != kind {
			s.t.Errorf("validator %d is accused of %v: %s", lie.Validator, lie.Kind, lie.Detail)
		}
	}
}

func TestARefusedBlockCostsNoTimeoutAndConvictsItsProposer(t *testing.T) {
	s := newStage(t, 1)
	liar := s.liars[0]
	s.send(liar, s.honest, s.offer(0, -1, s.draft(liar, []byte("a")).padded())...)
	if d := s.decided(); d.Proposer == liar {
		t.Error("the liar's block was committed")
	}
	s.expectCaught(liar, conduct.InvalidProposal)
}

func TestTwoProposalsWithoutBlocksCostNoTimeout(t *testing.T) {
	s := newStage(t, 1)
	liar := s.liars[0]
	for _, tx := range []string{"a", "b"} {
		s.send(liar, s.honest, s.offer(0, -1, s.draft(liar, []byte(tx)))[0])
	}
	s.decided()
}

func TestTheOthersBlockReplacesTheOneThatIsHeld(t *testing.T) {
	s := newStage(t, 1)
	liar := s.liars[0]
	theirs := s.draft(liar, []byte("theirs"))
	s.send(liar, s.honest[:1], s.offer(0, -1, s.draft(liar, []byte("held")))...)
	s.send(liar, s.honest[1:], s.offer(0, -1, theirs)...)
	s.send(liar, s.honest, s.bothVotes(liar, position{s.height, 0}, theirs.id())...)
	if d := s.decided(); string(d.Txs[0]) != "theirs" {
		t.Errorf("committed %q", d.Txs[0])
	}
}

// This is what relays that fail in every group leave behind.
func TestValidatorsPutTogetherABlockThatNoneOfThemHolds(t *testing.T) {
	s := newStage(t, 1)
	liar := s.liars[0]
	offer := s.offer(0, -1, s.draft(liar, make([]byte, 2*types.BlockPartSizeBytes)))
	for i, v := range s.honest {
		s.send(liar, []int{v}, offer[0], offer[1+i])
	}
	if d := s.decided(); d.Proposer != liar {
		t.Errorf("the block of validator %d was committed", d.Proposer)
	}
}

// The first liar gives up its round, so that a quorum prevotes nil there. The second
// proposes a new block, and may cite that round as if the block had had its votes.
func TestABlockCannotBeProposedInAnotherValidatorsName(t *testing.T) {
	cases := map[string]struct {
		polRound  int32
		falseName bool
	}{
		"as a new block":                     {-1, true},
		"citing a quorum for nil":            {0, true},
		"control: a new block in its own":    {-1, false},
		"control: citing nil and in its own": {0, false},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 2)
			author := s.liars[1]
			if test.falseName {
				author = s.honest[4]
			}
			d := s.draft(author, []byte("the liar's"))
			s.send(s.liars[0], s.honest, s.bothVotes(s.liars[0], position{s.height, 0}, cmtproto.BlockID{})...)
			s.send(s.liars[1], s.honest, s.offer(1, test.polRound, d)...)
			committed := string(s.decided().Txs[0]) == "the liar's"
			if committed == test.falseName {
				t.Errorf("the liar's block was committed: %v", committed)
			}
			if test.falseName {
				s.expectCaught(s.liars[1], conduct.InvalidProposal)
			}
		})
	}
}

func TestDoubleVotesInManyRoundsAreReportedOnce(t *testing.T) {
	s := newStage(t, 1, func(s *stage) {
		for _, v := range s.honest { // A later height that loses a round must not wait an hour for the liar.
			s.configs[v].Absent = func(peer int) bool { return peer == s.liars[0] && s.apps[v].height() >= int(s.height) }
		}
	})
	liar := s.liars[0]
	began := time.Now()
	for round := range int32(100) {
		for _, tx := range []string{"a", "b", "c"} {
			s.send(liar, s.honest, s.bothVotes(liar, position{s.height, round}, s.draft(liar, []byte(tx)).id())...)
		}
	}
	s.reach(int(s.height)+3, s.honest...)
	s.expectCaught(liar, conduct.DoubleVote)
	lies := s.lies.list()
	if len(lies) != len(s.honest) {
		t.Errorf("%d validators made %d reports", len(s.honest), len(lies))
	}
	if when := lies[0].Time.Clock(); when.Before(began.Add(-patience)) || when.After(time.Now()) {
		t.Errorf("the lie is dated %v", when)
	}
}

// A genesis that is dated ahead has the same effect as clocks that once were: every vote inherits the date.
func TestAValidatorStaysCurrentThoughTheVotesInheritAFutureDate(t *testing.T) {
	w := newNetwork(t, 4)
	ahead := time.Now().Add(time.Hour)
	for i := range w.configs {
		w.configs[i].GenesisTime = ahead
	}
	// The peers' answers soon make it current again, so the test looks just after each block has been applied.
	var engine atomic.Pointer[Engine]
	var stayedCurrent atomic.Bool
	var since time.Time // of the first block in a row after which it was current
	w.apps[0].onCommit = func() {
		switch e := engine.Load(); {
		case e == nil || e.Syncing():
			since = time.Time{}
		case since.IsZero():
			since = time.Now()
		case time.Since(since) > 5*time.Second:
			stayedCurrent.Store(true)
		}
	}
	w.start(w.all()...)
	engine.Store(w.engines[0])
	await(t, "it to stay current from block to block", stayedCurrent.Load)
}

// A reencoder is one lying proposer. Once, it gives its victims the same block as
// everyone else, with an unknown protobuf field added to the bytes. The block's
// hash is the same, and the hash of its parts is not.
type reencoder struct {
	p2p.Reactor
	key     ed25519.PrivateKey
	victims []p2p.ID
	from    int64  // the first height at which to lie
	extra   []byte // what it adds to the block

	mu       sync.Mutex
	proposal *cmtproto.Proposal
	told     atomic.Int64 // the height of the lie
}

type reencodedPeer struct {
	p2p.Peer
	liar *reencoder
}

func (r *reencoder) AddPeer(peer p2p.Peer) {
	if slices.Contains(r.victims, peer.ID()) {
		peer = reencodedPeer{peer, r}
	}
	r.Reactor.AddPeer(peer)
}

func (p reencodedPeer) TrySend(e p2p.Envelope) bool {
	r := p.liar
	r.mu.Lock()
	defer r.mu.Unlock()
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		if r.proposal == nil && m.Proposal.Height >= r.from {
			r.proposal = &m.Proposal
		}
		if roundOf(r.proposal) == roundOf(&m.Proposal) {
			return true
		}
	case *cmtcons.BlockPart:
		if roundOf(r.proposal) == roundOf(m) { // the test's blocks have one part
			parts := types.NewPartSetFromData(slices.Concat(m.Part.Bytes, r.extra), types.BlockPartSizeBytes)
			other, header := *r.proposal, parts.Header()
			other.BlockID.PartSetHeader = header.ToProto()
			other.Signature = ed25519.Sign(r.key, types.ProposalSignBytes("test", &other))
			head, rest := messagesOf(&other, parts)
			r.told.Store(m.Height)
			return p.Peer.TrySend(head) && p.Peer.TrySend(rest[0])
		}
	}
	return p.Peer.TrySend(e)
}

// One liar among seven. No honest validator may stop, and one that does must come back.
func TestTwoEncodingsOfOneBlockStopNobody(t *testing.T) {
	reencodeForTwoOfSeven(t, []byte{15 << 3, 1})
}

// The control: the liar signs the victims' proposal again, but leaves the bytes as they are.
func TestOneEncodingOfOneBlockStopsNobody(t *testing.T) {
	reencodeForTwoOfSeven(t, nil)
}

func reencodeForTwoOfSeven(t *testing.T, extra []byte) {
	const n, liar = 7, 0
	victims, others := []int{5, 6}, []int{1, 2, 3, 4}
	w := newNetwork(t, n)
	r := &reencoder{key: testKey(liar), from: 5, extra: extra}
	for _, v := range victims {
		r.victims = append(r.victims, w.configs[v].peerID(v))
	}
	w.configs[liar].Tap = func(honest p2p.Reactor) p2p.Reactor { r.Reactor = honest; return r }
	w.start(w.all()...)
	await(t, "the lie", func() bool { return r.told.Load() > 0 })
	w.reach(int(r.told.Load())+2, others...)

	for _, v := range victims {
		for life := 0; life < 4; life++ {
			select {
			case err := <-w.engines[v].Failed():
				reason, _, _ := strings.Cut(err.Error(), "\n")
				t.Errorf("honest validator %d, after %d restarts: %s", v, life, reason)
				w.engines[v].Stop()
				w.start(v)
			case <-time.After(3 * time.Second):
				life = 4
			}
		}
	}
	w.engines[liar].Stop()
	time.Sleep(time.Second)
	before := w.apps[others[0]].height()
	if time.Sleep(20 * time.Second); w.apps[others[0]].height() == before {
		t.Errorf("with the one liar gone, the chain has stayed at height %d for 20 s", before)
	}
}

// CometBFT logs and verifies each vote on the goroutine that decides blocks. With 60
// validators, liars that voted in every round for which they had a ticket gave it 6,000 a height.
func TestVotesOfRoundsThatOnlyLiarsHaveReachedDoNotReachCometBFT(t *testing.T) {
	const victim, liar, second = 0, 3, 2
	w := newNetwork(t, 4)
	w.start(victim, liar) // They are no quorum, so the height stays open.
	e := w.engines[victim]
	link := &w.engines[liar].direct.links[victim]
	await(t, "a connection", func() bool { return link.connected() != nil && e.seen.counted(1) != nil })
	precommit := func(voter int, round int32) {
		index, _ := e.validators.GetByAddress(e.addresses[voter])
		vote := &cmtproto.Vote{
			Type: cmtproto.PrecommitType, Height: 1, Round: round, Timestamp: time.Now().UTC(),
			ValidatorAddress: e.addresses[voter], ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(testKey(voter), types.VoteSignBytes("test", vote))
		link.connected().Send(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
	}
	counted := func(voter int, round int32) bool {
		return e.seen.counted(1).Precommits(round).GetByAddress(e.addresses[voter]) != nil
	}

	for round := int32(4); round >= 1; round-- {
		precommit(liar, round)
	}
	await(t, "the vote of the next round", func() bool { return counted(liar, 1) })
	for round := int32(2); round <= 4; round++ {
		if counted(liar, round) {
			t.Errorf("CometBFT was given a lone vote of round %d", round)
		}
	}

	precommit(second, 4)
	await(t, "the votes of over a third", func() bool { return counted(liar, 4) && counted(second, 4) })
}
