package liar

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// pardonFile in a validator's home lists those of its network that never rest.
const pardonFile = "pardoned.json"

// TurnsFor is how many turns to propose it takes to tell all those lies.
func TurnsFor(behaviours []workload.Behaviour) (turns int) {
	for _, b := range behaviours {
		if slices.ContainsFunc(moves, func(m move) bool { return m.behaviour == b }) {
			turns++
		}
	}
	return turns
}

// Pardon has the validator of that home let none of those rest. Every validator of the network must be told so before its
// first start, and must be run by Run, or they would disagree on the proposers.
func Pardon(home string, validators []int) error {
	list, _ := json.Marshal(validators) // Numbers cannot fail.
	return os.WriteFile(filepath.Join(home, pardonFile), list, 0o600)
}

func (l *liar) pardoned() (validators []int) {
	if list, err := os.ReadFile(filepath.Join(l.home.Dir, pardonFile)); err == nil {
		_ = json.Unmarshal(list, &validators) // Pardon wrote it.
	}
	return slices.DeleteFunc(validators, func(v int) bool { return v >= len(l.genesis.Founding().Validators) })
}
