package liar

import (
	"context"
	"math"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	begEvery = 400 * time.Millisecond
	// A liar that drips sends most chunks at once, so as to be asked for more. It holds
	// back one in dripEvery for dripDelay, which is longer than the asker will wait.
	dripEvery, dripDelay = 8, 5 * time.Second
)

// beg keeps asking everyone for a checkpoint, and says that none so far is new enough.
func (l *liar) beg(ctx context.Context) {
	for watch.Sleep(ctx, begEvery) == nil {
		if control := l.control.Load(); control != nil && l.tries(workload.BegCheckpoints) {
			(*control).Broadcast(mesh.KindWant, wire.AppendUint(nil, uint64(math.MaxInt64)))
		}
	}
}

// drip is how long to hold back the next chunk to a peer.
func (l *liar) drip(to int) time.Duration {
	if !l.tries(workload.DripChunks) {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.chunks[to]++; l.chunks[to]%dripEvery != 0 {
		return 0
	}
	return dripDelay
}
