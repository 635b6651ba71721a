package engine

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Two liars among seven show a block to three honest validators, and complete its polka only for the one whose turn
// is last. They then vote no more. That validator is locked, and every other block lacks its vote.
func TestALockThatOnlyOneValidatorHasDoesNotWaitForItsTurn(t *testing.T) {
	const n, height = 7, 8
	w, puppets, encoded := awaitFirstLiarsTurn(t, n, height)
	order := w.rotation()
	liars, honest, shown, locked := order[:2], order[2:], order[4:], order[6]
	send := func(from, to int, m p2p.Envelope) {
		peer, _ := puppets[from].peers.Load(w.configs[to].peerID(to))
		peer.(p2p.Peer).Send(m)
	}

	block, err := types.BlockFromProto(encoded)
	if err != nil {
		t.Fatal(err)
	}
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(height, 0, -1, id).ToProto()
	proposal.Signature = ed25519.Sign(testKey(liars[0]), types.ProposalSignBytes("test", proposal))
	head, rest := messagesOf(proposal, parts)
	for _, v := range shown {
		send(liars[0], v, head)
		send(liars[0], v, rest[0])
	}
	for _, liar := range liars {
		address := w.engines[liar].addresses[liar]
		index, _ := w.engines[liar].validators.GetByAddress(address)
		vote := &cmtproto.Vote{
			Type: cmtproto.PrevoteType, Height: height, BlockID: id.ToProto(), Timestamp: time.Now().UTC(),
			ValidatorAddress: address, ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(testKey(liar), types.VoteSignBytes("test", vote))
		send(liar, locked, p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
		// Their nil votes let the others leave the round before they ask anyone for help.
		for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			against := *vote
			against.Type = step
			against.BlockID = cmtproto.BlockID{}
			against.Signature = ed25519.Sign(testKey(liar), types.VoteSignBytes("test", &against))
			for _, v := range order[2:6] {
				send(liar, v, p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: &against}})
			}
		}
	}

	w.reach(height, honest...)
	const turnOfLocked = 6
	if decided, _ := w.apps[locked].block(height); decided.Round >= turnOfLocked {
		t.Errorf("the block was decided in round %d", decided.Round)
	}
}

// To release a lock in any other case than these could fork the chain.
func TestOnlyALaterPolkaForSomethingElseOutdatesALock(t *testing.T) {
	const lockedRound, openRound = 2, 4
	validators, signers := types.RandValidatorSet(4, 1)
	block := types.MakeBlock(1, nil, &types.Commit{}, nil)
	block.ValidatorsHash = validators.Hash()
	parts := types.PartSetHeader{Total: 1, Hash: block.Hash()}
	same := types.BlockID{Hash: block.Hash(), PartSetHeader: parts}
	other := types.BlockID{Hash: validators.Hash(), PartSetHeader: parts}

	for _, c := range []struct {
		name     string
		round    int32
		id       types.BlockID
		voters   int
		outdated bool
	}{
		{"another block", 3, other, 3, true},
		{"nil", 3, types.BlockID{}, 3, true},
		{"in the open round", openRound, other, 3, true},
		{"the same block", 3, same, 3, false},
		{"too few", 3, other, 2, false},
		{"in the lock's round", lockedRound, other, 3, false},
		{"before the lock", 1, other, 3, false},
		{"after the open round", 5, other, 3, false},
	} {
		votes := cstypes.NewHeightVoteSet("test", 1, validators)
		votes.SetRound(openRound + 1)
		for i, signer := range signers[:c.voters] {
			vote := types.MakeVoteNoError(t, signer, "test", int32(i), 1, c.round, cmtproto.PrevoteType, c.id, block.Time)
			if _, err := votes.AddVote(vote, "peer", false); err != nil {
				t.Fatal(err)
			}
		}
		state := &cstypes.RoundState{Round: openRound, LockedRound: lockedRound, LockedBlock: block, Votes: votes}
		if got := lockIsOutdated(state); got != c.outdated {
			t.Errorf("%s: outdated is %v", c.name, got)
		}
	}
}

