package engine

import (
	"slices"
	"testing"
)

// fewLarge has four validators with a power of 10, and then sixteen with 1. Those have 29% of the power.
var fewLarge = slices.Concat(slices.Repeat([]Validator{{Power: 10}}, 4), slices.Repeat([]Validator{{Power: 1}}, 16))

func TestVotesAreEchoedWhenMuchOfThePowerIsMute(t *testing.T) {
	if needsEveryVoter(fewLarge, func(v int) bool { return v >= 14 }) {
		t.Error("six seats with a tenth of the power are enough")
	}
	if !needsEveryVoter(fewLarge, func(v int) bool { return v == 0 || v >= 15 }) {
		t.Error("six seats with over a quarter of the power are too few")
	}
}

func TestAbsentProposersAreSkippedInAsManyRoundsAsTheyCanHave(t *testing.T) {
	if got := spareRounds(fewLarge); got < 16 {
		t.Errorf("sixteen may be faulty, and only %d rounds are spare", got)
	}
}
