package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// readsLiarsBatch reports whether validator 0 of 7 names a batch of lane 6 in its first cut. An earlier cut was slow to
// read for those lanes, and those validators advertise the batch.
func readsLiarsBatch(t *testing.T, pulled []unit.Validator, advertisers ...unit.Validator) bool {
	const size, liar = 7, 6
	g := told(t)
	origin := lanetest.Origin{Self: liar, Key: testkit.ValidatorKey(liar), Tip: block.Tip{Incarnation: 1}}
	g.store.Add(lane.Checked{Batch: origin.Next(0), Verdict: lane.Sound}, lane.Direct, g.now())
	g.noteWithheld(pulled, slowPull)
	g.hearOf(g.ownAdvert(), advertisers)
	credits := slices.Repeat(lane.Credits{lane.MaxBlockWork}, size)
	return g.Choose(make(block.Cut, size), credits, lane.MaxBlockWork)[liar] == origin.Tip
}

func TestALaneThatHasSpoiledACutIsReadOnlyAsFarAsOthersHaveIt(t *testing.T) {
	switch {
	case !readsLiarsBatch(t, nil):
		t.Error("a lane that has spoiled nothing waits for adverts")
	case readsLiarsBatch(t, []unit.Validator{6}, 5, 6):
		t.Error("it is read on the word of f")
	case !readsLiarsBatch(t, []unit.Validator{6}, 1, 2, 3):
		t.Error("it is not read, though enough witnesses have it")
	case !readsLiarsBatch(t, []unit.Validator{4, 5, 6}):
		t.Error("it is held back, though this validator lacked an honest lane too")
	}
}

// The two liars will not witness, so the cut needs three honest validators that have the batch. Only 0 and 1 do.
func TestLiarsThatAdvertiseEachOthersBatchesCannotSpoilACut(t *testing.T) {
	if readsLiarsBatch(t, []unit.Validator{6}, 1, 5, 6) {
		t.Error("the first cut names a batch that too few honest witnesses have")
	}
}

// A spoiler is validator 0 of 7, which has been given a batch of lane 6 that nobody else is known to have.
type spoiler struct {
	*Gossip
	origin lanetest.Origin
}

func newSpoiler(t *testing.T, stamp, age unit.Time) *spoiler {
	s := &spoiler{told(t), lanetest.Origin{Self: 6, Key: testkit.ValidatorKey(6), Tip: block.Tip{Incarnation: 1}}}
	s.store.Add(lane.Checked{Batch: s.origin.Next(stamp), Verdict: lane.Sound}, lane.Direct, s.now()-age)
	return s
}

// readsItAfterAWastedTurn reports whether the batch is in a cut of what has spread.
func (s *spoiler) readsItAfterAWastedTurn() bool {
	from := make(block.Cut, len(s.peers))
	credits := s.OnlySpread(from, slices.Repeat(lane.Credits{lane.MaxBlockWork}, len(s.peers)))
	return s.Choose(from, credits, lane.MaxBlockWork)[s.origin.Self] == s.origin.Tip
}

// hearFrom has the peers advertise what another validator holds.
func (s *spoiler) hearFrom(holder *spoiler, peers ...unit.Validator) {
	s.hearOf(holder.ownAdvert(), peers)
}

// hearOf has the peers send an advert three times, so that it counts.
func (g *Gossip) hearOf(claim advert, peers []unit.Validator) {
	for _, v := range slices.Repeat(peers, 3) {
		g.onAdvert(v, &claim)
	}
}

func TestAfterAWastedTurnACutReadsOnlyWhatHasSpread(t *testing.T) {
	const young = -3600 * unit.Second // however slow the machine
	s := newSpoiler(t, 0, young)
	s.hearFrom(s, 1, 5, 6)
	if s.readsItAfterAWastedTurn() {
		t.Error("a lane that has yet to spoil a cut is read, though two honest validators may be all that have it")
	}
	s.hearFrom(s, 2)
	if !s.readsItAfterAWastedTurn() {
		t.Error("a batch that three honest validators have is left out")
	}

	s = newSpoiler(t, 0, spreadTime)
	if !s.readsItAfterAWastedTurn() {
		t.Error("a batch is left out when witnesses are about to insist on it")
	}
	rival := lanetest.Origin{Self: 6, Key: testkit.ValidatorKey(6), Tip: block.Tip{Incarnation: 1}}
	s.store.Add(lane.Checked{Batch: rival.Next(1), Verdict: lane.Sound}, lane.Direct, s.now())
	if s.readsItAfterAWastedTurn() {
		t.Error("a lane that is known to have forked is read")
	}
}

