package comet

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType

// four are equal powers. Validator 3 then has nothing to propose in rounds 0 to 2.
var four = []int64{1, 1, 1, 1}

func TestFiredTimeoutsLeadThroughRoundsWithNobodyElsesVotes(t *testing.T) {
	n := newNode(t, four...)
	n.start(3)
	for round := range int32(3) {
		timeout := n.enter(1, round)
		if timeout.Duration != n.config.Propose(round) {
			t.Errorf("round %d asks for %v", round, timeout.Duration)
		}
		timeout.Set(time.Millisecond)
		await(t, "the prevote", func() bool { return n.counted(3, prevote, round) })
		timeout.Fire(cstypes.RoundStepPrevoteWait)
		await(t, "the precommit", func() bool { return n.counted(3, precommit, round) })
		timeout.Fire(cstypes.RoundStepPrecommitWait)
	}
	n.enter(1, 3) // It is set in the validator's own turn as well.
}

// A timeout is made to run out while a vote is being signed, so that the two are ready together. Without the hold,
// CometBFT would take the timeout first in half of the rounds.
func TestOwnVotesAreLoggedBeforeAnyTimeoutIsTaken(t *testing.T) {
	const rounds = 12
	n := newNode(t, slices.Repeat([]int64{1}, rounds+2)...)
	self := rounds + 1
	n.callback = func(name string) {
		if name != "SignVote" {
			return
		}
		state := RoundState(n.state)
		next := cstypes.RoundStepPrevoteWait
		if state.Step >= cstypes.RoundStepPrevote {
			next = cstypes.RoundStepPrecommitWait
			if state.Votes.Prevotes(state.Round).GetByAddress(keyOf(self).PubKey().Address()) == nil {
				t.Errorf("round %d: it precommits before its prevote is in the log", state.Round)
			}
		}
		n.enter(1, state.Round).Fire(next)
		time.Sleep(5 * time.Millisecond)
	}
	n.start(self)
	for round := range int32(rounds) {
		n.enter(1, round).Set(0)
	}
	n.enter(1, rounds)
}

func TestCallbacksRunOnTheGoroutineThatOwnsTheRound(t *testing.T) {
	n := newNode(t, lopsided...)
	var called journal[string]
	n.callback = func(name string) {
		called.add(name)
		stack := make([]byte, 1<<16)
		stack = stack[:runtime.Stack(stack, false)]
		if !bytes.Contains(stack, []byte("(*State).receiveRoutine")) {
			t.Errorf("%s is called from elsewhere:\n%s", name, stack)
		}
		state := RoundState(n.state)
		if name == "ProcessProposal" && (state.Proposal == nil || !state.ProposalBlockParts.IsComplete()) {
			t.Error("the round's state lacks the block that is being checked")
		}
		if name == "Wanted" && state.Votes.Height() != state.Height {
			t.Error("the round begins with another height's votes")
		}
	}
	n.start(0)
	n.enter(3, 0)
	for _, name := range []string{"Wanted", "Idle", "ProcessProposal", "SignVote"} {
		if !slices.Contains(called.all(), name) {
			t.Errorf("%s was never called", name)
		}
	}
}

func TestAPanicIsReportedInTheLog(t *testing.T) {
	cause := errors.New("disk on fire")
	n := newNode(t, lopsided...)
	n.callback = func(name string) {
		if name == "SignVote" {
			panic(cause)
		}
	}
	n.start(0)
	n.failures.await(t, "the report", func(panicked any) bool { return panicked == cause })
}

func TestEachFailureOfTheWriteAheadLogIsReportedInTheLog(t *testing.T) {
	n := newNode(t, four...)
	n.start(3)
	propose := n.enter(1, 0)
	testkit.MakeUnwritable(t, n.config.WalFile())
	vote := n.nilPrevote(0, 1, 0)
	await(t, "a write to fail", func() bool {
		QueueVote(n.state, vote)
		return slices.Contains(n.walLines.all(), "failed writing to WAL")
	})
	propose.Set(0)
	for _, want := range walComplaints {
		n.walLines.await(t, want, func(line string) bool { return line == want })
	}
}

