package engine

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
)

// rotation lists the validators in the order in which they first propose.
func (w *network) rotation() []int { return w.configs[0].Turns }

func firstState(t *testing.T, cfg Config) sm.State {
	t.Helper()
	genesis, err := cfg.withDefaults().genesis()
	if err != nil {
		t.Fatal(err)
	}
	state, err := cfg.firstState(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestTurnsAreTakenInTheOrderGivenAcrossARestart(t *testing.T) {
	const n = 5
	w := newNetwork(t, n)
	order := w.rotation()
	w.start(w.all()...)
	w.reach(n+2, w.all()...)
	for _, e := range w.engines {
		e.Stop()
	}
	w.start(w.all()...)
	w.reach(3*n, w.all()...)
	for height := 1; height <= 3*n; height++ {
		// A later round may decide an earlier one's block, but never the reverse.
		d, _ := w.apps[0].block(height)
		if turn := (slices.Index(order, d.Proposer) + n - (height-1)%n) % n; turn > int(d.Round) {
			t.Errorf("validator %d proposed block %d by round %d, with turns in the order %v", d.Proposer, height, d.Round, order)
		}
	}
}

// voteFilter drops the votes that it does not like.
type voteFilter struct {
	p2p.Reactor
	drops func(position) bool
}

func (f voteFilter) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); !ok || !f.drops(roundOf(m.Vote)) {
		f.Reactor.Receive(e)
	}
}

// With f down, the nil vote of one fast host would fail every round.
func TestOneImpatientValidatorDoesNotFailARound(t *testing.T) {
	w := newNetwork(t, 4)
	live := w.rotation()[:3]
	for _, v := range live[:2] {
		w.configs[v].ProposeTimeout, w.apps[v].pace = time.Hour, 500*time.Millisecond
	}
	w.configs[live[2]].ProposeTimeout = time.Millisecond
	w.start(live...)
	w.requireFirstRounds(2, live)
}

// With f down, a validator that cannot witness prevotes last, and long after its clock has run out.
func TestAValidatorThatWaitsForTheWitnessesDoesNotFailTheRound(t *testing.T) {
	w := newNetwork(t, 4)
	live := w.rotation()[:3]
	const timeout = time.Second
	for _, v := range live {
		w.configs[v].ProposeTimeout = time.Hour
	}
	laggard := &w.configs[live[2]]
	laggard.ProposeTimeout = timeout
	w.apps[live[0]].onPropose = func(int32) { time.Sleep(2 * timeout) }
	laggard.TwoHonest = math.MaxInt64
	laggard.Saves = func(ctx context.Context, _ [][]byte) bool { return watch.Sleep(ctx, timeout/4) == nil }
	w.start(live...)
	w.requireFirstRounds(1, live)
}

// blockFilter holds blocks back until it is opened.
type blockFilter struct {
	p2p.Reactor
	opened <-chan struct{}
}

func (f blockFilter) Receive(e p2p.Envelope) {
	if _, isPart := e.Message.(*cmtcons.BlockPart); !isPart {
		f.Reactor.Receive(e)
		return
	}
	go func() {
		<-f.opened
		f.Reactor.Receive(e)
	}()
}

// With f down, the validator that gets a large block last hears all the other prevotes first.
func TestAValidatorThatGetsTheBlockLastDoesNotFailTheRound(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	live, opened := w.rotation()[:3], make(chan struct{})
	for _, v := range live[:2] {
		w.configs[v].ProposeTimeout, w.configs[v].Monitor = time.Hour, matching{}
	}
	w.configs[live[2]].Tap = func(r p2p.Reactor) p2p.Reactor { return blockFilter{r, opened} }
	allVote, release := context.WithCancel(t.Context())
	w.apps[live[0]].onPropose = func(int32) { <-allVote.Done() }
	w.start(live...)
	for _, v := range live {
		await(t, "each to vote", w.engines[v].Voting)
	}
	release()
	last, first := w.engines[live[2]], position{height: 1}
	await(t, "a quorum to be done waiting", func() bool { return last.quorumIsDone(first) })
	time.Sleep(2 * proposalPoll)
	close(opened)
	w.requireFirstRounds(1, live)
}

// requireFirstRounds requires that no round fails up to that height. The first proposer needs a long ProposeTimeout,
// since it rightly declines its turn if its peers take longer than that to start.
func (w *network) requireFirstRounds(height int, live []int) {
	w.t.Helper()
	w.reach(height, live...)
	for h := 1; h <= height; h++ {
		if d, _ := w.apps[live[0]].block(h); d.Round != 0 {
			w.t.Errorf("height %d was decided in round %d", h, d.Round)
		}
	}
}

// matching is a validator whose matches never end.
type matching struct{ trusting }

