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
		moves := make([]move, random.IntN(300))
		for i := range moves {
			moves[i] = move{rank: rank(random.Uint64()) >> shift, after: unit.Lots(i)}
		}
		got := (&sorter{from: slices.Clone(moves)}).byRank()
		slices.SortStableFunc(moves, func(x, y move) int { return cmp.Compare(x.rank, y.rank) })
		if !slices.Equal(got, moves) {
			t.Fatalf("ranks of %d bits came out as %v", 64-shift, got)
		}
	}
}
