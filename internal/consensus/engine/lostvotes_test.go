package engine

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// stopAll stops the liars last, so that nobody skips their turns.
func (s *stage) stopAll() {
	for _, v := range slices.Concat(s.honest, s.liars) {
		s.engines[v].Stop()
	}
}

// recordNilVotes writes into a stopped validator's record that it has voted nil in every step up to last.
// A vote of that height which it has really signed stands.
func (w *network) recordNilVotes(v int, last votingStep) {
	record, err := signrecord.Open(filepath.Join(w.configs[v].Dir, lastSignatureFile), "test")
	w.check(err)
	w.check(record.UseWith(w.configs[v].Validators[v].PubKey, signrecord.Node))
	for round := range last.at.round + 1 {
		for _, e := range w.bothVotes(v, position{last.at.height, round}, cmtproto.BlockID{}) {
			vote := e.Message.(*cmtcons.Vote).Vote
			if step := signrecord.VoteStep(vote); step.After(record.Record().Last()) && !step.After(last.inOrder()) {
				w.check(record.SignVote(vote, func() error { return nil }))
			}
		}
	}
	if got := record.Record().Last(); got != last.inOrder() {
		w.t.Fatalf("validator %d has signed up to %v, and not %v", v, got, last.inOrder())
	}
}

// wipeAtNextHeight leaves a stopped validator with nothing but a record that it has voted after the stage's height.
func (s *stage) wipeAtNextHeight(v int) {
	s.recordNilVotes(v, votingStep{position{s.height + 1, 0}, cmtproto.PrecommitType})
	s.configs[v].Record = filepath.Join(s.configs[v].Dir, lastSignatureFile)
	s.configs[v].Dir = s.t.TempDir()
	s.apps[v] = &chainApp{pace: 50 * time.Millisecond}
}

// Bug 165. One validator of four is gone. Another has skipped ahead of the other two, and has then lost its log, so
// that only its last prevote and precommit are left.
func TestAQuorumGoesOnWithoutTheLostVotesOfSkippedRounds(t *testing.T) {
	cases := map[string]struct {
		round      int32 // of the last prevote
		startsLate bool
	}{
		"a prevote is lost":                             {round: 1},
		"a precommit is lost too":                       {round: 2},
		"a peer starts after the last votes were shown": {round: 2, startsLate: true},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 1)
			skipper, late := s.honest[0], s.honest[2]
			s.stopAll()
			s.check(os.RemoveAll(filepath.Dir(s.logPath(skipper))))
			s.recordNilVotes(skipper, votingStep{position{s.height, test.round}, cmtproto.PrevoteType})
			for _, v := range s.honest {
				s.configs[v].ProposeTimeout = time.Second
			}

			s.start(s.honest[:2]...)
			if test.startsLate {
				await(t, "the skipper to send its last votes", func() bool { return s.engines[skipper].seen.lastSent()[0] != nil })
			}
			s.start(late)
			s.reach(int(s.height)+1, s.honest...)
		})
	}
}

// A liar's later vote must not end a step sooner than its vote for nil would, nor stand in for anyone else's.
func TestALiarsLaterVoteHurriesNobodyOutOfARound(t *testing.T) {
	var isSlow atomic.Bool
	var slowVoter int
	s := newStage(t, 1, func(s *stage) {
		slowVoter = s.honest[2]
		s.apps[slowVoter].onCheck = func(uint64) error {
			for isSlow.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}
	})
	isSlow.Store(true)
	defer isSlow.Store(false)
	liar, victim, second := s.liars[0], s.engines[s.honest[0]], s.honest[1]
	at := position{s.height, 0}
	prevoting := votingStep{at, cmtproto.PrevoteType}
	hasPrecommitted := func() bool { return victim.signer.recorded().Precommit.GetHeight() == s.height }
	offer := s.offer(0, -1, s.draft(liar, []byte("a good block")))
	s.send(liar, s.honest, offer...)
	await(t, "two prevotes", func() bool {
		return victim.seen.isCounted(victim.self, prevoting) && victim.seen.isCounted(second, prevoting)
	})

	s.send(liar, s.honest[:1], s.bothVotes(slowVoter, position{s.height, 3}, cmtproto.BlockID{})...)
	time.Sleep(2 * idlePatience)
	if hasPrecommitted() {
		t.Fatal("it left the prevote step, which only two of four had passed on their own word")
	}

	lied := time.Now()
	s.send(liar, s.honest[:1], s.bothVotes(liar, position{s.height, 2}, cmtproto.BlockID{})...)
	await(t, "a precommit", hasPrecommitted)
	if waited, usual := time.Since(lied), victim.cfg.consensus().Prevote(0); waited < idlePatience+usual {
		t.Errorf("it left the prevote step %v after the lie", waited)
	}
}

