package collector

import "testing"

func TestGarbageGrowsOnlyWithWhatIsScanned(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name          string
		live, scanned uint64
		want          int
	}{
		{"before the first collection", 0, 0, 100},
		{"a small heap keeps the default", 100 * mib, 10 * mib, 100},
		{"a large book earns no more room", 3200 * mib, 100 * mib, 10},
		{"pointers do", 1200 * mib, 600 * mib, 50},
		{"but half as much when memory is short", 3200 * mib, 1600 * mib, 25},
		{"never more than the default", 1000 * mib, 2000 * mib, 100},
		{"never zero, which would collect without pause", 1 << 40, 0, 1},
	} {
		if got := percent(c.live, c.scanned, 0); got != c.want {
			t.Errorf("%s: GOGC is %d, want %d", c.name, got, c.want)
		}
	}
}

func TestHeavyLoadEarnsMoreGarbageWithinABound(t *testing.T) {
	const mib = 1 << 20
	for rate, want := range map[uint64]int{100 * mib: 25, 320 * mib: 75, 5000 * mib: 80} {
		if got := percent(1280*mib, 100*mib, rate); got != want {
			t.Errorf("at %d MiB a second: GOGC is %d, want %d", rate/mib, got, want)
		}
	}
	if got := percent(1920*mib, 100*mib, 5000*mib); got != 20 {
		t.Errorf("with a large heap, GOGC is %d, want 20", got)
	}
}
