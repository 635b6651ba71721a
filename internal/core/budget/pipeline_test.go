package budget

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A pipeline is a network of eight cores whose next block is matched while the last is voted on. Its times are fitted to
// the traces of crash-with-liars.toml on 16 machines; see journal/decisions/ordering/a-window-with-slack.md.
type pipeline struct {
	Window
	budget Budget
	now    unit.Time

	offered   unit.Work   // a second
	slowness  unit.Time   // how many percent of its usual time the work of a block takes
	wave      []unit.Time // what each of the next blocks takes besides to match, and twice that to propose and check
	lostEvery int         // one turn in so many is a liar's, whose cut is matched in vain

	waiting        []intake // oldest first
	backlog        unit.Work
	blocks         []pipedBlock // those that have yet to commit
	turns          int
	nextCut        unit.Time
	matchFrom      unit.Time
	matchUntil     unit.Time
	cutCame        unit.Time
	matching       unit.Work // until then
	taken, refused unit.Work
	waits          []unit.Time // of each step's intake
}

type intake struct {
	at   unit.Time
	work unit.Work
}

type pipedBlock struct {
	cut, commit unit.Time
	intakes     []intake
}

const (
	step                = 10 * unit.Millisecond
	crashFlow unit.Work = 425_000

	crossing, twoVotes = 80 * unit.Millisecond, 250 * unit.Millisecond
	lostTurn           = 1100 * unit.Millisecond
	// A million units take so long to match, and to be proposed and checked.
	millionMatched, millionProposed = 1000 * unit.Millisecond, 600 * unit.Millisecond
)

func newPipeline() *pipeline {
	p := &pipeline{budget: New(16), now: unit.Second, offered: crashFlow, slowness: 100}
	p.budget.Total = bounded(Capacity(0, 8, promptly), 16)
	p.run(20 * unit.Second)
	return p
}

// run returns the thousandths of what was offered that were refused, and the longest wait for a commit.
func (p *pipeline) run(d unit.Time) (refused unit.Work, longestWait unit.Time) {
	p.taken, p.refused, p.waits = 0, 0, []unit.Time{0}
	for end := p.now + d; p.now < end; p.now += step {
		p.admit()
		if p.now >= p.matchUntil && p.matching > 0 {
			p.NoteMatch(p.matching, p.matchUntil-p.matchFrom)
			p.matching = 0
		}
		if len(p.blocks) > 0 && p.now >= p.blocks[0].commit {
			p.commit()
		}
		if len(p.blocks) < 2 && p.now >= p.nextCut {
			p.cut()
		}
	}
	return 1000 * p.refused / (p.taken + p.refused), slices.Max(p.waits)
}

// admit takes a fifth of the flow even when the window is full, since cancels of open orders are never refused.
func (p *pipeline) admit() {
	size, work := p.Size(p.budget, false, usualHaltGap), p.offered.During(step)
	free := max(size-p.Counted(p.backlog, size, p.now-p.cutCame), 0)
	taken := min(work, max(free.PerSecond(250*unit.Millisecond).During(step), crashFlow.During(step)/5))
	p.waiting = append(p.waiting, intake{p.now, taken})
	p.backlog, p.taken, p.refused = p.backlog+taken, p.taken+taken, p.refused+work-taken
}

// cut reads at least the floors, which reach what is half a second old.
func (p *pipeline) cut() {
	room := max(p.CutWork(p.budget, false), LeastCutWork(p.budget, p.backlog))
	var work unit.Work
	count := 0
	for ; count < len(p.waiting) && p.waiting[count].at < p.now-crossing; count++ {
		isOwed := p.waiting[count].at < p.now-unit.Second/2 && work < lane.MaxBlockWork
		if work >= room && !isOwed {
			break
		}
		work += p.waiting[count].work
	}
	takes := func(million unit.Time) unit.Time { return million * unit.Time(work) / 1e6 * p.slowness / 100 }
	var extra unit.Time
	if len(p.wave) > 0 {
		extra, p.wave = p.wave[0], p.wave[1:]
	}
	p.matchFrom, p.matching = p.now+crossing, work
	p.matchUntil = p.matchFrom + takes(millionMatched) + extra
	proposed := p.matchUntil
	if len(p.blocks) > 0 {
		proposed = max(proposed, p.blocks[0].commit)
	}
	if p.turns++; p.lostEvery > 0 && p.turns%p.lostEvery == 0 {
		p.nextCut = proposed + lostTurn
		return
	}
	commit := proposed + twoVotes + takes(millionProposed) + 2*extra
	p.blocks, p.waiting = append(p.blocks, pipedBlock{p.now, commit, p.waiting[:count]}), p.waiting[count:]
	p.nextCut = max(p.now+250*unit.Millisecond, p.matchUntil, commit-crossing-takes(millionMatched)*5/4)
}

func (p *pipeline) commit() {
	var work unit.Work
	for _, in := range p.blocks[0].intakes {
		work, p.waits = work+in.work, append(p.waits, p.now-in.at)
	}
	p.Committed(p.blocks[0].cut, work, int(work/20), false)
	p.blocks, p.backlog, p.cutCame = p.blocks[1:], p.backlog-work, p.now
}

// Bug 4313. Liars rest once they have wasted a turn, so five of them spoil a third of the turns for about 15 s.
func TestACrashThatBlocksCanCarryIsNotShed(t *testing.T) {
	for _, c := range []struct {
		trouble   string
		slowness  unit.Time
		wave      []unit.Time
		lostEvery int
		lasts     unit.Time
	}{
		{"hosts that are slow", 165, nil, 0, 30 * unit.Second},
		{"a block of bankruptcies", 100, []unit.Time{600 * unit.Millisecond}, 0, 10 * unit.Second},
		{"a wave of liquidations", 100, slices.Repeat([]unit.Time{230 * unit.Millisecond}, 5), 0, 10 * unit.Second},
		{"a liar in every eighth turn", 100, nil, 8, 30 * unit.Second},
		{"five liars in fifteen turns", 90, nil, 3, 15 * unit.Second},
		{"slow hosts and a liar", 130, nil, 8, 30 * unit.Second},
	} {
		p := newPipeline()
		p.slowness, p.wave, p.lostEvery = c.slowness, c.wave, c.lostEvery
		if refused, wait := p.run(c.lasts); refused > 0 || wait > 4*unit.Second {
			t.Errorf("with %s, %d in a thousand were refused, and work waited up to %v", c.trouble, refused, wait.Duration())
		}
		p.slowness, p.lostEvery = 100, 0
		refused, _ := p.run(5 * unit.Second)
		if _, wait := p.run(5 * unit.Second); refused > 0 || wait > 1100*unit.Millisecond {
			t.Errorf("after %s, %d in a thousand were refused, and 5 s later work waited up to %v", c.trouble, refused, wait.Duration())
		}
	}
}

// Each lost turn is a hiccup. If all that came in it were excused, the next would throw away a longer match.
func TestLostTurnsInAnOverloadDoNotBreedLongerWaits(t *testing.T) {
	p := newPipeline()
	p.slowness, p.lostEvery = 250, 3
	if _, wait := p.run(30 * unit.Second); wait > 8*unit.Second {
		t.Errorf("work waited up to %v", wait.Duration())
	}
}