// Bug 166. Three validators precommit a block while the fourth is gone. Only one of them gets all three precommits.
// It commits the block, votes at the next height, and loses everything but its record of signatures.
func TestAWipedValidatorsRecordedPrecommitDecidesItsLostBlockAgain(t *testing.T) {
	s := newStage(t, 1, func(s *stage) {
		for _, v := range s.honest {
			s.sift(v, func(vote *cmtproto.Vote) bool { return vote.Height == s.height && vote.Type == cmtproto.PrecommitType })
		}
	})
	liar, wiped := s.liars[0], s.honest[0]
	s.send(liar, s.honest, s.offer(0, -1, s.draft(liar, []byte("decided")))...)
	for _, v := range s.honest {
		await(t, "a precommit", func() bool { return s.engines[v].signer.recorded().Lock.GetHeight() == s.height })
	}
	s.stopAll()
	s.wipeAtNextHeight(wiped)
	for _, v := range s.honest {
		s.configs[v].Tap = nil
		s.configs[v].ProposeTimeout = time.Second
	}

	s.start(s.honest...)
	if d := s.decided(); string(d.Txs[0]) != "decided" {
		t.Errorf("committed %q", d.Txs[0])
	}
	s.reach(int(s.height)+2, s.honest...)
}

// Two faults of four. The lost commit had the precommit of the validator that is gone, which no other peer got.
// The third validator had skipped that round. The chain waits for that precommit, and then decides the same block.
func TestABlockWhoseOnlyCommitWasWipedIsDecidedAgainWhenItsSignerReturns(t *testing.T) {
	s := newStage(t, 1)
	gone, wiped, skipper := s.liars[0], s.honest[0], s.honest[2]
	block := s.draft(gone, []byte("decided"))
	s.engines[skipper].Stop()
	s.recordNilVotes(skipper, votingStep{position{s.height, 0}, cmtproto.PrecommitType})
	s.send(gone, s.honest[:2], s.offer(0, -1, block)...)
	s.prevote(0, block.id(), s.honest[:2]...)
	for _, v := range s.honest[:2] {
		await(t, "a precommit", func() bool { return s.engines[v].signer.recorded().Lock.GetHeight() == s.height })
	}
	s.stopAll()
	s.wipeAtNextHeight(wiped)
	for _, v := range s.honest {
		s.configs[v].ProposeTimeout = time.Second
	}

	s.start(s.honest...)
	s.reach(int(s.height)-1, s.honest...)
	time.Sleep(3 * time.Second) // time in which to decide another block, if they would
	s.start(gone)
	precommit := s.bothVotes(gone, position{s.height, 0}, block.id())[1]
	await(t, "the wiped validator to have the block again", func() bool {
		s.send(gone, s.honest, precommit) // It is lost until the connections are back.
		time.Sleep(repairTick)
		return s.apps[wiped].height() >= int(s.height)
	})
	if d := s.decided(); string(d.Txs[0]) != "decided" {
		t.Errorf("committed %q", d.Txs[0])
	}
}

// A peer may announce any height, and a vote that is not there has the height 0.
func TestAValidatorThatHasNotVotedShowsNothingOfHeightZero(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(0)
	if votes := w.engines[0].ownLastVotes(0); len(votes) > 0 {
		t.Errorf("it would show %v", votes)
	}
}

// lossy is a consensus reactor that does not get the messages that are lost.
type lossy struct {
	p2p.Reactor
	lost func(p2p.Envelope) bool
}

func (s lossy) Receive(e p2p.Envelope) {
	if !s.lost(e) {
		s.Reactor.Receive(e)
	}
}

