package witness

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// oneFloor is gossip with a stopwatch that the test sets, and a floor in lane 0 that rose at instant 0.
type oneFloor struct {
	Lanes
	now   floor.Instant
	tip   block.Tip
	named map[unit.Hash]floor.Instant
}

func (l *oneFloor) Now() floor.Instant { return l.now }

func (l *oneFloor) FloorsAt(then floor.Instant) block.Cut {
	if then < 0 {
		return nil
	}
	return block.Cut{l.tip}
}

func (l *oneFloor) Named(name unit.Hash) (floor.Instant, bool) {
	at, ok := l.named[name]
	return at, ok
}

// inRound is consensus in one round of height 1.
type inRound struct {
	Turns
	round int32
}

func (r inRound) Round() (uint64, int32) { return 1, r.round }

func TestWhichBlocksMeetAVotersFloors(t *testing.T) {
	const proposer, soon, late = 2, floor.Grace - 1, floor.Grace + 1
	type hear func(d *desk, l *oneFloor, q Request)
	announced := func(at floor.Instant, round int32, change func(*Request)) hear {
		return func(d *desk, l *oneFloor, q Request) {
			l.now = at
			d.serving.Store(&serving{turns: inRound{round: round}})
			change(&q)
			d.hear(&q)
		}
	}
	same := func(*Request) {}
	namedSoon := func(_ *desk, l *oneFloor, q Request) { l.named[nameOf(&q, proposer, 0)] = soon }
	andTheNext := func(d *desk, l *oneFloor, q Request) { // Bug 4320.
		announced(soon, 0, same)(d, l, q)
		announced(late, 0, func(q *Request) { q.Height++ })(d, l, q)
	}
	reaches, short, nextRun := block.Tip{Number: 5}, block.Tip{Number: 4}, block.Tip{Incarnation: 1, Number: 9}
	for name, c := range map[string]struct {
		tip          block.Tip
		isCancelOnly bool
		age          time.Duration // by the cut's date
		round        int32
		hear         hear
		isFair       bool
	}{
		"it reaches the floor":               {tip: reaches, isFair: true},
		"it is short, and came unannounced":  {tip: short, age: time.Hour},
		"it was announced within the grace":  {tip: short, age: time.Hour, hear: announced(soon, 0, same), isFair: true},
		"it was announced after the grace":   {tip: short, age: time.Hour, hear: announced(late, 0, same)},
		"the next cut was announced too":     {tip: short, age: time.Hour, hear: andTheNext, isFair: true},
		"the others' claims named it":        {tip: short, age: time.Hour, hear: namedSoon, isFair: true},
		"it was announced a round before":    {tip: short, age: time.Hour, round: 3, hear: announced(soon, 2, same), isFair: true},
		"it was kept for two rounds":         {tip: short, age: time.Hour, round: 3, hear: announced(soon, 1, same)},
		"it was announced with another date": {tip: short, age: time.Hour, hear: announced(soon, 0, func(q *Request) { q.Time-- })},
		"or with another parent":             {tip: short, age: time.Hour, hear: announced(soon, 0, func(q *Request) { q.Parent[0]++ })},
		"it was announced before its date":   {tip: short, age: -time.Hour, hear: announced(soon, 0, same)},
		"it is cancel-only":                  {tip: short, isCancelOnly: true, isFair: true},
		"it leaves the run":                  {tip: nextRun},
		"it is cancel-only, and leaves it":   {tip: nextRun, isCancelOnly: true},
	} {
		g := testkit.Genesis(4, 1)
		state, lanes := ledger.New(g), &oneFloor{tip: reaches, named: map[unit.Hash]floor.Instant{}}
		s := New(Config{Genesis: g, Lanes: lanes, Control: deafMesh{}, Head: watch.New(voter.Head{State: state})})
		q := Request{slot: slot{1, state.Root()}, Time: unit.TimeOf(time.Now().Add(-c.age)), Cut: block.Cut{c.tip, {}, {}, {}}}
		if c.hear != nil {
			c.hear(s.desks[proposer], lanes, q)
		}
		lanes.now = 10 * floor.Grace
		header := block.Header{Height: 1, Parent: q.Parent, Time: q.Time, CancelOnly: c.isCancelOnly}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if isFair := s.AwaitFair(ended, 1, c.round, proposer, block.Txs(&header, (&block.Body{Cut: q.Cut}).Append(nil), nil)); isFair != c.isFair {
			t.Errorf("if %s, that the block is fair is %v", name, isFair)
		}
	}
}