func (matching) Activity(int) rota.Activity { return rota.Matching }

func TestARoundLastsWhileOverAThirdIsMatchingItsCut(t *testing.T) {
	w := newNetwork(t, 4)
	order := w.rotation()
	for _, v := range order {
		w.configs[v].ProposeTimeout = time.Second
	}
	w.apps[order[0]].onPropose = func(int32) { time.Sleep(3 * time.Second) }
	w.configs[order[1]].Monitor, w.configs[order[2]].Monitor = matching{}, matching{}
	w.start(order...)
	const secondTurn = 5 // In its first, a proposer rightly declines if its peers take over the timeout to start.
	w.reach(secondTurn, order...)
	if d, _ := w.apps[0].block(secondTurn); d.Round != 0 || d.Proposer != order[0] {
		t.Errorf("validator %d made the block, in round %d", d.Proposer, d.Round)
	}
}

// noticeFilter drops notices while it is deaf.
type noticeFilter struct {
	p2p.Reactor
	isDeaf *atomic.Bool
}

func (f noticeFilter) Receive(e p2p.Envelope) {
	if e.ChannelID != NoticeChannel || !f.isDeaf.Load() {
		f.Reactor.Receive(e)
	}
}

func TestLostNoticesAreRepeated(t *testing.T) {
	w, isDeaf := newNetwork(t, 4), new(atomic.Bool)
	isDeaf.Store(true)
	live, first := w.rotation()[1:], position{height: 1}
	for _, v := range live {
		w.configs[v].ProposeTimeout = 300 * time.Millisecond
		w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return noticeFilter{r, isDeaf} }
	}
	w.start(live...)
	for _, v := range live {
		await(t, "its clock to run out", func() bool { return w.engines[v].done.covers(first) })
	}
	time.Sleep(noticeInterval)
	if w.engines[live[0]].signer.votedAt(first) {
		t.Error("it gave the round up alone")
	}
	isDeaf.Store(false)
	w.reach(1, live...)
}

// A vote counts only once it is in the log, so a validator's own ballots show what a crash would leave.
func TestVotesAreLoggedBeforeTheNextRound(t *testing.T) {
	const n, up, settled = 7, 5, 4
	w := newNetwork(t, n)
	order := w.rotation()
	var engines [n]atomic.Pointer[Engine]
	var unlogged atomic.Int32
	for i := range w.configs {
		w.configs[i].Absent = func(v int) bool {
			if e := engines[i].Load(); e != nil && e.schedule.position().height > settled && e.lacksLastPrevote() {
				unlogged.Add(1)
			}
			return slices.Contains(order[up:], v)
		}
	}
	w.start(order[:up]...)
	for _, v := range order[:up] {
		engines[v].Store(w.engines[v])
	}
	w.reach(3*n, order[:up]...)
	if unlogged.Load() > 0 {
		t.Error("a validator left a round before its prevote was in the log")
	}
}

func (e *Engine) lacksLastPrevote() bool {
	at, seen := e.schedule.position(), e.seen
	seen.mu.Lock()
	defer seen.mu.Unlock()
	return at.round > 0 && seen.height == at.height && seen.ballots.Prevotes(at.round-1).GetByAddress(e.addresses[e.self]) == nil
}

// Every vote is needed, opinions change at random, and so do the votes that a validator cannot hear.
func TestChainOutlivesSplitOpinionsAndPartitions(t *testing.T) {
	const n, up = 7, 5
	w := newNetwork(t, n)
	order := w.rotation()
	var deaf [n]atomic.Bool
	var suspects [n]atomic.Uint32 // a bit for each validator
	for i := range w.configs {
		w.configs[i].ProposeTimeout = 300 * time.Millisecond
		w.configs[i].Absent = func(v int) bool { return suspects[i].Load()>>v&1 == 1 }
		w.configs[i].Tap = func(r p2p.Reactor) p2p.Reactor {
			return voteFilter{r, func(position) bool { return deaf[i].Load() }}
		}
	}
	w.start(order[:up]...)
	for range *storms {
		for _, v := range order[:up] {
			deaf[v].Store(rand.N(3) == 0)
			suspects[v].Store(rand.Uint32N(2)<<order[up] | rand.Uint32N(2)<<order[up+1] | 1<<rand.N(2*n))
		}
		time.Sleep(rand.N(time.Second))
		for v := range deaf {
			deaf[v].Store(false)
			suspects[v].And(1<<order[up] | 1<<order[up+1])
		}
		w.reach(w.apps[order[0]].height()+2, order[:up]...)
	}
}

var storms = flag.Int("storms", 3, "TestChainOutlivesSplitOpinionsAndPartitions: partitions")

