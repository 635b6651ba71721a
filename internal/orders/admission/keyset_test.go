package admission

import (
	"math/rand/v2"
	"testing"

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
