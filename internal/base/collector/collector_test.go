package collector

import (
	"testing"
	"time"
)

const mib = 1 << 20

func TestGarbageGrowsOnlyWithWhatIsScanned(t *testing.T) {
	for _, c := range []struct {
		name          string
		live, scanned uint64
		want          uint64
	}{
		{"before the first collection", 0, 0, 100},
		{"a small heap keeps the default", 100 * mib, 10 * mib, 100},
		{"a large book earns no more room", 3200 * mib, 100 * mib, 10},
		{"pointers do", 1200 * mib, 600 * mib, 50},
		{"never more than the default", 1000 * mib, 2000 * mib, 100},
		{"never zero, which would collect without pause", 1 << 40, 0, 1},
	} {
		if got := (usage{live: c.live, scanned: c.scanned}).percent(); got != c.want {
			t.Errorf("%s: GOGC is %d, want %d", c.name, got, c.want)
		}
	}
}

func TestHeavyLoadEarnsMoreGarbageWithinABound(t *testing.T) {
	for rate, want := range map[uint64]uint64{50 * mib: 25, 160 * mib: 75, 5000 * mib: 100} {
		if got := (usage{live: 1280 * mib, scanned: 100 * mib, garbage: rate}).percent(); got != want {
			t.Errorf("at %d MiB a second: GOGC is %d, want %d", rate/mib, got, want)
		}
	}
}

func TestTheLimitKeepsToTheMemoryGivenUnlessCollectingCouldNotHelp(t *testing.T) {
	for _, c := range []struct {
		name                          string
		given, live, scanned, outside uint64
		want                          uint64
		fits                          bool
	}{
		{"the book's orders count", 4096, 1200, 300, 1000, 2840, true},
		{"more memory gives more room", 16384, 1200, 300, 1000, 14360, true},
		{"a backlog may use the slack", 4096, 2700, 400, 1000, 3000, true},
		{"and a larger one still leaves room for garbage", 4096, 3200, 1600, 1000, 4100, false},
		{"as does a book that is too large by itself", 512, 100, 10, 1000, 328, false},
	} {
		u := usage{live: c.live * mib, scanned: c.scanned * mib, runtime: 100 * mib, outside: c.outside * mib}
		if got, fits := u.limit(c.given * mib); got != c.want*mib || fits != c.fits {
			t.Errorf("%s: the limit is %d MiB and fits is %v, want %d and %v", c.name, got/mib, fits, c.want, c.fits)
		}
	}
}

func TestTheMemoryGivenIsWhatIsStatedOrElseTheSystems(t *testing.T) {
	if got := Given(4096 * mib); got != 4096*mib {
		t.Errorf("4096 MiB were stated, and %d are given", got/mib)
	}
	if got := Given(0); got <= resident() {
		t.Errorf("%d MiB are given, and %d are in use", got/mib, resident()/mib)
	}
}

func TestTheHeapMayGrowThroughWarmMemory(t *testing.T) {
	for warm, want := range map[uint64]uint64{0: 96, 1500: 96, 4000: 270} {
		u := usage{live: 1000 * mib, scanned: 100 * mib, garbage: 160 * mib, warm: warm * mib}
		if got := u.percent(); got != want {
			t.Errorf("with %d MiB warm: GOGC is %d, want %d", warm, got, want)
		}
	}
	for garbage, want := range map[uint64]uint64{0: 1000, 100: 3000, 5000: 5000} {
		if got := (usage{live: 1000 * mib, garbage: garbage * mib}).wantedHeap(); got != want*mib {
			t.Errorf("at %d MiB a second: %d MiB are to be warmed, want %d", garbage, got/mib, want)
		}
	}
}

func TestALightlyLoadedNodeWarmsNoMemory(t *testing.T) {
	if got := (usage{live: 200 * mib, garbage: 30 * mib}).wantedHeap(); got != 0 {
		t.Errorf("it wants %d MiB warm", got/mib)
	}
}

func TestALargeHeapGetsHalfItsSizeForGarbage(t *testing.T) {
	for live, want := range map[uint64]uint64{1536: 100, 2048: 75, 4096: 50} {
		if got := (usage{live: live * mib, scanned: live * mib, garbage: 5000 * mib}).percent(); got != want {
			t.Errorf("with %d MiB live: GOGC is %d, want %d", live, got, want)
		}
	}
}

func TestALiveHeapThatDoublesStaysWithinWarmMemory(t *testing.T) {
	const warm = 6500 * mib
	for live := uint64(1800 * mib); live <= 4000*mib; live += 200 * mib {
		u := usage{live: live, scanned: live / 2, garbage: 700 * mib, warm: warm}
		if goal := live + live*u.percent()/100; goal > warm || goal < warm*9/10 {
			t.Errorf("with %d MiB live, the heap grows to %d", live/mib, goal/mib)
		}
	}
}

func TestWarmingKeepsToAPartOfWhatIsGivenAndHalfOfTheMachine(t *testing.T) {
	for name, c := range map[string]struct{ given, resident, available, want uint64 }{
		"a host of its own":      {32000, 3000, 28000, 4040},
		"it has its part":        {32000, 9000, 22000, 0},
		"it is given little":     {4096, 2000, 28000, 0},
		"neighbours take nearly": {32000, 3000, 17000, 1000},
		"or over half":           {32000, 3000, 9000, 0},
	} {
		if got := spareOf(c.given, c.resident, c.available, 32000); got != c.want {
			t.Errorf("%s: %d are spare, want %d", name, got, c.want)
		}
	}
}

func TestNothingIsWarmedWhileTheCoresAreBusy(t *testing.T) {
	var m loadMeter
	now, used := time.Unix(1, 0), time.Duration(0)
	m.timeToWarm(now, used, 4)
	for _, c := range []struct {
		cores float64
		warms bool
	}{{2, true}, {3.5, false}, {4, false}, {0.5, true}} {
		now, used = now.Add(time.Second), used+time.Duration(c.cores*float64(time.Second))
		if allowed := m.timeToWarm(now, used, 4); allowed > 0 != c.warms {
			t.Errorf("with %v of 4 cores in use, it warms for %v", c.cores, allowed)
		}
	}
}
