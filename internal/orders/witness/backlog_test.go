package witness

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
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