// Three validators of four precommit a block, which decides it. The power fails before the precommits are logged, and
// two of the three lose their disks. The third still has the block and its lock. It answers the status poll, but its
// votes are slow. Nobody lies, and the other three must not decide another block.
func TestValidatorsThatForgotTheirPrecommitsKeepAPeersLock(t *testing.T) {
	w := newNetwork(t, 4)
	var (
		armed    atomic.Bool
		held     atomic.Int64 // the height whose proposal waits for release
		proposer int
		release  = make(chan struct{})

		mu         sync.Mutex
		precommits = map[int32][]byte{} // the hash that each validator precommitted at that height
	)
	isPrecommit := func(e p2p.Envelope) bool {
		m, isVote := e.Message.(*cmtcons.Vote)
		if !isVote || m.Vote.Height != held.Load() || m.Vote.Type != cmtproto.PrecommitType {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		precommits[m.Vote.ValidatorIndex] = m.Vote.BlockID.Hash
		return true
	}
	for v, app := range w.apps {
		w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return lossy{r, isPrecommit} }
		w.configs[v].ProposeTimeout = 20 * time.Second
		app.onPropose = func(round int32) {
			if round == 0 && armed.CompareAndSwap(true, false) {
				proposer = v
				held.Store(int64(app.height() + 1))
				<-release
			}
		}
	}
	w.start(w.all()...)
	for _, e := range w.engines {
		await(t, "each to sign beyond its heights in doubt", func() bool {
			e.poll.mu.Lock()
			defer e.poll.mu.Unlock()
			return !e.poll.guard.InDoubt(e.poll.guard.Open())
		})
	}
	w.awaitTurnsForAll()
	armed.Store(true)
	await(t, "a proposal to be held", func() bool { return held.Load() > 0 })
	height := held.Load()
	forgetters, laggard, keeper := []int{proposer, (proposer + 1) % 4}, (proposer+2)%4, (proposer+3)%4
	w.reach(int(height)-1, w.all()...)
	w.engines[laggard].Stop()
	close(release)
	await(t, "three precommits", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(precommits) == 3
	})
	for _, e := range w.engines {
		e.Stop()
	}
	decided := w.engines[keeper].signer.recorded().Lock.BlockID.Hash
	mu.Lock() // A connection may outlive its engine.
	heard := maps.Clone(precommits)
	mu.Unlock()
	for _, hash := range heard {
		if !bytes.Equal(hash, decided) {
			t.Fatal("the test could not be set up: the precommits differ")
		}
	}

	var slow atomic.Bool
	slow.Store(true)
	keeperID := w.configs[keeper].peerID(keeper)
	fromKeeper := func(e p2p.Envelope) bool { return slow.Load() && e.Src.ID() == keeperID }
	for v := range w.configs {
		w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return lossy{r, fromKeeper} }
		w.configs[v].ProposeTimeout = time.Second
	}
	for _, v := range forgetters {
		w.configs[v].Dir, w.apps[v] = t.TempDir(), &chainApp{pace: 50 * time.Millisecond}
	}
	w.start(w.all()...)
	await(t, "a block, or the rounds of all but the keeper to fail", func() bool {
		open, round := w.engines[laggard].Round()
		return int64(open) > height || round >= 3
	})
	slow.Store(false)
	w.reach(int(height)+2, w.all()...)
	if got := w.engines[laggard].stores.Blocks.LoadBlock(height).Hash(); !bytes.Equal(got, decided) {
		t.Errorf("a quorum precommitted block %X at height %d, and then block %X was decided there", decided, height, got)
	}
}

