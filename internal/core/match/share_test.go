package match

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestWhatRoundingLeavesGoesToTheLargestStakesAndThenTheFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		room, total := random.IntN(30), int64(0)
		var got, want []*share
		for range random.IntN(12) {
			stake := random.Int64N(4)
			got, want, total = append(got, &share{stake: stake}), append(want, &share{stake: stake}), total+stake
		}
		left := room
		for _, s := range want {
			s.reserve = int(int64(room) * s.stake / max(total, 1))
			left -= s.reserve
		}
		for _, s := range slices.SortedStableFunc(slices.Values(want), func(x, y *share) int { return cmp.Compare(y.stake, x.stake) }) {
			if left > 0 && s.stake > 0 {
				s.reserve++
				left--
			}
		}
		var q ration
		q.reserve(got, room)
		if q.reserved != room-left || !slices.EqualFunc(got, want, func(x, y *share) bool { return *x == *y }) {
			t.Fatalf("room for %d is shared wrongly among %d stakes", room, len(got))
		}
	}
}
