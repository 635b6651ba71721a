package book

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTableAgreesWithAMapAndShrinks(t *testing.T) {
	var got table[[1]uint64, int]
	want, random := map[[1]uint64]int{}, rand.New(rand.NewPCG(1, 2))
	for step := range 60_000 {
		key := [1]uint64{1 + random.Uint64N(3000)}
		value, isThere := want[key]
		if found := got.find(key); (found != nil) != isThere || isThere && *found != value {
			t.Fatalf("step %d: key %d has %v", step, key, found)
		}
		switch {
		case step < 30_000 && random.IntN(4) > 0:
			*got.insert(key), want[key] = step, step
		case isThere:
			got.delete(key)
			delete(want, key)
		}
	}
	if got.len != len(want) || len(got.slots) > 8*len(want)+32 {
		t.Errorf("%d keys count as %d, in %d slots", len(want), got.len, len(got.slots))
	}
}

func TestRankSetAgreesWithASortedList(t *testing.T) {
	var set rankSet
	var want []rank
	random := rand.New(rand.NewPCG(3, 4))
	draw := func() rank {
		price := unit.Ticks(random.Int64()) >> random.IntN(64)
		if random.IntN(4) == 0 {
			price = math.MaxInt64 - price
		}
		return Ladder(random.IntN(2)).rank(price)
	}
	for step := range 20_000 {
		r := draw()
		if len(want) > 0 && random.IntN(200) < len(want) {
			r = want[random.IntN(len(want))]
		}
		if i, isThere := slices.BinarySearch(want, r); isThere {
			set.remove(r)
			want = slices.Delete(want, i, i+1)
		} else {
			set.add(r)
			want = slices.Insert(want, i, r)
		}
		for _, first := range []rank{1, r, r + 1, draw()} {
			i, _ := slices.BinarySearch(want, first)
			if got := set.next(first); got != append(want[:len(want):len(want)], noRank)[i] {
				t.Fatalf("step %d: the next from %d is %d", step, first, got)
			}
		}
	}
	for _, r := range want {
		set.remove(r)
	}
	if set.words.len != 0 {
		t.Errorf("an empty set has %d words", set.words.len)
	}
}
