package watch

import (
	"context"
	"errors"
	"testing"
)

func TestAwaitMissesNoWakeUp(t *testing.T) {
	const last = 10_000
	ping, pong := New(0), New(0)
	go func() {
		for i := 1; i <= last; i++ {
			if _, err := ping.Await(t.Context(), func(n int) bool { return n == i }); err != nil {
				return
			}
			pong.Store(i)
		}
	}()
	for i := 1; i <= last; i++ {
		ping.Store(i)
		if _, err := pong.Await(t.Context(), func(n int) bool { return n == i }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAwaitEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if n, err := New(7).Await(ctx, func(int) bool { return false }); n != 7 || !errors.Is(err, context.Canceled) {
		t.Fatalf("got %d, %v; want the latest value and the context's error", n, err)
	}
}
