package mailbox

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

// serve answers in the background until the test ends.
func serve(t *testing.T, dir string, answer func(int) (any, error)) {
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- Serve(ctx, dir, answer) }()
	t.Cleanup(func() { stop(); require.ErrorIs(t, <-ended, context.Canceled) })
}

func TestAnInterruptedRequestIsNotCalledRefusedIfItWasTaken(t *testing.T) {
	for takes, want := range map[time.Duration]error{0: nil, time.Minute: ErrNoAnswer} {
		dir := t.TempDir()
		bubble.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			serve(t, dir, func(int) (any, error) {
				interrupt()
				time.Sleep(takes)
				return nil, nil
			})
			require.Equal(t, want, Ask(ctx, dir, 7, nil))
		})
	}
}

func TestARequestThatWasCalledUnreadIsNeverTaken(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorContains(t, Ask(ctx, dir, 7, nil), "must be running")
		serve(t, dir, func(int) (any, error) {
			t.Error("it was taken later")
			return nil, nil
		})
		time.Sleep(time.Minute)
	})
}

func TestEachRequestGetsItsOwnAnswer(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		serve(t, dir, func(n int) (any, error) {
			if n != 7 {
				return nil, errors.New("another block")
			}
			return n + 1, nil
		})
		wrong := make(chan error)
		go func() { wrong <- Ask(t.Context(), dir, 6, nil) }()
		var answer int
		require.NoError(t, Ask(t.Context(), dir, 7, &answer))
		require.Equal(t, 8, answer)
		require.EqualError(t, <-wrong, "another block")
	})
}
