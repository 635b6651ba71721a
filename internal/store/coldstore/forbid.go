package coldstore

import (
	"context"
	"sync/atomic"
)

type forbiddenKey struct{}

// Forbid returns a context for work that must not wait for a store, since others wait for that work.
// wasNeeded reports whether the work has been refused a read. Its result is then void, and it may be done again where it can wait.
func Forbid(ctx context.Context) (_ context.Context, wasNeeded func() bool) {
	needed := new(atomic.Bool)
	return context.WithValue(ctx, forbiddenKey{}, needed), needed.Load
}

// CheckAllowed must come before each read for a client that may go to a store. It returns ErrUnavailable if ctx forbids that.
func CheckAllowed(ctx context.Context) error {
	needed, isForbidden := ctx.Value(forbiddenKey{}).(*atomic.Bool)
	if !isForbidden {
		return nil
	}
	needed.Store(true)
	return ErrUnavailable
}
