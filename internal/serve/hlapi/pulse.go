package hlapi

// An order that goes into gossip just after the chain has stalled can be neither placed nor refused until the stall ends.
// So while a block is overdue, an order over HTTP first waits for that block, or for a quorum to show that it is there.
// If neither comes, the order is refused with nothing sent. A socket does not wait, since its cancels would wait behind it.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

var errStalled = refusal.Errorf(refusal.CatchingUp, "the chain has stalled, or this validator is cut off; nothing was sent, so try again or try another")

// A pulse knows when the next block is due.
type pulse struct{ due atomic.Pointer[time.Time] }

// follow expects each block after the median of the last few gaps, and a little more.
func (p *pulse) follow(ctx context.Context, blocks *archive.Archive, interval time.Duration) {
	gaps := slices.Repeat([]time.Duration{interval}, 5)
	for last := time.Now(); blocks.AwaitBlock(ctx, blocks.Height()+1) == nil; last = time.Now() {
		gaps = append(gaps[1:], time.Since(last))
		usual := max(interval, slices.Sorted(slices.Values(gaps))[len(gaps)/2])
		p.due.Store(new(time.Now().Add(usual + usual/16)))
	}
}

func (p *pulse) isOverdue() bool {
	due := p.due.Load()
	return due != nil && time.Now().After(*due)
}

// checkLive refuses an order if a block is overdue, and neither it nor a quorum's word comes soon.
func (s *Server) checkLive(ctx context.Context, kind eip712.Type) error {
	next := s.Archive.Height() + 1
	if !kind.Places() || kind.Modifies() || !s.pulse.isOverdue() { // The cancel in a modification must not wait.
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = s.Archive.AwaitBlock(ctx, next) // The height says below whether it came.
		cancel()
	}()
	if _, err := s.Port.ConfirmCurrent(ctx); err != nil && s.Archive.Height() < next {
		return errStalled
	}
	return nil
}
