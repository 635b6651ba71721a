package gossip

import (
	"context"
	"testing"
	"time"
)

// When both are ready, select chooses at random between a wake-up and the end of the context. So this takes many tries.
func TestVerificationStopsAlthoughBatchesKeepComing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 50 {
		g := &intake{checkWake: newSignal(), checkNow: newSignal()}
		g.checkWake.raise()
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			g.verifyLoop(ctx)
		}()
		time.AfterFunc(gatherTime/2, g.checkWake.raise)
		select {
		case <-stopped:
		case <-time.After(10 * time.Second):
			t.Fatal("the loop did not end with its context")
		}
	}
}
