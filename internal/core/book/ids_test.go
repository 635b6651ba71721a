package book

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// backdated draws an ID that is now, a little before, or long before.
func backdated(random *rand.Rand, now unit.ID, scale int) unit.ID {
	return now - unit.ID(random.IntN(scale*[]int{1, 50, 5000}[random.IntN(3)]))
}

func TestAListAgreesWithAMap(t *testing.T) {
	var l, lent list
	var lentEntries []entry
	want, random := map[uint64]uint64{}, rand.New(rand.NewPCG(1, 2))
	for step := range 40_000 {
		key := uint64(backdated(random, unit.ID(5000+step), 1))
		if got := l.get(key); got != want[key] {
			t.Fatalf("step %d: get(%d) = %d, not %d", step, key, got, want[key])
		}
		want[key] = uint64(random.IntN(2) * step)
		*l.edit(key) = want[key]
		if step%1000 != 999 {
			continue
		}
		maps.DeleteFunc(want, func(_, value uint64) bool { return value == 0 })
		if step%3 == 0 {
			if l.pack(); int(l.len) != len(want) {
				t.Fatalf("step %d: %d entries are packed into %d", step, len(want), l.len)
			}
		}
		var entries []entry
		for _, key := range slices.Sorted(maps.Keys(want)) {
			entries = append(entries, entry{key, want[key]})
		}
		same(t, "entries", slices.Collect(l.from(0)), entries)
		same(t, "later entries", slices.Collect(l.from(entries[len(entries)/3].key)), entries[len(entries)/3:])
		same(t, "lent entries", slices.Collect(lent.from(0)), lentEntries)
		lent, lentEntries, l.isLent = l, entries, true
	}
	if len(l.runs) < 5 {
		t.Errorf("only %d runs were tested", len(l.runs))
	}
}

func TestUsedIDsAgreeWithASet(t *testing.T) {
	for _, scale := range []int{1, 20, 200} { // from many IDs in each word to one
		var a Account
		var lent list
		var lentIDs []unit.ID
		var horizon, lentHorizon unit.ID
		u, want, random := &a.used, map[unit.ID]bool{}, rand.New(rand.NewPCG(1, 2))
		for step := range 40_000 {
			now := unit.ID(scale * (5000 + step))
			id := max(backdated(random, now, scale), horizon)
			if step%7 == 0 {
				a.ExpectIDs(now, now+100)
			}
			if u.has(id) != want[id] {
				t.Fatalf("step %d: has(%d) is not %v", step, id, want[id])
			}
			want[id] = random.IntN(4) > 0
			u.set(id, want[id])
			if step%1000 != 999 {
				continue
			}
			horizon = max(horizon, now-unit.ID(scale*random.IntN(4000)))
			u.forget(horizon)
			maps.DeleteFunc(want, func(id unit.ID, isUsed bool) bool { return !isUsed || id < horizon })
			ids := slices.Sorted(maps.Keys(want))
			same(t, "IDs", slices.Collect(idsFrom(&u.list, horizon)), ids)
			same(t, "lent IDs", slices.Collect(idsFrom(&lent, lentHorizon)), lentIDs)
			for i, id := range ids {
				if u.countFrom(id) != len(ids)-i || u.countFrom(id+1) != len(ids)-i-1 || id > u.last() {
					t.Fatalf("step %d: the counts are wrong at %d", step, id)
				}
			}
			if stale := int(u.count) - len(ids); stale < 0 || stale > runLength<<wordBits {
				t.Fatalf("step %d: it counts %d IDs for %d", step, u.count, len(ids))
			}
			if step%3 == 0 {
				lent, lentIDs, lentHorizon, u.isLent = u.list, ids, horizon, true
			}
		}
		if u.forget(unit.MaxID); u.count != 0 || u.len != 0 {
			t.Errorf("%d IDs in %d entries outlast the horizon", u.count, u.len)
		}
	}
}

func TestAnyOpenAgreesWithAList(t *testing.T) {
	b, random := New(), rand.New(rand.NewPCG(3, 4))
	a := b.Account(unit.Address{1})
	var open []unit.ID
	for _, i := range random.Perm(2000) {
		id := unit.ID(10 + 2*i)
		if value := a.listed.edit(uint64(id)); random.IntN(200) == 0 {
			*value, open = 1, append(open, id)
			a.open++
		}
	}
	for first := range unit.ID(4100) {
		last := first + unit.ID(random.IntN(800))
		want := slices.ContainsFunc(open, func(id unit.ID) bool { return first <= id && id <= last })
		if b.AnyOpen(a.address, first, last) != want || b.AnyOpen(a.address, first, first) != slices.Contains(open, first) || b.AnyOpen(unit.Address{2}, first, last) {
			t.Fatalf("wrong from %d to %d", first, last)
		}
	}
}
