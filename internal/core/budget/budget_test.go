package budget

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	validators = 60
	faulty     = 19
	interval   = 500 * unit.Millisecond
)

var network = testkit.Genesis(validators, 1)

// loadsOf has every validator report what load returns for it.
func loadsOf(load func(validator int) *block.Load) []*block.Load {
	loads := make([]*block.Load, validators)
	for i := range loads {
		loads[i] = load(i)
	}
	return loads
}

// steady is the budget after many blocks with the same reports and usage.
func steady(loads []*block.Load, usage []block.Usage) Budget {
	b := New(validators)
	for range 100 {
		b = b.Next(network.Validators, loads, usage, interval)
	}
	return b
}

func TestEnoughHonestBooksKeepPaceWhateverLiarsClaim(t *testing.T) {
	honest := func(validator int) unit.Work { return unit.Work(200_000 + 5_000*validator) }
	for name, claim := range map[string]*block.Load{
		"boast": {Capacity: unit.MaxWork}, "claim to be slow": {Capacity: 1}, "say nothing": nil,
	} {
		total := steady(loadsOf(func(v int) *block.Load {
			if v < faulty {
				return claim
			}
			return &block.Load{Capacity: honest(v)}
		}), nil).Total
		keepingPace := 0
		for v := faulty; v < validators; v++ {
			if honest(v)*utilisationPercent/100 >= total {
				keepingPace++
			}
		}
		if keepingPace <= faulty || total < honest(faulty)*utilisationPercent/100 {
			t.Errorf("when liars %s, the total is %d and %d honest books keep pace", name, total, keepingPace)
		}
	}
}

func TestTheTotalStandsUntilAQuorumReports(t *testing.T) {
	loads := loadsOf(func(v int) *block.Load {
		if v < 2*faulty {
			return &block.Load{Capacity: 1}
		}
		return nil
	})
	if got, want := steady(loads, nil).Total, New(validators).Total; got != want {
		t.Errorf("the total went from %d to %d", want, got)
	}
}

func TestEveryLaneGetsItsDemandWhenThereIsRoom(t *testing.T) {
	loads := loadsOf(func(v int) *block.Load { return &block.Load{Capacity: 400_000, Demand: unit.Work(50_000 / (v + 1))} })
	for v, lane := range steady(loads, nil).Lanes {
		if lane.Rate <= loads[v].Demand {
			t.Errorf("lane %d wants %d and gets %d", v, loads[v].Demand, lane.Rate)
		}
	}
}

// Lane 59 is the busiest, and its cancels really end orders. The liars only say that theirs do.
func TestLiarsEarnNoPriorityByClaimingCancels(t *testing.T) {
	const busy, cancels = validators - 1, 40_000
	usage := make([]block.Usage, validators)
	usage[busy] = block.Usage{Work: cancels / 2, Cancelled: cancels / 2 / 4}
	b := steady(loadsOf(func(v int) *block.Load {
		switch {
		case v < faulty:
			return &block.Load{Capacity: 400_000, Demand: unit.MaxWork, CancelDemand: unit.MaxWork}
		case v == busy:
			return &block.Load{Capacity: 400_000, Demand: 3 * cancels, CancelDemand: cancels}
		}
		return &block.Load{Capacity: 400_000, Demand: 3_000}
	}), usage)
	if b.Lanes[busy].Rate < cancels || b.Lanes[faulty].Rate < 3_000 {
		t.Errorf("the busy lane gets %d and a quiet one %d", b.Lanes[busy].Rate, b.Lanes[faulty].Rate)
	}
	if liar := b.Lanes[0].Rate; liar > b.Lanes[busy].Rate-cancels+b.Total/(8*validators)+1 {
		t.Errorf("a liar gets %d, and the busy lane only %d beyond its cancels", liar, b.Lanes[busy].Rate-cancels)
	}
}

