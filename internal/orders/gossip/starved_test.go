package gossip

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAHostIsStarvedOnlyIfTheValidatorLongWaitsForItsCores(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		used, waited time.Duration // in each second
		isStarved    bool
	}{
		"four full cores of its own":      {4000 * ms, 400 * ms, false},
		"a machine that is shared fairly": {300 * ms, 300 * ms, false},
		"an idle validator":               {10 * ms, 100 * ms, false},
		"a system that does not say":      {300 * ms, 0, false},
		"a thread has ended":              {300 * ms, -5000 * ms, false},
		"a machine that is overbooked":    {200 * ms, 1500 * ms, true},
	} {
		var s starvation
		cpu := cputime.Reading{Used: time.Minute, Waited: time.Hour}
		for second := range unit.Time(5) {
			if got := s.note(cpu, (1+second)*unit.Second); got != (c.isStarved && second > 0) {
				t.Errorf("%s: after %d s, being starved is %v", name, second, got)
			}
			cpu.Used += c.used
			cpu.Waited += c.waited
		}
		if s.note(cpu, 5*unit.Second+1) != c.isStarved {
			t.Errorf("%s: that changes between two windows", name)
		}
	}
}

// Threads in system calls are not bounded by the number of cores, so a flood of downloads can have them queue.
func TestAValidatorThatWaitsOnlyForItsOwnThreadsIsNotStarved(t *testing.T) {
	all := time.Duration(runtime.NumCPU()) * time.Second
	for name, c := range map[string]struct {
		cpu       cputime.Reading
		isStarved bool
	}{
		"a steady flood":               {cputime.Reading{Used: all, Waited: 3 * all}, false},
		"a burst":                      {cputime.Reading{Used: all / 4, Spare: all * 3 / 4, Waited: all}, false},
		"other programs have the rest": {cputime.Reading{Used: all / 4, Waited: all}, true},
	} {
		var s starvation
		s.note(cputime.Reading{}, unit.Second)
		if got := s.note(c.cpu, 2*unit.Second); got != c.isStarved {
			t.Errorf("%s: being starved is %v", name, got)
		}
	}
}

// The kernel hands a flood's packets to threads of its own, whose time is not the validator's and not another program's.
func TestTheKernelsWorkOnPacketsDoesNotStarveAValidator(t *testing.T) {
	all := time.Duration(runtime.NumCPU()) * time.Second
	for name, c := range map[string]struct {
		interrupts time.Duration
		isStarved  bool
	}{
		"packets have the rest":          {all * 3 / 4, false},
		"other programs have most of it": {all / 8, true},
	} {
		var s starvation
		s.note(cputime.Reading{Interrupts: time.Hour}, unit.Second)
		cpu := cputime.Reading{Used: all / 4, Interrupts: time.Hour + c.interrupts, Waited: all}
		if got := s.note(cpu, 2*unit.Second); got != c.isStarved {
			t.Errorf("%s: being starved is %v", name, got)
		}
	}
}

// In a flood, seconds can pass between the reading of the cores' counters and that of the validator's own.
func TestASlowReadingDoesNotStarveAValidator(t *testing.T) {
	const lag = 3 * time.Second
	all := time.Duration(runtime.NumCPU()) * time.Second
	var s starvation
	s.note(cputime.Reading{}, unit.Second)
	// For four seconds it has had a quarter of its cores, and packets the rest. Only their first second is in the reading.
	cpu := cputime.Reading{Used: all, Interrupts: all * 3 / 4, Waited: 4 * all, Lag: lag}
	if s.note(cpu, 5*unit.Second) {
		t.Error("the time that the reading took is put down to other programs")
	}
}

// starve has a validator on a fake clock find that it has waited a whole second for a core. It then gets all that it wants.
func (g *Gossip) starve() {
	var cpu cputime.Reading
	g.cfg.CPU = func(cputime.Detail) cputime.Reading { return cpu }
	g.Report(nil)
	time.Sleep(starvationWindow.Duration())
	cpu.Waited += time.Second
	g.Report(nil)
}

func TestAStarvedValidatorSendsHalfOfItsAdvertsUntilItHasItsCoresBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, network := recorded(7)
		adverts := func() int {
			network.sent = nil
			for tick := range 2 * advertTicks {
				g.advertise(tick)
			}
			return len(slices.DeleteFunc(network.sent, func(m message) bool { return m.kind != mesh.KindAdvert }))
		}
		usual := adverts()
		g.starve()
		if got := adverts(); got != usual/2 {
			t.Errorf("it sent %d adverts when it was starved, and %d before", got, usual)
		}
		time.Sleep(starvedFor.Duration())
		g.Report(nil)
		if got := adverts(); got != usual {
			t.Errorf("it sent %d adverts when it had its cores back, and %d before", got, usual)
		}
	})
}

func TestAStarvedValidatorBlamesNoLaneAndChasesNone(t *testing.T) {
	const size, late = 7, 6
	for _, isStarved := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			g, network := recorded(size)
			g.noteWithheld([]unit.Validator{late}, slowPull)
			if isStarved {
				g.starve()
			}
			credits := slices.Repeat(lane.Credits{lane.MaxBlockWork}, size)
			isHeldBack := g.holdBack(make(block.Cut, size), credits)[late] == 0
			if isHeldBack == isStarved {
				t.Errorf("being starved is %v, and holding a late lane back is %v", isStarved, isHeldBack)
			}

			claim := advert{tips: make([]block.Tip, size)}
			claim.tips[late] = block.Tip{Incarnation: 1, Number: 1, Hash: unit.Hash{1}}
			for range 2 {
				time.Sleep(advertTicks * tickInterval)
				g.onAdvert(1, &claim)
			}
			chases := slices.ContainsFunc(network.sent, func(m message) bool { return m.kind == mesh.KindPull })
			if chases == isStarved {
				t.Errorf("being starved is %v, and chasing a late batch is %v", isStarved, chases)
			}
		})
	}
}

func TestALaneThatWasLateOnAStarvedHostIsNotHeldBackAfterwards(t *testing.T) {
	const size, late = 7, 6
	bubble.Test(t, func(t *testing.T) {
		g, _ := recorded(size)
		g.starve()
		g.noteWithheld([]unit.Validator{late}, slowPull)
		time.Sleep(starvedFor.Duration())
		g.Report(nil)
		if g.holdBack(make(block.Cut, size), slices.Repeat(lane.Credits{lane.MaxBlockWork}, size))[late] == 0 {
			t.Error("the lane is blamed for the host's delay")
		}
	})
}

// Bug 233. The validator's threads wait for each other in a burst of downloads, and its cores are idle for most of the second.
func TestABurstBesideAModestProgramDoesNotStarveAValidator(t *testing.T) {
	if knownbug.Open(t, 233, "counts as starved") {
		return
	}
	all := time.Duration(runtime.NumCPU()) * time.Second
	var s starvation
	s.note(cputime.Reading{}, unit.Second)
	cpu := cputime.Reading{Used: all * 15 / 100, Spare: all * 60 / 100, Waited: all / 2}
	if s.note(cpu, 2*unit.Second) {
		t.Error("the host counts as starved, though other programs had only a quarter of its cores")
	}
}