func TestOnlyTheDisksErrorsAreFailuresOfTheWriteAheadLog(t *testing.T) {
	for _, line := range walComplaints {
		if err := WALFailure(line, []any{"err", errors.New("msg is too big")}); err != nil {
			t.Errorf("%q was taken for a failure of the disk: %v", line, err)
		}
	}
}

func TestEarlyRoundsAreRationedOnlyByThePeersName(t *testing.T) {
	n := newNode(t, four...)
	n.start(3)
	n.enter(1, 0)
	for round := int32(10); round < 13; round++ {
		_, _ = n.state.AddVote(n.nilPrevote(0, 1, round), "one peer")
	}
	for round := int32(20); round < 30; round++ {
		QueueVote(n.state, n.nilPrevote(0, 1, round))
	}
	for round := int32(20); round < 30; round++ {
		await(t, "an early vote to count", func() bool { return n.counted(0, prevote, round) })
	}
	if n.counted(0, prevote, 12) {
		t.Error("one peer can now open three early rounds, so the made-up names may no longer be needed")
	}
}

func TestSilentEventBusNeverBlocks(t *testing.T) {
	bus, err := SilentEventBus()
	must(t, err)
	for range 1000 {
		must(t, bus.PublishEventVote(types.EventDataVote{}))
	}
}

func TestARunningValidatorIngestsBlocksAndGoesOn(t *testing.T) {
	chain := chainOf(t, 3)
	n := newNode(t, lopsided...)
	n.start(1)
	n.enter(1, 0)
	if Ingest(n.state, chain.decided(2), n.executor.ValidateBlock) == nil {
		t.Error("it took block 2 before block 1")
	}
	for _, height := range []int64{1, 2, 2, 1, 3} {
		must(t, Ingest(n.state, chain.decided(height), n.executor.ValidateBlock))
	}
	n.enter(4, 0).Set(0)
	await(t, "its prevote at the next height", func() bool { return n.counted(1, prevote, 0) })
}

func TestTheStepAnnouncedWhileIngestingBlockOneNeedsMending(t *testing.T) {
	n := newNode(t, lopsided...)
	n.start(1)
	n.enter(1, 0)
	must(t, Ingest(n.state, chainOf(t, 1).decided(1), n.executor.ValidateBlock))
	announced := n.announced.await(t, "the announcement", func(e p2p.Envelope) bool {
		step, ok := e.Message.(*cmtcons.NewRoundStep)
		return ok && step.Height == 1 && step.Step == uint32(cstypes.RoundStepCommit)
	})
	check := func() error {
		m, err := consensus.MsgFromProto(announced.Message)
		must(t, err)
		return m.(*consensus.NewRoundStepMessage).ValidateHeight(1)
	}
	if check() == nil {
		t.Error("CometBFT now accepts its own announcement, so MendFirstStep can go")
	}
	MendFirstStep(announced)
	must(t, check())
}

// A listener is a connected peer that keeps what it is sent.
type listener struct {
	p2p.Peer
	values sync.Map
	heard  journal[p2p.Envelope]
}

func (l *listener) ID() p2p.ID                  { return "listener" }
func (l *listener) String() string              { return "listener" }
func (l *listener) IsRunning() bool             { return true }
func (l *listener) Set(key string, value any)   { l.values.Store(key, value) }
func (l *listener) Send(e p2p.Envelope) bool    { return l.TrySend(e) }
func (l *listener) TrySend(e p2p.Envelope) bool { l.heard.add(e); return true }

func (l *listener) Get(key string) any {
	value, _ := l.values.Load(key)
	return value
}

// gossiping looks for the goroutines that AddPeer created.
func gossiping() bool { return goroutineIn("consensus.(*Reactor).AddPeer") }

func TestGossipLastsAsLongAsItsLease(t *testing.T) {
	n := newNode(t, four...)
	n.config.PeerQueryMaj23SleepDuration = time.Millisecond
	n.start(3)
	n.enter(1, 0).Set(0)
	n.announced.await(t, "the vote's announcement to be redirected", func(e p2p.Envelope) bool {
		_, ok := e.Message.(*cmtcons.HasVote)
		return ok
	})

	peer := new(listener)
	step := &cmtcons.NewRoundStep{Height: 1, Step: uint32(cstypes.RoundStepPropose), LastCommitRound: -1}
	lease := Gossip(n.reactor, p2p.Envelope{Src: peer, ChannelID: consensus.StateChannel, Message: step}, time.Hour)
	peer.heard.await(t, "the vote that the peer lacks", func(e p2p.Envelope) bool {
		if _, ok := e.Message.(*cmtcons.NewRoundStep); ok {
			t.Fatal("the helper's own step was sent")
		}
		_, ok := e.Message.(*cmtcons.Vote)
		return ok
	})
	if !gossiping() || !lease.Renew() {
		t.Fatal("the gossip ended before the lease")
	}
	lease.mu.Lock()
	lease.until = time.Time{}
	lease.mu.Unlock()
	await(t, "the gossip to end", func() bool { return !gossiping() })
	if lease.Renew() {
		t.Error("a lease that had run out was renewed")
	}
}

