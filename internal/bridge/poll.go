package bridge

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// pollSize is how many validators are asked for what comes with no proof.
const pollSize = 7

// poll asks so many validators at once: the first, and others by lot. It fails only if none answers.
func poll[Validator, Answer any](validators []Validator, size int, ask func(Validator) (Answer, error)) (answers []Answer, _ error) {
	asked := slices.Clone(validators)
	rand.Shuffle(len(asked)-1, func(i, j int) { asked[i+1], asked[j+1] = asked[j+1], asked[i+1] })
	var mu sync.Mutex
	var failures error
	var calls sync.WaitGroup
	for _, validator := range asked[:min(len(asked), size)] {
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

// pollWord asks for something that comes with no proof. A poll of a few will do if the first validator is among those that
// answer, and the answers settle it. Otherwise all are asked, and the first or half of them must answer: in a halt only liars do.
func pollWord[Validator comparable, Answer any](
	validators []Validator, size int, ask func(Validator) (Answer, error), settles func([]Answer) bool,
) ([]Answer, error) {
	var hasFirst atomic.Bool
	answers, err := poll(validators, size, func(validator Validator) (Answer, error) {
		answer, err := ask(validator)
		if err == nil && validator == validators[0] {
			hasFirst.Store(true)
		}
		return answer, err
	})
	if size < len(validators) && !(hasFirst.Load() && settles(answers)) {
		return pollWord(validators, len(validators), ask, settles)
	}
	if err == nil && !hasFirst.Load() && 2*len(answers) < len(validators) {
		return nil, fmt.Errorf("only %d of %d validators answer, and the first does not", len(answers), len(validators))
	}
	return answers, err
}

// hedgeAfter is how long hedge waits before it asks twice as many validators.
const hedgeAfter = 250 * time.Millisecond

// hedge returns the first good answer of any validator, so that those which hang cost little time. It begins at the place that
// first holds, and leaves there that of the one which answered. If all fail, a refusal that it is not kept outranks other errors.
func hedge[Validator, Answer any](
	ctx context.Context, validators []Validator, first *atomic.Int64, ask func(context.Context, Validator) (Answer, error),
) (none Answer, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		place  int
		answer Answer
		err    error
	}
	replies, start, asked := make(chan reply, len(validators)), int(first.Load()), 0
	askMore := func(count int) {
		for end := min(asked+count, len(validators)); asked < end; asked++ {
			place := (start + asked) % len(validators)
			go func() {
				answer, err := ask(ctx, validators[place])
				replies <- reply{place, answer, err}
			}()
		}
	}
	ticker := time.NewTicker(hedgeAfter)
	defer ticker.Stop()
	askMore(1)
	for failed := 0; failed < len(validators); {
		select {
		case <-ticker.C:
			askMore(asked)
		case r := <-replies:
			if r.err == nil {
				first.Store(int64(r.place))
				return r.answer, nil
			}
			if failed++; refusal.CodeOf(failure) != refusal.NotKept {
				failure = r.err
			}
			askMore(1)
		}
	}
	return none, failure
}
