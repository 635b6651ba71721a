package book

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestIDListAgreesWithAMap(t *testing.T) {
	var list, lent idList
	var lentEntries []entry
	want, random := map[unit.ID]entry{}, rand.New(rand.NewPCG(1, 2))
	for step := range 40_000 {
		now := unit.ID(5000 + step)
		id := now - unit.ID(random.IntN([]int{1, 50, 5000}[step%3]))
		e, ok := want[id]
		if got, found := list.get(id); got != e || found != ok {
			t.Fatalf("step %d: get(%d) = %v, %v", step, id, got, found)
		}
		if ok && random.IntN(4) == 0 {
			list.delete(id)
			delete(want, id)
		} else {
			want[id] = entry{id: id, order: ref(random.IntN(20) / 19)}
			list.set(want[id])
		}
		if step%1000 != 999 {
			continue
		}
		horizon := now - unit.ID(random.IntN(4000))
		list.compact(horizon)
		maps.DeleteFunc(want, func(id unit.ID, e entry) bool { return e.order == 0 && id < horizon })
		var entries []entry
		for _, id := range slices.Sorted(maps.Keys(want)) {
			entries = append(entries, want[id])
		}
		same(t, "entries", slices.Collect(list.from(spot{})), entries)
		same(t, "lent entries", slices.Collect(lent.from(spot{})), lentEntries)
		if from := len(entries) / 3; list.len != len(entries) || list.countFrom(entries[from].id) != len(entries)-from {
			t.Fatalf("step %d: the counts are wrong", step)
		}
		lent, lentEntries, list.isLent = list, entries, true
	}
	if len(list.runs) < 5 {
		t.Errorf("only %d runs were tested", len(list.runs))
	}
}

func TestAnyOpenAgreesWithAList(t *testing.T) {
	b, random := New(), rand.New(rand.NewPCG(3, 4))
	a := b.Account(unit.Address{1})
	var open []unit.ID
	for _, i := range random.Perm(2000) {
		e := entry{id: unit.ID(10 + 2*i)}
		if random.IntN(200) == 0 {
			e.order, open = 1, append(open, e.id)
			a.open++
		}
		a.ids.set(e)
	}
	for first := range unit.ID(4100) {
		last := first + unit.ID(random.IntN(800))
		want := slices.ContainsFunc(open, func(id unit.ID) bool { return first <= id && id <= last })
		if b.AnyOpen(a.address, first, last) != want || b.AnyOpen(a.address, first, first) != slices.Contains(open, first) || b.AnyOpen(unit.Address{2}, first, last) {
			t.Fatalf("wrong from %d to %d", first, last)
		}
	}
}