// prevote has every liar send its prevote for a round of the stage's height.
func (s *stage) prevote(round int32, id cmtproto.BlockID, to ...int) {
	for _, liar := range s.liars {
		s.send(liar, to, s.bothVotes(liar, position{s.height, round}, id)[0])
	}
}

// abstain has every liar send both of its votes for nil.
func (s *stage) abstain(round int32, to ...int) {
	for _, liar := range s.liars {
		s.send(liar, to, s.bothVotes(liar, position{s.height, round}, cmtproto.BlockID{})...)
	}
}

// blind uses up the liars' tickets at a validator, with prevotes for blocks that do not exist.
func (s *stage) blind(round int32, victim int) {
	for _, tx := range []string{"junk", "more junk"} {
		s.prevote(round, s.draft(s.liars[0], []byte(tx)).id(), victim)
	}
}

func (s *stage) awaitPrevotes(round int32, from ...int) {
	for _, v := range from {
		await(s.t, "a prevote", func() bool { return s.engines[v].signer.votedAt(position{s.height, round}) })
	}
}

// lockOnly has round 0 end with one honest validator locked. Of the others, only those that are shown get the block.
func (s *stage) lockOnly(locked int, others []int, shown ...int) {
	block := s.draft(s.liars[0], []byte("locked"))
	s.send(s.liars[0], slices.Concat(shown, []int{locked}), s.offer(0, -1, block)...)
	s.prevote(0, block.id(), locked)
	s.awaitPrevotes(0, locked)
	s.awaitPrevotes(0, shown...)
	s.abstain(0, others...)
}

// Two liars among seven lock the honest validator whose turn is last. In the next round they complete a quorum of
// prevotes for nil, which would release that lock, for everyone but that validator. They then vote no more.
func TestALockThatOthersBelieveReleasedDoesNotWaitForItsTurn(t *testing.T) {
	s := newStage(t, 2)
	locked, others := s.honest[4], s.honest[:4]
	s.blind(1, locked)
	s.lockOnly(locked, others, s.honest[2], s.honest[3])
	s.abstain(1, others...)

	const turnOfLocked = 6
	if d := s.decided(); d.Round >= turnOfLocked {
		t.Errorf("the block was decided in round %d", d.Round)
	}
}

// Four liars among thirteen have turns in a row. The first locks the honest validator whose turn is last. The other
// three each show a valid block to the rest, in the hope that they forget the first.
func TestLaterBlocksDoNotMakeValidatorsForgetTheLockedOne(t *testing.T) {
	s := newStage(t, 4)
	locked, others := s.honest[8], s.honest[:8]
	s.lockOnly(locked, others, s.honest[4:8]...)
	for round := int32(1); round < 4; round++ {
		liar := s.liars[round]
		s.send(liar, s.honest, s.offer(round, -1, s.draft(liar, []byte{byte(round)}))...)
		s.awaitPrevotes(round, s.honest...)
		s.abstain(round, s.honest...)
	}

	const turnOfLocked = 12
	if d := s.decided(); d.Round >= turnOfLocked {
		t.Errorf("the block was decided in round %d", d.Round)
	}
}

// A laggard keeps back the messages of one height, but for the first round's block and prevotes, until it is told to
// pass them on. That is a slow network's doing, and no lie.
type laggard struct {
	p2p.Reactor
	height int64

	mu       sync.Mutex
	held     []p2p.Envelope
	caughtUp bool
}

func (l *laggard) Receive(e p2p.Envelope) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m, _ := newMessage(e)
	early := m.at.round == 0 && voteIn(e).GetType() != cmtproto.PrecommitType
	if l.caughtUp || m.at.height != l.height || early {
		l.Reactor.Receive(e)
		return
	}
	l.held = append(l.held, e)
}

func voteIn(e p2p.Envelope) *cmtproto.Vote {
	message, _ := e.Message.(*cmtcons.Vote)
	return message.GetVote()
}

