package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Many scores are equal, or beyond 64 bits, and many addresses begin alike.
func TestAQueueGivesItsHoldersInOrderOfRank(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 300 {
		holders, q := make([]*holder, round*round/40+1), queue{}
		for i, n := range random.Perm(len(holders)) {
			scores := []wide.Int{wide.Lowest, wide.Of(random.Int64N(5)), wide.Product(random.Int64N(9)-4, int64(1)<<62), wide.Of(random.Int64() - 1<<62)}
			holders[i] = &holder{score: scores[random.IntN(len(scores))], address: unit.Address{byte(n % 3), 18: byte(n >> 8), 19: byte(n)}}
			q.ranks = append(q.ranks, rankOf(holders[i]))
		}
		slices.SortFunc(holders, func(a, b *holder) int { return cmp.Or(b.score.Cmp(a.score), compareAddresses(a.address, b.address)) })
		for _, want := range holders {
			if got := q.first(); got != want {
				t.Fatalf("place %d of %d has %+v, not %+v", q.next, len(holders), got, want)
			}
			q.next++
		}
	}
}
