package replica

// This file decodes the next block's batches while a book that trails matches this one. Decoding is a tenth of a
// replay's work, and a match leaves some cores idle.

import (
	"context"

	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A readAhead is the input of a committed block, while it is being read. It belongs to one goroutine.
type readAhead struct {
	height unit.Height
	span   chan *gossip.Span // receives once: nil if some batch was not at hand
}

// read returns the input of a committed block, which follows that cut. It then begins on the next block's, if that has any.
func (a *readAhead) read(ctx context.Context, lanes Lanes, from block.Cut, s, next step) (span gossip.Span, err error) {
	if early := a.take(s.header.Height); early != nil {
		span = *early
	} else if span, err = lanes.Read(ctx, from, s.cut, s.proposer); err != nil {
		return span, err
	}
	if next.header != nil {
		a.begin(lanes, next, s.cut)
	}
	return span, nil
}

func (a *readAhead) begin(lanes Lanes, s step, from block.Cut) {
	result := make(chan *gossip.Span, 1)
	*a = readAhead{s.header.Height, result}
	go func() {
		noWait, cancel := context.WithCancel(context.Background())
		cancel()
		defer close(result)
		if span, err := lanes.Read(noWait, from, s.cut, s.proposer); err == nil {
			result <- &span
		}
	}()
}

// take returns nil unless that block's input has been read ahead. Any other block's is dropped.
func (a *readAhead) take(height unit.Height) *gossip.Span {
	begun := *a
	if *a = (readAhead{}); begun.height != height {
		return nil
	}
	return <-begun.span
}