func TestEqualValidatorsProposeInTheOrderGiven(t *testing.T) {
	const validators = 7
	state := firstStateOf(t, slices.Repeat([]int64{1}, validators)...)
	for turn := range 3 * validators {
		want := keyOf(turn % validators).PubKey().Address()
		if !bytes.Equal(state.Validators.GetProposer().Address, want) {
			t.Fatalf("turn %d is not validator %d's", turn, turn%validators)
		}
		state.Validators.IncrementProposerPriority(1)
	}
}

// CometBFT rescales priorities that are far apart once a call. If it ever did, a
// validator that skipped rounds would disagree with the rest on the proposer.
func TestUnequalValidatorsGetTheirShareAndAgreeAfterSkippingRounds(t *testing.T) {
	const cycles = 3
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		powers := make([]int64, 1+random.IntN(12))
		for v := range powers {
			powers[v] = 1 + random.Int64N(1<<random.IntN(5))
		}
		first := firstStateOf(t, powers...).Validators
		stepped := first.Copy()
		turns := map[string]int64{}
		for round := int32(1); int64(round) <= cycles*first.TotalVotingPower(); round++ {
			stepped.IncrementProposerPriority(1)
			proposer := stepped.GetProposer().Address
			turns[string(proposer)]++
			if !bytes.Equal(first.CopyIncrementProposerPriority(round).GetProposer().Address, proposer) {
				t.Fatalf("%v: skipping to round %d gives another proposer", first, round)
			}
		}
		for _, v := range first.Validators {
			if extra := turns[string(v.Address)] - cycles*v.VotingPower; extra < -1 || extra > 1 {
				t.Fatalf("%v: %v had %d turns too many in %d cycles", first, v, extra, cycles)
			}
		}
	}
}

func TestRotatedEqualsTakingEveryTurn(t *testing.T) {
	for _, powers := range [][]int64{{1}, {1, 1, 1, 1}, {5, 3, 1, 1}, {1, 2, 1, 2, 1, 1, 3}, {1000, 7, 6, 90, 2}} {
		first := firstStateOf(t, powers...).Validators
		want := first
		for turns := range int64(50) {
			if got := rotated(first, turns); got.String() != want.String() {
				t.Fatalf("powers %v after %d turns: %v, want %v", powers, turns, got, want)
			}
			want = want.CopyIncrementProposerPriority(1)
		}
		rotated(first, 1<<50) // must not take that many
	}
}

// The comparison is of the whole encoded state, so it also fails if CometBFT adds a field that blocks change.
func TestStateAfterEqualsApplyingEveryBlock(t *testing.T) {
	chain := chainOf(t, 5)
	want, err := chain.states.Load()
	must(t, err)
	got := StateAfter(chain.first, chain.decided(want.LastBlockHeight), appRoot)
	got.LastHeightValidatorsChanged = want.LastHeightValidatorsChanged
	got.LastHeightConsensusParamsChanged = want.LastHeightConsensusParamsChanged
	if !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestReadingASharedSetChangesNothingInIt(t *testing.T) {
	chain := chainOf(t, 1)
	loaded, err := chain.states.Load()
	must(t, err)
	used := SharedSet(loaded.Validators)
	unused := SharedSet(loaded.Validators)
	commit := chain.decided(1).Commit
	must(t, used.VerifyCommit(chainID, commit.BlockID, 1, commit))
	used.GetByAddress(keyOf(0).PubKey().Address())
	used.Hash()
	if !reflect.DeepEqual(used, unused) {
		t.Error("reading the set filled a cache, so concurrent reads would race")
	}
}
