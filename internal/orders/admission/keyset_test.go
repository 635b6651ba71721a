package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAKeySetAgreesWithAMap(t *testing.T) {
	const never = unit.Time(1 << 62)
	random := rand.New(rand.NewPCG(1, 2))
	keys := make([]key, 100_000)
	for i := range keys {
		keys[i] = key(random.Uint64())
	}
	set, ends := newKeySet(), map[key]unit.Time{}
	now := unit.Time(forever-20) * unit.Second // so that the count of seconds goes round
	for step := range 1_000_000 {
		if step%20_000 == 0 {
			now += unit.Second
			set.expire(now)
		}
		k := keys[random.IntN(len(keys))]
		if got, want := set.has(k), ends[k] >= now; got != want {
			t.Fatalf("step %d: has is %t", step, got)
		}
		wasForever := ends[k] == never
		var said bool
		switch random.IntN(4) {
		case 0:
			said = set.remove(k)
			delete(ends, k)
		case 1:
			said = set.put(k, forever)
			ends[k] = never
		default:
			said = set.put(k, leaseUntil(now+4*unit.Second))
			ends[k] = max(ends[k], now+4*unit.Second)
		}
		if said != wasForever {
			t.Fatalf("step %d: it says %t of whether the key was held forever", step, said)
		}
	}
	if set.shift == firstShift || len(set.spilled) == 0 {
		t.Errorf("the test reached %d buckets and %d spilled keys", len(set.buckets), len(set.spilled))
	}
}

// Bug 4310. The lane's lock is held meanwhile.
func TestAKeySetGrowsByDegrees(t *testing.T) {
	random, set := rand.New(rand.NewPCG(3, 4)), newKeySet()
	var keys []key
	for set.shift == firstShift {
		keys = append(keys, key(random.Uint64()))
		set.put(keys[len(keys)-1], forever)
	}
	inUse := func() (count int) {
		for _, b := range set.buckets {
			if b != (bucket{}) {
				count++
			}
		}
		return count
	}
	for before := 0; before < len(set.buckets)/2; before = inUse() {
		keys = append(keys, key(random.Uint64()))
		set.put(keys[len(keys)-1], forever)
		if filled := inUse() - before; filled > 16 {
			t.Fatalf("one key has filled %d of the %d new buckets", filled, len(set.buckets))
		}
		if i := random.IntN(len(keys)); !set.has(keys[i]) {
			t.Fatalf("key %d of %d is lost", i, len(keys))
		}
	}
}

// BenchmarkKeySetGrowth gives the longest that a thousand puts take, on the way to the keys of five times the peak.
func BenchmarkKeySetGrowth(b *testing.B) {
	var longest time.Duration
	for b.Loop() {
		random, set := rand.New(rand.NewPCG(5, 6)), newKeySet()
		for range 8_000 {
			began := time.Now()
			for range 1_000 {
				set.put(key(random.Uint64()), forever)
			}
			longest = max(longest, time.Since(began))
		}
		b.ReportMetric(float64(len(set.buckets)), "buckets")
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}
