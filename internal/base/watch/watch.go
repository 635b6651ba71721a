// Package watch holds a value that one goroutine changes and others wait on.
package watch

import (
	"context"
	"sync/atomic"
	"time"
)

// Value is the latest of a series of values. Waiters may miss some of them.
type Value[T any] struct {
	latest atomic.Pointer[version[T]]
}

type version[T any] struct {
	value    T
	replaced chan struct{}
}

// New starts a series.
func New[T any](first T) *Value[T] {
	v := new(Value[T])
	v.latest.Store(&version[T]{first, make(chan struct{})})
	return v
}

// Load is the latest value.
func (v *Value[T]) Load() T { return v.latest.Load().value }

// Watch is the latest value, and a channel that is closed when it is replaced.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	latest := v.latest.Load()
	return latest.value, latest.replaced
}

// Store replaces the value and wakes the waiters.
func (v *Value[T]) Store(value T) {
	close(v.latest.Swap(&version[T]{value, make(chan struct{})}).replaced)
}

// Await returns the latest value as soon as it satisfies ready, or ctx's error.
func (v *Value[T]) Await(ctx context.Context, ready func(T) bool) (T, error) {
	for {
		latest := v.latest.Load()
		if ready(latest.value) {
			return latest.value, nil
		}
		select {
		case <-latest.replaced:
		case <-ctx.Done():
			return latest.value, ctx.Err()
		}
	}
}

// Sleep waits for d, and returns ctx's error if that ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
