package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

// startGiving gives a go-ahead in the background. It returns once the request is in the folder.
func startGiving(ctx context.Context, dir string, g GoAhead) <-chan error {
	answer := make(chan error, 1)
	go func() { answer <- g.Give(ctx, dir) }()
	time.Sleep(time.Millisecond)
	return answer
}

func TestAnInterruptedGoAheadIsNotCalledRefusedIfItWasTaken(t *testing.T) {
	for name, c := range map[string]struct {
		validatorTakes time.Duration
		want           error
	}{
		"the validator answers at once": {0, nil},
		"the validator is paused":       {time.Minute, ErrNoVerdict},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			bubble.Test(t, func(t *testing.T) {
				ctx, interrupt := context.WithCancel(t.Context())
				defer interrupt()
				answer := startGiving(ctx, dir, GoAhead{Height: 7})
				err := answerGoAheads(dir, func([]byte) error {
					interrupt()
					time.Sleep(c.validatorTakes)
					return nil
				})
				if err != nil {
					t.Fatal(err)
				}
				if got := <-answer; !errors.Is(got, c.want) {
					t.Errorf("a go-ahead that was taken ended with %v, want %v", got, c.want)
				}
			})
		})
	}
}

func TestAGoAheadThatWasCalledUnreadIsNeverTaken(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := (GoAhead{Height: 7}).Give(ctx, dir); err == nil || errors.Is(err, ErrNoVerdict) {
			t.Fatalf("with no validator, a go-ahead ended with %v", err)
		}
		err := answerGoAheads(dir, func([]byte) error {
			t.Error("a validator took it later")
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestEachGoAheadGetsItsOwnVerdict(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		wrong := startGiving(ctx, dir, GoAhead{Height: 6})
		right := startGiving(ctx, dir, GoAhead{Height: 7})
		err := answerGoAheads(dir, func(text []byte) error {
			if string(text) != `{"height":7,"root":""}` {
				return errors.New("another block")
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if err := <-wrong; err == nil || err.Error() != "another block" {
			t.Errorf("the wrong go-ahead ended with %v", err)
		}
		if err := <-right; err != nil {
			t.Errorf("the right go-ahead ended with %v", err)
		}
	})
}

// goAheadWhenAsked has a validator's operator give it one go-ahead, in the background, if it asks for one.
func goAheadWhenAsked(t *testing.T, cfg Config) (hasAsked *atomic.Bool) {
	hasAsked = new(atomic.Bool)
	var operator sync.WaitGroup
	t.Cleanup(operator.Wait)
	operator.Go(func() {
		for watch.Sleep(t.Context(), 100*time.Millisecond) == nil {
			if goAhead, isWanted := WantedGoAhead(t.Context(), cfg.Settings.Listen.Admin); isWanted {
				hasAsked.Store(true)
				t.Log("the go-ahead from block", goAhead.Height, "ended with", goAhead.Give(t.Context(), cfg.Dir))
				return
			}
		}
	})
	return hasAsked
}
