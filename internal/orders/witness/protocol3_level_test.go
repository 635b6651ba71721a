package witness

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// after is the ledger after a block of that time, in which all report that capacity.
func after(parent *ledger.State, height unit.Height, time unit.Time, capacity unit.Work) *ledger.State {
	g := parent.Genesis()
	reports := testkit.Reports(g, time, g.Markets[0].StartPrice())
	for i := range reports {
		reports[i].Load.Capacity = capacity
		reports[i].Signature = signature.Sign(testkit.ValidatorKey(i), reports[i].Message(g.ChainID))
	}
	d := parent.Begin(height, time, parent.Cut())
	d.Open(reports, nil)
	return d.Seal().State
}

// roomRecorder is gossip that notes how much a fallback may read.
type roomRecorder struct {
	Lanes
	room lane.Work
}

func (r *roomRecorder) Fallback(from block.Cut, _ lane.Credits, room lane.Work) block.Cut {
	r.room = room
	return from
}

func (*roomRecorder) StartAfter(from block.Cut) block.Cut { return from }

func (*roomRecorder) OnlyHeld(_ block.Cut, credits lane.Credits, _ []bool, _ time.Duration) lane.Credits {
	return credits
}

// TestTheFallbackIsLevelInWhateverOrderABacklogCame, in package lane, shows why that is the room which it needs.
func TestTheFirstFallbackHasRoomForEveryQuotaThoughTheBudgetIsSmall(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Upgrade.Founding = genesis.Protocol3
	starved := after(ledger.New(g), 1, unit.TimeOf(g.Time)+unit.Second, 20_000)
	lanes := new(roomRecorder)
	s := New(Config{Genesis: g, Lanes: lanes, Control: deafMesh{}, Outlook: func(unit.Height) Outlook { return Outlook{FailedRounds: 2} }})
	s.cutAfter(voter.Head{Height: 1, State: starved})
	if lanes.room < lane.MaxBlockWork {
		t.Errorf("it may read %d, and the quotas come to %d", lanes.room, lane.MaxBlockWork)
	}
}

func TestARestartAmongSlowBlocksOutlastsTheReportsFromBefore(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Upgrade.Founding = genesis.Protocol3
	g.Rules.HaltGap = genesis.DefaultRules().HaltGap
	first := after(ledger.New(g), 1, unit.TimeOf(g.Time)+unit.Second, 0)
	slow := after(first, 2, first.Time()+6*unit.Second, 0)
	var r restart
	started := slow.Time() + 5*unit.Second
	r.begin(started)
	if !r.forbids(slow, started+unit.Second) {
		t.Error("it witnesses a cut that reports from before its start could make ordinary")
	}
	if r.forbids(slow, started+3*unit.Second) {
		t.Error("it still abstains when those reports are too old")
	}
}

func TestNoRunOfEmptyBlocksWaivesTheLevelCheck(t *testing.T) {
	t.Parallel()
	n := newLevelNetwork(t)
	n.send(2, "ana", envelope.Action{Kind: envelope.CancelAll}, 1)
	for proposer := range 8 {
		n.decide(proposer%4, nil)
	}
	n.awaitBooks(1)
	time.Sleep((lane.LevelTolerance + 100*unit.Millisecond).Duration())
	n.send(0, "ben", order(unit.Buy), 1)
	witness := n.validators[1]
	head := witness.Head.Load()
	q := Request{slot: slotAfter(head), Time: unit.TimeOf(time.Now()), Cut: witness.cutAfter(head)}
	q.Cut[2] = block.Tip{}
	if err := n.ask(q, time.Minute); !isRefusal(err) {
		t.Fatalf("got %v, want a refusal", err)
	}
}

// reminders is gossip that tells of each proposer that it reminds.
type reminders struct {
	Lanes
	sentTo chan unit.Validator
}

func (r reminders) Remind(proposer unit.Validator, _, _ block.Cut, _ lane.Credits) {
	r.sentTo <- proposer
}

func (reminders) Judge(_, _ block.Cut, _ lane.Credits) error { return lane.ErrNotLevel }

