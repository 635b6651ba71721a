package collector

import "testing"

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
