package book

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestByRankIsAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 64 {
		touched := make([]touch, random.IntN(300))
		for i := range touched {
			touched[i] = touch{rank: unit.Ticks(random.Uint64()) >> shift, level: ref(i)}
		}
		got := new(sorter).byRank(touched)
		slices.SortStableFunc(touched, func(x, y touch) int { return cmp.Compare(x.rank, y.rank) })
		if !slices.Equal(got, touched) {
			t.Fatalf("ranks of %d bits came out as %v", 64-shift, got)
		}
	}
}