// Every vote is needed here, so those who leave a round must take the rest along.
func TestValidatorsThatJudgeDifferentlyStayTogether(t *testing.T) {
	const n = 7
	w := newNetwork(t, n)
	order := w.rotation()
	live, dead := order[:5], order[5:]
	for i, v := range live {
		w.configs[v].ProposeTimeout = 500 * time.Millisecond
		doubted := map[int]bool{live[0]: i%2 == 1, live[1]: i == 4}
		w.configs[v].Absent = func(u int) bool { return doubted[u] || i > 0 && slices.Contains(dead, u) }
	}
	w.start(live...)
	w.reach(2*n, live...)
}

// whisper gives one validator a liar's nil prevote.
func (w *network) whisper(liar, to int, at position) {
	e := w.engines[to]
	index, _ := e.validators.GetByAddress(e.addresses[liar])
	vote := &types.Vote{
		Type: cmtproto.PrevoteType, Height: at.height, Round: at.round, Timestamp: time.Now(),
		ValidatorAddress: e.addresses[liar], ValidatorIndex: index,
	}
	vote.Signature = ed25519.Sign(testKey(liar), types.VoteSignBytes(e.cfg.ChainID, vote.ToProto()))
	_, _ = e.state.AddVote(vote, "liar")
}

// Three pass the liars over. The liars draw a fourth after them, which so never
// votes in round 0, and fall silent. The fifth can gather no quorum in that round.
func TestLiarsCannotStrandAValidatorInARoundThatOthersLeft(t *testing.T) {
	const height = 6
	w := newNetwork(t, 7)
	order := w.rotation()
	stranded, drawn, hasty, liars := order[0], order[1], order[2:5], order[5:]
	for i := range w.configs {
		w.configs[i].ProposeTimeout = 3 * time.Second
		w.configs[i].Absent = func(v int) bool { return slices.Contains(hasty, i) && slices.Contains(liars, v) }
	}
	w.start(order[:5]...)
	w.reach(height-1, stranded, drawn)
	await(t, "one to be drawn on", func() bool {
		for _, liar := range liars {
			w.whisper(liar, drawn, position{height, 1})
		}
		return w.engines[drawn].schedule.position().after(position{height, 0})
	})
	w.reach(height, order[:5]...)
}

// Once it has signed a proposal, the signer will not sign that precommit again.
func TestAProposerLogsItsLastPrecommitFirst(t *testing.T) {
	w, proposals := newNetwork(t, 4), new(atomic.Int32)
	order := w.rotation()
	next, dead := order[0], order[3]
	for i := range w.configs {
		w.configs[i].ProposeTimeout = time.Hour
		w.configs[i].Absent = func(v int) bool { return v == dead }
	}
	w.apps[next].onPropose = func(round int32) {
		if round == 0 {
			return
		}
		// CometBFT counts a vote of its own only once it has logged it.
		if e := w.engines[next]; e.state.Votes.Precommits(round-1).GetByAddress(e.addresses[next]) == nil {
			t.Error("it proposes, and a crash would lose its precommit of the round before")
		}
		proposals.Add(1)
	}
	w.start(order[:3]...)
	await(t, "proposals after the dead one's turn", func() bool { return proposals.Load() >= 3 })
}

// The liar is absent to some and present to the rest, so neither side is a quorum.
func TestTheRestLeaveARoundThatOverAThirdHasLeft(t *testing.T) {
	const n = 7
	w := newNetwork(t, n)
	order := w.rotation()
	hasty, liar := order[:3], order[n-1]
	for i := range w.configs {
		w.configs[i].ProposeTimeout = time.Hour
		w.configs[i].Absent = func(v int) bool { return slices.Contains(hasty, i) && v == liar }
	}
	w.start(order[:n-1]...)
	w.reach(n, order[:n-1]...)
}

func TestProposerThatDeclinesIsNotWaitedFor(t *testing.T) {
	w := newNetwork(t, 4)
	for i := range w.configs {
		w.configs[i].ProposeTimeout = time.Hour
	}
	others, decliner := w.rotation()[:3], w.rotation()[3]
	w.start(decliner)
	w.engines[decliner].signer.declined.Store(&position{height: 4})
	w.start(others...)
	w.reach(4, w.all()...)
	if d, _ := w.apps[0].block(4); d.Proposer == decliner {
		t.Error("it proposed all the same")
	}
}

// fallingBehind is a validator that finds that it cannot witness once lags is set.
type fallingBehind struct {
	trusting
	lags *atomic.Bool
}

func (fallingBehind) Activity(int) rota.Activity { return rota.Unable }
func (f fallingBehind) Declines() bool           { return f.lags.Load() }