// The liar signs one batch for the next proposer, and another in the same place for everyone else.
func TestALiarCannotSpoilACutByAForkThatNobodyHasSeen(t *testing.T) {
	const young = -3600 * unit.Second
	proposer, others := newSpoiler(t, 0, young), newSpoiler(t, 1, young)
	proposer.hearFrom(others, 1, 2, 3, 4, 5, 6)
	if proposer.readsItAfterAWastedTurn() {
		t.Error("the cut names a batch that no other validator has")
	}
}

// The liar restarts its lane, and gives the next proposer alone a last batch from before.
func TestALiarCannotSpoilACutByARestart(t *testing.T) {
	const young = -3600 * unit.Second
	for _, age := range []unit.Time{young, spreadTime} {
		proposer, others := newSpoiler(t, 0, age), &spoiler{Gossip: told(t)}
		restarted := lanetest.Origin{Self: 6, Key: testkit.ValidatorKey(6), Tip: block.Tip{Incarnation: 2}}
		start := lane.Checked{Batch: restarted.Next(1), Verdict: lane.Sound}
		proposer.store.Add(start, lane.Direct, proposer.now())
		others.store.Add(start, lane.Direct, others.now())
		proposer.hearFrom(others, 1, 2, 3, 4, 5, 6)
		if proposer.readsItAfterAWastedTurn() {
			t.Errorf("the cut names a batch that no other validator has, when it is %v old", age.Duration())
		}
	}
}

// As above, but a cut has read the old incarnation's first batch, so the two starts no longer make an open fork.
func TestALiarCannotSpoilACutByARestartAmidAnIncarnation(t *testing.T) {
	proposer, others := newSpoiler(t, 0, spreadTime), newSpoiler(t, 0, spreadTime)
	from := make(block.Cut, len(proposer.peers))
	from[6] = proposer.origin.Tip
	proposer.store.Add(lane.Checked{Batch: proposer.origin.Next(0), Verdict: lane.Sound}, lane.Direct, proposer.now()-spreadTime)
	restarted := lanetest.Origin{Self: 6, Key: testkit.ValidatorKey(6), Tip: block.Tip{Incarnation: 2}}
	start := lane.Checked{Batch: restarted.Next(1), Verdict: lane.Sound}
	proposer.store.Add(start, lane.Direct, proposer.now())
	others.store.Add(start, lane.Direct, others.now())
	proposer.hearFrom(others, 1, 2, 3, 4, 5, 6)
	credits := proposer.OnlySpread(from, slices.Repeat(lane.Credits{lane.MaxBlockWork}, len(from)))
	if proposer.Choose(from, credits, lane.MaxBlockWork)[6] != from[6] {
		t.Error("the cut reads a batch that no other validator has")
	}
}

// A validator that has restarted is honest as a rule, so its lane must not wait for liars to give up.
func TestARestartedLaneIsReadOnceItHasSpread(t *testing.T) {
	s := newSpoiler(t, 0, 0)
	restarted := lanetest.Origin{Self: 6, Key: testkit.ValidatorKey(6), Tip: block.Tip{Incarnation: 2}}
	s.store.Add(lane.Checked{Batch: restarted.Next(1), Verdict: lane.Sound}, lane.Direct, s.now()-spreadTime)
	s.hearFrom(s, 1, 2, 3)
	if !s.readsItAfterAWastedTurn() {
		t.Error("its last batch from before is left out")
	}
	// The next cut is taken before that one has committed, and witnesses insist on the lane again.
	from := make(block.Cut, len(s.peers))
	from[6] = s.origin.Tip
	credits := s.OnlySpread(from, slices.Repeat(lane.Credits{lane.MaxBlockWork}, len(s.peers)))
	if s.Choose(from, credits, lane.MaxBlockWork)[6] != restarted.Tip {
		t.Error("its first batch since is left out of the next cut")
	}
}

// Liars can give the proposer more than it can pass on in spreadTime.
func TestLargeBatchesAreNotReadJustForBeingOld(t *testing.T) {
	s := &spoiler{Gossip: told(t)}
	full := slices.Repeat([]*envelope.Envelope{lanetest.Orders(1, envelope.MaxActions)}, 12)
	give := func(v unit.Validator) {
		s.origin = lanetest.Origin{Self: v, Key: testkit.ValidatorKey(int(v)), Tip: block.Tip{Incarnation: 1}}
		for range 2 {
			s.store.Add(lane.Checked{Batch: s.origin.Next(0, full...), Verdict: lane.Sound}, lane.Direct, s.now()-spreadTime)
		}
	}
	give(6)
	s.hearFrom(s, 1, 5)
	if s.readsItAfterAWastedTurn() {
		t.Error("they are read as soon as most validators say that they have them, though half of those may lie")
	}
	s.hearFrom(s, slices.Repeat([]unit.Validator{1, 5}, keptTips)...)
	if !s.readsItAfterAWastedTurn() {
		t.Error("they are left out, though most validators have long had them")
	}

	s = &spoiler{Gossip: told(t)}
	give(6)
	give(5)
	if s.readsItAfterAWastedTurn() {
		t.Error("they are read, though no other validator has them")
	}
	give(4)
	if !s.readsItAfterAWastedTurn() {
		t.Error("they are left out, though an honest lane is as rare, and so it is the peers that lag")
	}
}

