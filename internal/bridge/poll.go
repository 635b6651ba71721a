package bridge

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
)

// pollSize is how many validators are asked for what comes with no proof.
const pollSize = 7

// poll asks the first validator and others by lot, all at once. It fails only if none answers.
func poll[Validator, Answer any](validators []Validator, ask func(Validator) (Answer, error)) (answers []Answer, _ error) {
	asked := slices.Clone(validators)
	rand.Shuffle(len(asked)-1, func(i, j int) { asked[i+1], asked[j+1] = asked[j+1], asked[i+1] })
	var mu sync.Mutex
	var failures error
	var calls sync.WaitGroup
	for _, validator := range asked[:min(len(asked), pollSize)] {
		calls.Go(func() {
			answer, err := ask(validator)
			mu.Lock()
			defer mu.Unlock()
			if failures = errors.Join(failures, err); err == nil {
				answers = append(answers, answer)
			}
		})
	}
	if calls.Wait(); len(answers) == 0 {
		return nil, failures
	}
	return answers, nil
}
