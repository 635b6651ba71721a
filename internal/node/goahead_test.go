package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// goAheadWhenAsked has a validator's operator give it one go-ahead, in the background, if it asks for one.
func goAheadWhenAsked(t *testing.T, cfg Config) (hasAsked *atomic.Bool) {
	hasAsked = new(atomic.Bool)
	var operator sync.WaitGroup
	t.Cleanup(operator.Wait)
	operator.Go(func() {
		for watch.Sleep(t.Context(), 100*time.Millisecond) == nil {
			if goAhead, isWanted := cfg.Operator().Wanted(t.Context()); isWanted {
				hasAsked.Store(true)
				t.Log("the go-ahead from block", goAhead.Height, "ended with", cfg.Operator().Give(t.Context(), goAhead))
				return
			}
		}
	})
	return hasAsked
}