// A proposer may begin its block on a parent that adds a seat, before that has committed and gossip has heard of the seat.
func TestACutMayHaveALaneThatGossipDoesNotKnowYet(t *testing.T) {
	const size, late = 7, 6
	g, _ := recorded(size)
	g.noteWithheld([]unit.Validator{late}, slowPull)
	from, credits := make(block.Cut, size+1), slices.Repeat(lane.Credits{lane.MaxBlockWork}, size+1)
	credits = g.OnlySpread(from, g.OnlyHeld(from, credits, nil, time.Second))
	for _, cut := range []block.Cut{g.Choose(from, credits, lane.MaxBlockWork), g.Fallback(from, credits, lane.MaxBlockWork)} {
		if !slices.Equal(cut, from) {
			t.Errorf("with nothing to read, the cut is %v", cut)
		}
	}
}

// holderOfRestarts is a validator that holds two incarnations of each of those lanes. The first has one batch of those envelopes.
func holderOfRestarts(t *testing.T, lanes []unit.Validator, envelopes ...*envelope.Envelope) *spoiler {
	s := &spoiler{Gossip: told(t)}
	for _, v := range lanes {
		origin := lanetest.Origin{Self: v, Key: testkit.ValidatorKey(int(v)), Tip: block.Tip{Incarnation: 1}}
		s.store.Add(lane.Checked{Batch: origin.Next(0, envelopes...), Verdict: lane.Sound}, lane.Direct, s.now())
		origin.Tip = block.Tip{Incarnation: 2}
		s.store.Add(lane.Checked{Batch: origin.Next(1), Verdict: lane.Sound}, lane.Direct, s.now())
	}
	return s
}

// lanesInACarefulCut counts the lanes that a cut of what has spread reads.
func (s *spoiler) lanesInACarefulCut() int {
	from := make(block.Cut, len(s.peers))
	credits := s.OnlySpread(from, slices.Repeat(lane.Credits{lane.MaxBlockWork}, len(s.peers)))
	isUnread := func(tip block.Tip) bool { return tip == block.Tip{} }
	return len(slices.DeleteFunc(s.Choose(from, credits, lane.MaxBlockWork), isUnread))
}

func TestACarefulCutReadsAllRestartedLanesThatTheSameWitnessesHold(t *testing.T) {
	full := slices.Repeat([]*envelope.Envelope{lanetest.Orders(1, envelope.MaxActions)}, 12)
	for name, c := range map[string]struct {
		lanes     []unit.Validator
		envelopes []*envelope.Envelope
		want      int
	}{
		"two small ones":                     {[]unit.Validator{5, 6}, nil, 2},
		"small ones of all peers":            {[]unit.Validator{1, 2, 3, 4, 5, 6}, nil, 6},
		"large ones that may all be liars'":  {[]unit.Validator{5, 6}, full, 1},
		"more large ones than liars can own": {[]unit.Validator{4, 5, 6}, full, 3},
	} {
		s := holderOfRestarts(t, c.lanes, c.envelopes...)
		s.hearFrom(s, 1, 2, 3, 4) // The other f are silent.
		if got := s.lanesInACarefulCut(); got != c.want {
			t.Errorf("of %s, the cut reads %d and not %d", name, got, c.want)
		}
	}
}

// Each lane is widely held by itself, but the proposer may be the only honest validator that could read both.
func TestACarefulCutReadsOneOfTwoRestartedLanesThatDifferentWitnessesHold(t *testing.T) {
	proposer := holderOfRestarts(t, []unit.Validator{5, 6})
	proposer.hearFrom(proposer, 5, 6)
	proposer.hearFrom(holderOfRestarts(t, []unit.Validator{5}), 1, 2)
	proposer.hearFrom(holderOfRestarts(t, []unit.Validator{6}), 3, 4)
	if got := proposer.lanesInACarefulCut(); got != 1 {
		t.Errorf("the cut reads %d lanes", got)
	}
}

func TestACarefulCutDoesNotCountOnSeveralOriginsToHoldWhatTheySealedBeforeRestarting(t *testing.T) {
	proposer := holderOfRestarts(t, []unit.Validator{1, 2})
	proposer.hearFrom(proposer, 5, 6)
	proposer.hearFrom(holderOfRestarts(t, []unit.Validator{2}), 1)
	proposer.hearFrom(holderOfRestarts(t, []unit.Validator{1}), 2)
	if got := proposer.lanesInACarefulCut(); got != 1 {
		t.Errorf("the cut reads %d lanes", got)
	}
}