// passQuorum passes on a round's prevotes if a quorum of seven has cast them, and reports whether it did.
func (l *laggard) passQuorum(round int32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	prevotes := map[int32]p2p.Envelope{}
	for _, e := range l.held {
		if vote := voteIn(e); vote.GetType() == cmtproto.PrevoteType && vote.Round == round {
			prevotes[vote.ValidatorIndex] = e
		}
	}
	if len(prevotes) < 5 {
		return false
	}
	for _, e := range prevotes {
		l.Reactor.Receive(e)
	}
	return true
}

func (l *laggard) catchUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.caughtUp = true
	for _, e := range l.held {
		l.Reactor.Receive(e)
	}
}

// A deaf engine hears nothing of one height, and so never has a commit of it to hand out.
type deaf struct {
	p2p.Reactor
	height int64
}

func (d deaf) Receive(e p2p.Envelope) {
	if m, _ := newMessage(e); m.at.height != d.height {
		d.Reactor.Receive(e)
	}
}

// An unhelpful validator ignores requests for repair until it is told otherwise.
type unhelpful struct {
	p2p.Reactor
	helps *atomic.Bool
}

func (u unhelpful) Receive(e p2p.Envelope) {
	if u.helps.Load() || e.ChannelID != consensus.StateChannel {
		u.Reactor.Receive(e)
	}
}

// CometBFT releases a lock only as it adds a prevote of a round that it has reached. Here a locked validator lags. One
// vote both completes a later polka and draws it into that round, and it is drawn on before it has prevoted there.
// The others are locked on the later block, so with the liars gone neither block can have a quorum again.
func TestAValidatorThatIsDrawnPastAPolkaGivesUpItsOlderLock(t *testing.T) {
	slow := &laggard{height: 8}
	var helps atomic.Bool
	helps.Store(true)
	s := newStage(t, 2, func(s *stage) {
		for _, v := range s.honest[:4] {
			s.configs[v].Tap = func(inner p2p.Reactor) p2p.Reactor { return unhelpful{inner, &helps} }
		}
		for _, liar := range s.liars {
			puppet := s.configs[liar].Tap
			s.configs[liar].Tap = func(inner p2p.Reactor) p2p.Reactor { return deaf{puppet(inner), s.height} }
		}
		s.configs[s.honest[4]].Tap = func(inner p2p.Reactor) p2p.Reactor {
			slow.Reactor = unhelpful{inner, &helps}
			return slow
		}
	})
	// On a slow machine, repair or a liar's engine would have the height decided before the lie was told.
	helps.Store(false)
	time.Sleep(lease)
	behind, others := s.honest[4], s.honest[:4]
	s.lockOnly(behind, others, s.honest[2], s.honest[3])

	drawOn := func(round int32) {
		await(t, "a quorum of prevotes", func() bool { return slow.passQuorum(round) })
		await(t, "the laggard to follow", func() bool { return s.engines[behind].schedule.position().round >= round })
	}
	first, second := s.liars[0], s.liars[1]
	later := s.draft(second, []byte("later"))
	s.send(second, others, s.offer(1, -1, later)...)
	s.send(second, s.honest, s.bothVotes(second, position{s.height, 1}, later.id())[0])
	drawOn(1)
	s.send(second, others, s.bothVotes(second, position{s.height, 1}, cmtproto.BlockID{})[1])
	s.send(first, []int{behind}, s.bothVotes(first, position{s.height, 2}, cmtproto.BlockID{})[0])
	drawOn(2)
	for _, liar := range s.liars {
		s.engines[liar].Stop()
	}
	helps.Store(true)
	slow.catchUp()
	s.decided()
}

// A lossyPeer loses the votes that lossy picks.
type lossyPeer struct {
	p2p.Peer
	lossy func(*cmtproto.Vote) bool
}

func (p lossyPeer) TrySend(e p2p.Envelope) bool {
	if vote := voteIn(e); vote != nil && p.lossy(vote) {
		return true
	}
	return p.Peer.TrySend(e)
}

type lossyReactor struct {
	p2p.Reactor
	lossy func(*cmtproto.Vote) bool
}

func (r lossyReactor) AddPeer(peer p2p.Peer) { r.Reactor.AddPeer(lossyPeer{peer, r.lossy}) }