func TestALockIsProvenOnlyByAQuorumsPrevotes(t *testing.T) {
	cfg := testConfig("", 0, make([]string, 4))
	commits := NewCommits(cfg.ChainID, cfg.Validators)
	hash := bytes.Repeat([]byte{'a'}, 32)
	id := types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}
	shownBy := func(voters int) *cmtproto.Commit {
		ballots := cstypes.NewHeightVoteSet(cfg.ChainID, 5, commits.validators)
		for v := range voters {
			address := cmted25519.PubKey(cfg.Validators[v].PubKey).Address()
			index, _ := commits.validators.GetByAddress(address)
			vote := &types.Vote{Type: cmtproto.PrevoteType, Height: 5, BlockID: id, ValidatorAddress: address, ValidatorIndex: index}
			vote.Signature = ed25519.Sign(testKey(v), types.VoteSignBytes(cfg.ChainID, vote.ToProto()))
			if _, err := ballots.AddVote(vote, "", false); err != nil {
				t.Fatal(err)
			}
		}
		seen := newSeenVotes(nil, cfg.peerPowers(0))
		seen.open(5, ballots)
		return seen.showLock(&cmtproto.Vote{Height: 5, BlockID: id.ToProto()}, 5)
	}
	if !commits.isPolka(shownBy(3)) {
		t.Error("three prevotes of four prove nothing")
	}
	laterRound := shownBy(3)
	laterRound.Round++
	for name, shown := range map[string]*cmtproto.Commit{"two prevotes": shownBy(2), "a later round": laterRound, "nothing": {}} {
		if commits.isPolka(shown) {
			t.Errorf("it took %s for a polka", name)
		}
	}
}

// A prevoteLog is the blocks for which one validator's prevotes were seen, by anyone, in each round.
type prevoteLog struct {
	address []byte

	mu     sync.Mutex
	blocks map[position]map[string]bool
}

func (l *prevoteLog) at(p position) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.blocks[p])
}

type prevoteLogger struct {
	p2p.Reactor
	log *prevoteLog
}

func (r prevoteLogger) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); ok && m.Vote.Type == cmtproto.PrevoteType && bytes.Equal(m.Vote.ValidatorAddress, r.log.address) {
		r.log.mu.Lock()
		if r.log.blocks[roundOf(m.Vote)] == nil {
			r.log.blocks[roundOf(m.Vote)] = map[string]bool{}
		}
		r.log.blocks[roundOf(m.Vote)][string(m.Vote.BlockID.Hash)] = true
		r.log.mu.Unlock()
	}
	r.Reactor.Receive(e)
}

// The forgetter prevotes a block while only the proposer is up to see it. The proposer goes down, the two others
// come back, and the forgetter comes back on an empty disk. It may wait for the proposer. It must not sign twice.
func TestAWipedValidatorDoesNotContradictAVoteThatOnlyADownPeerSaw(t *testing.T) {
	const height = 5
	for name, wiped := range map[string]bool{"control: it keeps its disk": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			turn := func(later int) int { return w.configs[0].Turns[(height-1+later)%4] }
			proposer, forgetter, others := turn(0), turn(1), []int{turn(2), turn(3)}
			log := &prevoteLog{blocks: map[position]map[string]bool{}, address: cmted25519.PubKey(w.configs[0].Validators[forgetter].PubKey).Address()}
			for v := range w.configs {
				w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return prevoteLogger{r, log} }
				w.configs[v].ProposeTimeout = 10 * time.Second
			}
			release := make(chan struct{})
			w.apps[proposer].onPropose = func(int32) {
				if w.apps[proposer].height() == height-1 {
					<-release
				}
			}
			w.start(w.all()...)
			w.reach(height-1, w.all()...)
			for _, v := range others {
				w.engines[v].Stop()
			}
			close(release)
			await(t, "the forgetter's prevote", func() bool { return log.at(position{height, 0}) == 1 })
			// A vote that has arrived may still be queued, and a stop drops the queue. One that is counted is in the log.
			await(t, "the proposer to count that prevote", func() bool {
				return w.engines[proposer].seen.isCounted(forgetter, votingStep{position{height, 0}, cmtproto.PrevoteType})
			})
			w.engines[proposer].Stop()
			w.engines[forgetter].Stop()

			if wiped {
				w.configs[forgetter].Dir, w.apps[forgetter] = t.TempDir(), &chainApp{pace: 50 * time.Millisecond}
			}
			for v := range w.configs {
				w.configs[v].ProposeTimeout = time.Second
			}
			w.start(others[0], others[1], forgetter)
			for deadline := time.Now().Add(15 * time.Second); w.apps[others[0]].height() < height && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
			w.start(proposer)
			w.reach(height+3, w.all()...)
			if n := log.at(position{height, 0}); n > 1 {
				t.Errorf("an honest validator signed %d different prevotes at height %d, round 0", n, height)
			}
		})
	}
}
