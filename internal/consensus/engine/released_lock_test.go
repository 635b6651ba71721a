package engine

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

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