func TestALaneCannotCarryMoreThanItsRateForLong(t *testing.T) {
	loads := loadsOf(func(int) *block.Load { return &block.Load{Capacity: 400_000, Demand: unit.MaxWork} })
	b := steady(loads, nil)
	const blocks = 200
	var carried unit.Work
	for range blocks {
		usage := make([]block.Usage, validators)
		usage[0].Work = b.Lanes[0].Credit
		carried += usage[0].Work
		b = b.Next(network.Validators, loads, usage, interval)
	}
	if most := b.Lanes[0].Rate.During(blocks*interval) + creditLimit(New(validators).Lanes[0].Rate); carried > most {
		t.Errorf("it carried %d, where its rate and savings come to %d", carried, most)
	}
}

func TestNoReportsBreakTheBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	amount := func() unit.Work { return unit.MaxWork >> random.IntN(32) }
	b := New(validators)
	for range 2_000 {
		usage := make([]block.Usage, validators)
		for i := range usage {
			usage[i] = block.Usage{Work: amount(), Cancelled: random.Uint32() >> random.IntN(33)}
		}
		loads := loadsOf(func(int) *block.Load {
			return &block.Load{Capacity: amount(), Demand: amount(), CancelDemand: amount()}
		})
		b = b.Next(network.Validators, loads, usage, unit.Time(random.Int64()>>random.IntN(63)))
		var rates unit.Work
		for _, lane := range b.Lanes {
			rates += lane.Rate
			if lane.Rate < minLaneRate || lane.Credit < 0 {
				t.Fatalf("a lane has %+v", lane)
			}
		}
		if rates > b.Total || rates < b.Total-2*validators {
			t.Fatalf("the rates add up to %d of %d", rates, b.Total)
		}
		r := wire.NewReader(b.Append(nil))
		if again := Read(r, validators); r.Close() != nil || !reflect.DeepEqual(again, b) {
			t.Fatalf("%+v was read back as %+v", b, again)
		}
	}
}

// A modeChain makes blocks half a second apart, in which validators report at once.
type modeChain struct {
	Mode
	now     unit.Time
	reports []*block.Report
	blocks  unit.Height

	byReports     bool      // as before there were pauses
	heedsBacklogs bool      // as from protocol 5
	unsettled     int       // how many validators say so
	reportAge     unit.Time // of all reports, at their cut
}

func newModeChain() *modeChain {
	return &modeChain{now: unit.TimeOf(network.Time) + unit.Second, reports: make([]*block.Report, validators)}
}

// block has the first so many validators report, of whom the first so many are backed up.
func (c *modeChain) block(after unit.Time, reporting, backedUp int) bool {
	g := *network
	g.Rules.HaltGap = 5 * unit.Second
	last := c.now
	c.now += after
	var carried []block.Report
	for v := range reporting {
		load := block.Load{BackedUp: v < backedUp, Unsettled: v < c.unsettled}
		c.reports[v] = &block.Report{Validator: unit.Validator(v), Time: c.now - c.reportAge, Load: load}
		carried = append(carried, *c.reports[v])
	}
	c.blocks++
	step := Step{Terms: &g, Height: c.blocks, Last: last, Now: c.now, Reports: c.reports, Carried: carried, HeedsBacklogs: c.heedsBacklogs}
	if c.byReports {
		c.Mode = c.NextByReports(step)
	} else {
		c.Mode = c.Next(step)
	}
	return c.CancelOnly
}

func TestLiarsAloneCannotMakeBlocksCancelOnly(t *testing.T) {
	c := newModeChain()
	if c.block(interval, validators, faulty) {
		t.Error("f reports were enough")
	}
	if !c.block(interval, validators, faulty+1) {
		t.Error("f+1 reports were not enough")
	}
	if c.block(interval, validators, 0) {
		t.Error("the mode outlasted the reports")
	}
}

func TestNobodyCanHoldBlocksCancelOnly(t *testing.T) {
	c := newModeChain()
	const blocks = 7_200 // an hour
	var cancelOnly, run, longest int
	for range blocks {
		if c.block(interval, validators, validators) {
			cancelOnly++
			run++
		} else {
			run = 0
		}
		longest = max(longest, run)
	}
	if spell := unit.Time(longest) * interval; spell < maxSpell || spell > 23*unit.Second || cancelOnly > blocks*11/100 {
		t.Errorf("%d of %d blocks were cancel-only, for up to %v", cancelOnly, blocks, spell.Duration())
	}
}
