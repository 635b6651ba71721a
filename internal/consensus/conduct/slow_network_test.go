package conduct

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// turnsUntilABlock is how many turns it takes an honest network to allow the time that its blocks have come to need.
// Its last validators trail, and have no turns. If commitsEmpty is set, each wasted turn commits an empty block.
func turnsUntilABlock(size, trailing int, needed time.Duration, commitsEmpty bool) (turns int) {
	s := NewStanding(testkit.Genesis(size, 1).Validators)
	trails := make([]bool, size)
	for v := size - trailing; v < size; v++ {
		trails[v] = true
	}
	clock, height := now, unit.Height(1)
	for next := 0; turns < 10*size; next++ {
		v := unit.Validator(next % (size - trailing))
		if clock.Before(s.records[v].overdueUntil) && next%(size+1) != 0 { // Some turns come all the same.
			continue
		}
		turns++
		s.Awaiting(v, height, 0, clock)
		deadline := s.Deadline(s.Shortfall(make([]bool, size), trails))
		if deadline >= needed {
			break
		}
		clock = clock.Add(deadline)
		s.Awaiting(v, height, deadline, clock)
		s.Overdue(v, clock)
		if commitsEmpty {
			s.Decided(Decision{Height: height, Maker: v, Empty: true}, clock)
			height++
		}
	}
	return turns
}

// The rules for liars in a row keep the deadline short, and must give way when nobody is lying.
func TestARowDoesNotKeepASlowHonestNetworkFromItsTime(t *testing.T) {
	for _, size := range []int{4, 5, 7, 10, 28, 60} {
		f := (size - 1) / 3
		for trailing := range size - f {
			for _, commitsEmpty := range []bool{false, true} {
				turns := turnsUntilABlock(size, trailing, 20*time.Second, commitsEmpty)
				if turns > f+maxDoublings+1 {
					t.Errorf("%d validators, of which %d trail, need %d turns (empty blocks: %v)", size, trailing, turns, commitsEmpty)
				}
			}
		}
	}
}