func TestTheNextRoundsProposerIsSentWhatARefusedCutLeftOut(t *testing.T) {
	n := newLevelNetwork(t)
	witness, sentTo := n.validators[1], make(chan unit.Validator, 1)
	witness.Lanes = reminders{witness.Lanes, sentTo}
	n.propose(0)
	witness.outlook.Store(Outlook{Proposers: []int{2, 0, 3, 1}})
	if next := <-sentTo; next != 3 {
		t.Errorf("validator %d is reminded", next)
	}
}

// An overtaken validator holds an assured cancel that every cut passes.
type overtaken struct {
	savingOnly
	asked func()
}

func (l overtaken) PassesAssured(_, _ block.Cut, _ lane.Credits) bool {
	l.asked()
	return true
}

func TestAHolderDoesNotVoteForABlockThatPassesAnAssuredCancel(t *testing.T) {
	n := newLevelNetwork(t)
	holder := n.validators[3]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var saves atomic.Int32
	holder.Lanes = overtaken{savingOnly{holder.Lanes, &saves}, cancel}
	if holder.AwaitSaved(ctx, n.propose(0)) || saves.Load() > 0 {
		t.Error("it gives its word for the block")
	}
}

// An objecting validator finds every cut level, but carries a cancel from before a restart that they all leave out.
type objecting struct{ Lanes }

func (objecting) PassesAssured(_, _ block.Cut, _ lane.Credits) bool { return true }

func TestAHolderDoesNotWitnessALevelCutThatPassesAnAssuredCancel(t *testing.T) {
	n := newLevelNetwork(t)
	n.validators[1].Lanes = objecting{n.validators[1].Lanes}
	q := Request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, len(n.validators))}
	if err := n.ask(q, time.Minute); !errors.Is(err, errPassesAssured) {
		t.Errorf("its answer is %v", err)
	}
}

// A skipping validator passes over all that the lanes have carried so far.
type skipping struct{ Lanes }

func (skipping) StartAfter(from block.Cut) block.Cut {
	return slices.Repeat(block.Cut{{Incarnation: math.MaxUint64}}, len(from))
}

func TestACutLeavesASkippedLaneWhereItWasIfItReadsNoneOfIt(t *testing.T) {
	proposer := newLevelNetwork(t).validators[0]
	proposer.Lanes = skipping{proposer.Lanes}
	head := proposer.Head.Load()
	if cut := proposer.cutAfter(head); !slices.Equal(cut, head.State.NextCut()) {
		t.Errorf("the cut is %v", cut)
	}
}

func TestALongRunOfEmptyBlocksBringsACutThatReadsNothing(t *testing.T) {
	n := newLevelNetwork(t)
	n.send(2, "ana", envelope.Action{Kind: envelope.CancelAll}, 0)
	v := n.validators[0]
	for empty := range emptyBlocksPerRenewal + 1 {
		head := v.Head.Load()
		readsNothing := slices.Equal(v.cutAfter(head), head.State.Cut())
		if readsNothing != (empty == emptyBlocksPerRenewal-1) {
			t.Errorf("after %d empty blocks, that the first cut reads nothing is %v", empty, readsNothing)
		}
		n.decide(0, nil)
	}
}

func newLevelNetwork(t *testing.T, changes ...func(*genesis.Rules)) *network {
	return newNetworkOf(t, genesis.Protocol3, changes...)
}

func TestLiarsEmptyBlocksDoNotMakeAnHonestCutReadNothing(t *testing.T) {
	v := newLevelNetwork(t).validators[0]
	v.Lanes = allHasSpread{v.Lanes}
	head := v.Head.Load()
	head.Idle = emptyBlocksPerRenewal - 1
	if v.cutAfter(head)[1] != head.State.Cut()[1] {
		t.Error("a stall that liars cannot explain does not renew the credit")
	}
	v.wasteATurn()
	if v.cutAfter(head)[1] == head.State.Cut()[1] {
		t.Error("in a row, the cut reads nothing")
	}
}
