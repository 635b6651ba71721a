package ledger

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestLiarsCannotMoveTheMedianOutOfTheHonestRange(t *testing.T) {
	const quorum, liars = 41, 19
	for _, lie := range []unit.Ticks{1, math.MaxInt64} {
		for honest := range 42 {
			votes := slices.Repeat([]vote{{lie, 1}}, liars)
			for i := range honest {
				votes = append(votes, vote{unit.Ticks(1000 + i), 1})
			}
			price, ok := median(votes, quorum)
			if ok != (liars+honest >= quorum) || ok && (price < 1000 || price >= unit.Ticks(1000+honest)) {
				t.Errorf("%d honest against a lie of %d: got %d, %v", honest, lie, price, ok)
			}
		}
	}
	if price, _ := median([]vote{{1, 1}, {2, 1}, {3, 5}}, 5); price != 3 {
		t.Errorf("the median by power is %d, want 3", price)
	}
}

// Were peaks ever too low, voters would refuse a stop that had truly fired.
func TestPeaksNeverForgetAHigh(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var ps peaks
	history := []unit.Ticks{100_000}
	for now := range 1000 {
		ps = ps.with(unit.Time(now), history[now])
		since := r.IntN(now + 1)
		if len(ps) > maxPeaks || !ps.reached(slices.Max(history[since:]), unit.Time(since)) {
			t.Fatalf("at %d, %v forgets the high since %d", now, ps, since)
		}
		if ps.reached(history[now]+1, unit.Time(now)) && len(ps) < maxPeaks {
			t.Fatalf("at %d, %v claims a price above %d", now, ps, history[now])
		}
		history = append(history, history[now]+unit.Ticks(r.IntN(100)-55))
	}
}

func TestDepositNumbersMergeIntoRuns(t *testing.T) {
	d := &Draft{deposits: trie.Trie[number]{}.Edit()}
	numbers := []uint64{math.MaxUint64}
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(100) {
		numbers = append(numbers, uint64(i+1))
	}
	for i, n := range numbers {
		d.markCredited(n, nextRun(d.deposits.Range(numberKey(n))))
		s := &State{deposits: d.deposits.Freeze()}
		for j, other := range numbers {
			if s.DepositCredited(other) != (j <= i) {
				t.Fatalf("after %v, deposit %d is credited: %v", numbers[:i+1], other, j > i)
			}
		}
	}
	if d.deposits.Len() != 2 {
		t.Errorf("%d runs are kept, want 2", d.deposits.Len())
	}
}