// A validator that replays its log forwards its polka before it has any peer, and a full queue drops it too.
func TestAForwardedPolkaThatIsLostIsSentAgain(t *testing.T) {
	var sender atomic.Pointer[Engine]
	lossy := func(vote *cmtproto.Vote) bool {
		e := sender.Load()
		return e != nil && e.schedule.position().round <= 1 && !bytes.Equal(vote.ValidatorAddress, e.addresses[e.self])
	}
	s := newStage(t, 2, func(s *stage) {
		s.configs[s.honest[4]].Tap = func(inner p2p.Reactor) p2p.Reactor { return lossyReactor{inner, lossy} }
	})
	locked, others := s.honest[4], s.honest[:4]
	sender.Store(s.engines[locked])
	s.lockOnly(locked, others, s.honest[2], s.honest[3])
	for _, liar := range s.liars {
		s.send(liar, s.honest, s.bothVotes(liar, position{s.height, 1}, s.draft(liar, []byte("junk")).id())...)
	}
	s.send(s.liars[1], s.honest, s.offer(1, -1, s.draft(s.liars[1], []byte("spoiled")).padded())...)

	const turnOfLocked = 6
	if d := s.decided(); d.Round >= turnOfLocked {
		t.Errorf("the block was decided in round %d", d.Round)
	}
}

// A liar's second prevote counts only because the intake has told CometBFT to count it, and that is not in the log.
// So a replay does not find the polka, and CometBFT is neither locked nor holds the block as valid. The sign guard
// still keeps the lock. The validator then prevotes for ever for a block that nobody will propose again.
func TestARestartAfterALockOnALiarsSecondVoteDoesNotHaltTheChain(t *testing.T) {
	for name, votesTwice := range map[string]bool{"the liar votes once": false, "the liar votes twice": true} {
		t.Run(name, func(t *testing.T) {
			var liarHasLeft atomic.Bool
			s := newStage(t, 1, func(s *stage) {
				for _, v := range s.honest {
					s.configs[v].Absent = func(v int) bool { return v == s.liars[0] && liarHasLeft.Load() }
					s.configs[v].ProposeTimeout = DefaultProposeTimeout
				}
				s.sift(s.honest[2], func(vote *cmtproto.Vote) bool { // It restarts before the others' precommits come.
					return vote.Height == s.height && vote.Type == cmtproto.PrecommitType
				})
			})
			liar, others, shown, victim := s.liars[0], s.honest[:2], s.honest[1], s.honest[2]
			block := s.draft(liar, []byte("locked"))
			s.send(liar, []int{shown, victim}, s.offer(0, -1, block)...)
			await(t, "two prevotes", func() bool {
				prevotes := s.engines[victim].state.GetRoundState().Votes.Prevotes(0)
				return prevotes.GetByAddress(s.engines[shown].addresses[shown]) != nil &&
					prevotes.GetByAddress(s.engines[victim].addresses[victim]) != nil
			})
			if votesTwice {
				s.prevote(0, cmtproto.BlockID{}, victim)
			}
			s.prevote(0, block.id(), victim)
			s.prevote(0, cmtproto.BlockID{}, others...)
			s.awaitLock(victim, s.height)
			await(t, "the precommit", func() bool {
				return s.engines[victim].state.GetRoundState().Votes.Precommits(0).GetByAddress(s.engines[victim].addresses[victim]) != nil
			})

			s.engines[victim].Stop()
			s.engines[liar].Stop()
			liarHasLeft.Store(true)
			s.configs[victim].Tap = nil
			s.start(victim)

			const wait = 30 * time.Second
			for end := time.Now().Add(wait); s.apps[shown].height() < int(s.height); time.Sleep(10 * time.Millisecond) {
				if state := s.engines[victim].state.GetRoundState(); time.Now().After(end) {
					t.Fatalf("no block in %v, though the one liar has left and the three honest validators are up and voting (%v). They have come to round %d",
						wait, s.engines[victim].Voting(), state.Round)
				}
			}
		})
	}
}
