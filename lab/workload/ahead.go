package workload

import (
	"iter"
	"sync"
)

// handover is how many items Ahead passes on at once. One at a time would cost more than making them.
const handover = 256

// Ahead runs a generator on a goroutine of its own, up to about limit items ahead of its reader.
// That goroutine has ended by the time a loop over the result ends.
func Ahead[T any](items iter.Seq[T], limit int) iter.Seq[T] {
	return func(yield func(T) bool) {
		batches := make(chan []T, limit/handover)
		stopped := make(chan struct{})
		var generating sync.WaitGroup
		generating.Go(func() { sendBatches(items, batches, stopped) })
		defer generating.Wait()
		defer close(stopped)
		for batch := range batches {
			for _, item := range batch {
				if !yield(item) {
					return
				}
			}
		}
	}
}

func sendBatches[T any](items iter.Seq[T], batches chan<- []T, stopped <-chan struct{}) {
	defer close(batches)
	var batch []T
	send := func() bool {
		select {
		case batches <- batch:
			batch = make([]T, 0, handover)
			return true
		case <-stopped:
			return false
		}
	}
	for item := range items {
		batch = append(batch, item)
		if len(batch) == handover && !send() {
			return
		}
	}
	send()
}
