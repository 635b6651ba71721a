package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// overload offers eight cores' whole budget to a book that matches so much a second, with cores to spare.
// It returns the longest match and the longest wait for a block, once the window has had 5 s to learn.
func (f *flow) overload(matchSpeed unit.Work, each func(backlog unit.Work)) (longestMatch, longestWait unit.Time) {
	f.budget.Total = bounded(Capacity(0, 8, promptly), validators)
	f.steady(100, promptly, peak)
	var backlog unit.Work
	for began, gap := f.now, promptly; f.now < began+30*unit.Second; {
		backlog = max(backlog, min(backlog+f.budget.Total.During(gap), f.size()))
		read := min(backlog, max(f.CutWork(f.budget, false), LeastCutWork(f.budget, backlog)))
		match := unit.Time(read) * unit.Second / unit.Time(matchSpeed)
		if gap = promptly + match; f.now > began+5*unit.Second {
			longestMatch, longestWait = max(longestMatch, match), max(longestWait, gap*unit.Time(backlog)/unit.Time(read))
			each(backlog)
		}
		backlog -= read
		f.now += gap
		f.Committed(f.now, read, 0, false)
		f.NoteMatch(read, match)
	}
	return longestMatch, longestWait
}

func TestASlowMatchKeepsCutsAndTheBacklogSmallThoughCoresAreIdle(t *testing.T) {
	match, wait := newFlow().overload(400_000, func(unit.Work) {})
	if match > 800*unit.Millisecond || wait > 2500*unit.Millisecond {
		t.Errorf("a match took %v, and work waited %v", match.Duration(), wait.Duration())
	}
}

func TestOnlyAFastMatchIsGivenMoreThanHalfABlock(t *testing.T) {
	f := newFlow()
	f.budget.Total = bounded(2_400_000, validators)
	for range 20 {
		f.commit(promptly, 1_400_000, 65_000)
		f.NoteMatch(unit.Work(1_400_000).During(promptly), promptly*60/100)
	}
	if got := f.CutWork(f.budget, false); got <= lane.MaxBlockWork || got > lane.HardBlockWork {
		t.Errorf("at a million messages a second, a cut may read %d", got)
	}
	for range 20 {
		f.commit(promptly, 1_000, 0)
		f.NoteMatch(unit.Work(1_000).During(promptly), promptly/100)
	}
	if got := f.CutWork(f.budget, false); got > lane.MaxBlockWork {
		t.Errorf("after a lull, a cut may read %d", got)
	}
}

func TestAHiccupInAnOverloadExcusesNothing(t *testing.T) {
	f := newFlow()
	f.overload(400_000, func(backlog unit.Work) {
		f.Counted(backlog/2, f.size(), 0)
		if got := f.Counted(backlog, f.size(), 4*unit.Second); got != backlog {
			t.Fatalf("%d of %d counts", got, backlog)
		}
	})
}

// The figures are those of crowd-and-whale.toml on four cores. A round that is declined there makes a block take 1.1 s.
func TestManyFillsThatTheBookMatchesEasilyLeaveRoomForASlowBlock(t *testing.T) {
	const work, fills, interval, cutToCommit = 235_000, 16_000, 500 * unit.Millisecond, 800 * unit.Millisecond
	f := newFlow()
	f.budget.Total = bounded(Capacity(0, 4, promptly), validators)
	for range 20 {
		f.commit(interval, work, fills)
		f.NoteMatch(unit.Work(work).During(interval), interval*45/100)
	}
	if waiting := unit.Work(work).During(cutToCommit + 1500*unit.Millisecond); 8*waiting > 7*f.size() {
		t.Errorf("the window is %d, and %d waits at the end of a block of 1.5 s", f.size(), waiting)
	}
}

func TestDearWorkIsHeldToShortBlocksByTheTimeOfItsMatches(t *testing.T) {
	f := newFlow()
	f.crash(func(block int, took unit.Time, rate unit.Work) {
		f.NoteMatch(dearSpeed.During(took-fixedTime), took-fixedTime)
		if took > 1200*unit.Millisecond || block >= 10 && took > unit.Second || rate < dearSpeed*2/3 {
			t.Errorf("block %d took %v, and held %d a second", block, took.Duration(), rate)
		}
	})
}

// The fixed cost of an empty block is no sign of a slow book.
func TestTheWindowStaysOpenWhenTheLoadEnds(t *testing.T) {
	f := newFlow()
	for block := range 40 {
		rate, took := peak, promptly/3
		if block >= 20 {
			rate, took = 100, 5*unit.Millisecond
		}
		f.commit(promptly, rate, 0)
		f.NoteMatch(rate.During(promptly), took)
		if block >= 20 && f.size() < peak.During(2*unit.Second) {
			t.Fatalf("%d blocks later the window is %d", block-20, f.size())
		}
	}
}

// Its host has been robbed, and blocks go at the others' pace.
func TestASlowBookShedsNothingWhileMostAreAtEase(t *testing.T) {
	ready := block.Load{Capacity: 800_000}
	idle, busy, unready := ready, ready, ready
	idle.SetStrain(11)
	busy.SetStrain(13)
	unready.SetUnready(true)
	for _, c := range []struct {
		who        string
		count      int
		load       block.Load
		age, lasts unit.Time
	}{
		{"most are at ease", validators/2 + 1, idle, unit.Second, 4 * unit.Second},
		{"only liars and a few others say so", validators / 2, idle, unit.Second, 1900 * unit.Millisecond},
		{"all are busy", validators, busy, unit.Second, 1900 * unit.Millisecond},
		{"none has a book", validators, unready, unit.Second, 1900 * unit.Millisecond},
		{"all said so long ago", validators, idle, 6 * unit.Second, 1900 * unit.Millisecond},
	} {
		f := newFlow()
		for range 50 {
			f.commit(promptly, peak, 0)
			f.NoteMatch(peak.During(promptly), 2*promptly)
		}
		reports := make([]*block.Report, validators)
		for v := range c.count {
			reports[v] = &block.Report{Validator: unit.Validator(v), Time: f.now - c.age, Load: c.load}
		}
		f.NoteStrain(network.Validators, reports)
		if want := peak.During(c.lasts); f.size() > want || f.size() < want*99/100 {
			t.Errorf("when %s, the window is %d and not %d", c.who, f.size(), want)
		}
	}
}