// No clock runs here, so only the proposer can end its round.
func TestProposerThatFallsBehindInItsTurnDeclinesAtOnce(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	for v := range w.configs {
		w.configs[v].ProposeTimeout, w.configs[v].Monitor = time.Hour, matching{}
	}
	laggard, lags := w.rotation()[3], new(atomic.Bool)
	w.configs[laggard].Monitor = fallingBehind{lags: lags}
	app := w.apps[laggard]
	app.pace, app.makesNoBlock, app.onPropose = time.Hour, true, func(int32) { lags.Store(true) }
	w.start(w.all()...)
	w.reach(4, w.all()...)
	if d, _ := w.apps[0].block(4); d.Proposer == laggard {
		t.Error("it proposed all the same")
	}
}

// No clock runs here, so only the rule on mute proposers can end the round.
func TestProposerThatDoesNotVoteIsNotWaitedFor(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	others, liar := w.rotation()[:3], w.rotation()[3]
	for _, v := range others {
		w.configs[v].ProposeTimeout, w.configs[v].Monitor = time.Hour, matching{}
	}
	w.configs[liar].Tap = func(r p2p.Reactor) p2p.Reactor {
		return lossyReactor{unhelpful{r, new(atomic.Bool)}, func(*cmtproto.Vote) bool { return true }}
	}
	stalled := make(chan struct{})
	defer close(stalled)
	w.apps[liar].onPropose = func(int32) { <-stalled }
	w.start(w.all()...)
	w.requireFirstRounds(3, others)
	w.reach(4, others...)
	if d, _ := w.apps[others[0]].block(4); d.Round != 1 {
		t.Errorf("its height was decided in round %d", d.Round)
	}
}

// echoWatcher notes the steps of which a neighbour has passed on a third validator's vote.
type echoWatcher struct {
	p2p.Reactor
	prevote, precommit *atomic.Bool
}

func (w echoWatcher) Receive(e p2p.Envelope) {
	if vote := voteIn(e); vote != nil && hex.EncodeToString(vote.ValidatorAddress) != string(e.Src.ID()) {
		w.prevote.CompareAndSwap(false, vote.Type == cmtproto.PrevoteType)
		w.precommit.CompareAndSwap(false, vote.Type == cmtproto.PrecommitType)
	}
	w.Reactor.Receive(e)
}

func TestVotesTakeASecondWayWhenAllAreNeeded(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	var prevote, precommit atomic.Bool
	live := w.rotation()[:3]
	for _, v := range live {
		w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor {
			return echoWatcher{unhelpful{r, new(atomic.Bool)}, &prevote, &precommit}
		}
	}
	w.start(live...)
	await(t, "both kinds of vote to be echoed", func() bool { return prevote.Load() && precommit.Load() })
}

// slowMatcher is a validator that has spent a minute on each proposer's cut.
type slowMatcher struct {
	trusting
	declines bool
}

func (m slowMatcher) Declines() bool { return m.declines }

func (slowMatcher) MatchTime(int, uint64) time.Duration { return time.Minute }

func TestAProposerMayBeLateByTheTimeOfAMatchInAnyRound(t *testing.T) {
	for _, round := range []int32{0, 2} {
		t.Run(fmt.Sprint("round ", round), func(t *testing.T) {
			w := newNetwork(t, 4)
			w.useRota(1)
			late := rota.First(w.configs[0].Rota.Network, 1).Proposer(round)
			for v := range w.configs {
				w.configs[v].Monitor, w.configs[v].ProposeTimeout = slowMatcher{declines: round > 0 && v != late}, time.Hour
			}
			w.apps[late].onPropose = func(int32) { time.Sleep(2 * time.Second) }
			w.start(w.all()...)
			w.reach(1, w.all()...)
			if d, _ := w.apps[late].block(1); d.Round != round {
				t.Errorf("the proposer of round %d lost its turn to that of round %d", round, d.Round)
			}
		})
	}
}

func TestValidatorThatIsCutOffDoesNotVoteRoundsAway(t *testing.T) {
	w := newNetwork(t, 4)
	var cut atomic.Bool
	for i := range w.configs {
		w.configs[i].ProposeTimeout = time.Hour
	}
	w.configs[0].Absent = func(int) bool { return cut.Load() }
	w.start(0, 1, 2)
	await(t, "validator 0 to wait for validator 3", func() bool {
		return w.engines[0].Voting() && w.engines[0].schedule.proposer(w.engines[0].schedule.position()) == 3
	})
	at := w.engines[0].schedule.position()
	cut.Store(true)
	await(t, "its prevote", func() bool { return w.engines[0].signer.votedAt(at) })
	if w.engines[0].schedule.position() != at {
		t.Error("it left the round")
	}
}
