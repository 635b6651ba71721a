package checker

import (
	"iter"
	"runtime"
	"sync"
)

// inOrder yields f of each item, working on as many at once as there are cores.
func inOrder[In, Out any](items []In, f func(In) (Out, error)) iter.Seq2[Out, error] {
	return func(yield func(Out, error) bool) {
		type job struct {
			sync.WaitGroup
			out Out
			err error
		}
		var jobs []*job
		defer func() {
			for _, j := range jobs {
				j.Wait()
			}
		}()
		for len(items)+len(jobs) > 0 {
			for ; len(items) > 0 && len(jobs) < runtime.GOMAXPROCS(0); items = items[1:] {
				j, item := new(job), items[0]
				j.Go(func() { j.out, j.err = f(item) })
				jobs = append(jobs, j)
			}
			first := jobs[0]
			jobs[0], jobs = nil, jobs[1:]
			if first.Wait(); !yield(first.out, first.err) {
				return
			}
		}
	}
}

// parts is how many goroutines share a step of the replay. It is fixed, so that a
// verdict's evidence is the same on any machine.
const parts = 16

// inParts calls f for every part at once.
func inParts(f func(part int)) {
	var running sync.WaitGroup
	for part := range parts {
		running.Go(func() { f(part) })
	}
	running.Wait()
}

// share is one part's stretch of items.
func share[T any](items []T, part int) []T {
	return items[part*len(items)/parts : (part+1)*len(items)/parts]
}