// flooredNetwork has a cancel in lane 2 that every voter insists on.
func flooredNetwork(t *testing.T) (n *network, floored block.Tip) {
	n = newNetwork(t)
	n.commit(0) // Its block enters the lanes' runs.
	n.awaitBooks(0, 1, 2, 3)
	n.send(2, "ana", envelope.Action{Kind: envelope.CancelAll}, 0)
	floored = n.validators[0].cutAfter(n.validators[0].Head.Load())[2]
	for _, v := range n.validators {
		meshtest.Eventually(t, "the floor is due", func() bool { return v.gossip.FloorsAt(v.gossip.Now() - floor.Grace)[2] == floored })
	}
	return n, floored
}

// A stubborn proposer's gossip reads nothing, whatever it owes.
type stubborn struct{ Lanes }

func (stubborn) BaseOf(from block.Cut, _ lane.Credits, _ lane.Owed) lane.Base {
	return lane.Base{Cut: from, Work: make([]lane.Work, len(from))}
}

func (stubborn) Choose(from block.Cut, _ lane.Credits, _ lane.Work) block.Cut { return from }

func TestAProposerOffersNoBlockBelowItsOwnFloors(t *testing.T) {
	t.Parallel()
	n, _ := flooredNetwork(t)
	n.validators[0].Lanes = stubborn{n.validators[0].Lanes}
	if _, err := n.validators[0].Propose(t.Context()); err == nil || !strings.Contains(err.Error(), "of lane 2") {
		t.Errorf("it says %v", err)
	}
}

// spoilt is gossip whose own choice is a later run in lane 2, and a batch that nobody else has in lane 3.
type spoilt struct{ Lanes }

func (spoilt) Choose(from block.Cut, _ lane.Credits, _ lane.Work) block.Cut {
	return append(slices.Clone(from[:2]), block.Tip{Incarnation: from[2].Incarnation + 1, Number: 1}, block.Tip{Incarnation: 1, Number: 1})
}

func TestEveryKindOfCutReachesTheFloors(t *testing.T) {
	t.Parallel()
	n, floored := flooredNetwork(t)
	v := n.validators[0]
	honest := v.Lanes
	for name, c := range map[string]struct {
		lanes       Lanes
		outlook     Outlook
		emptyBlocks int
		isBaseAlone bool
	}{
		"a careful one":                 {lanes: honest, outlook: Outlook{MustBeCareful: true}},
		"one at a laggard's pace":       {lanes: laggardsView{honest}},
		"one after many empty blocks":   {lanes: honest, emptyBlocks: 5},
		"one that could enter a run":    {lanes: spoilt{honest}},
		"one that follows two failures": {lanes: spoilt{honest}, outlook: Outlook{FailedRounds: 2}, isBaseAlone: true},
	} {
		v.Lanes = c.lanes
		v.outlook.Store(c.outlook)
		head := v.Head.Load()
		head.Idle = c.emptyBlocks
		if cut := v.cutAfter(head); cut[2] != floored || c.isBaseAlone && cut[3] != head.State.Cut()[3] {
			t.Errorf("%s is %v, and the floor is %v", name, cut, floored)
		}
	}
}

// floorless is gossip whose floors wait for laggards, as they do while caught liars' claims do not count.
type floorless struct{ Lanes }

func (floorless) FloorsAt(floor.Instant) block.Cut { return nil }

// The cancel has no receipt, and the block that ended the halt went at the laggards' pace too.
func TestACutAtTheLaggardsPaceReadsWhatCameDuringAHalt(t *testing.T) {
	t.Parallel()
	const haltGap = 50 * unit.Millisecond
	n := newNetwork(t, func(r *genesis.Rules) { r.HaltGap = haltGap })
	n.commit(0)
	n.awaitBooks(0, 1, 2, 3)
	n.send(2, "ana", envelope.Action{Kind: envelope.CancelAll}, 0)
	v := n.validators[0]
	sent := v.cutAfter(v.Head.Load())[2]
	time.Sleep(2 * haltGap.Duration())
	honest := v.Lanes
	v.Lanes = stubborn{honest}
	if resumed := n.commit(0); !resumed.Header.CancelOnly || resumed.Body.Cut[2] == sent {
		t.Fatal("the test could not be set up")
	}
	v.Lanes = floorless{laggardsView{honest}}
	meshtest.Eventually(t, "the next cut reads the cancel", func() bool { return v.cutAfter(v.Head.Load())[2] == sent })
}
