package liar

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// pardonFile in a validator's home says that nobody in its network ever rests.
const pardonFile = "nobody-rests"

// NeedMoreTurns reports whether so few liars cannot be sure to tell all those lies. Each may get only one turn to
// propose before it must rest, and some may be resting already.
func NeedMoreTurns(liars int, behaviours []workload.Behaviour) bool {
	turns := 0
	for _, b := range behaviours {
		if slices.ContainsFunc(moves, func(m move) bool { return m.behaviour == b }) {
			turns++
		}
	}
	return liars > 0 && liars <= 2*turns
}

// PardonAll has the validator of that home let nobody rest. Every validator of the network must be told so before its
// first start, and must be run by Run, or they would disagree on the proposers.
func PardonAll(home string) error { return os.WriteFile(filepath.Join(home, pardonFile), nil, 0o600) }

func (l *liar) pardoned() []int {
	if _, err := os.Stat(filepath.Join(l.home.Dir, pardonFile)); err != nil {
		return nil
	}
	return l.genesis.Turns()
}
