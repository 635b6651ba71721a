package api

// A market's history has no fees, and only they tell a settlement from a bankruptcy in a settled market. This file finds them.

import (
	"cmp"
	"context"
	"errors"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// tradeCauses names the trades of one page.
type tradeCauses struct {
	exchange *exchange
	err      error // the first, after which no name counts

	height unit.Height     // of the block that was asked for last
	record *archive.Record // nil if that is not kept
}

func (c *tradeCauses) of(ctx context.Context, t *history.Trade) string {
	charters := c.exchange.charters()
	if cause := t.Kind.Cause(charters, t.Market, t.Height); cause != block.Settlement || c.err != nil {
		return cause
	}
	if t.Height != c.height {
		record, err := c.exchange.committed(ctx, t.Height)
		if _, isPruned := errors.AsType[*archive.NotKeptError](err); !isPruned {
			c.err = err
		}
		c.height, c.record = t.Height, record
	}
	if c.record != nil && int(t.Sequence) < len(c.record.Fills) {
		f := &c.record.Fills[t.Sequence]
		return t.Kind.Cause(charters, t.Market, t.Height, f.Maker.Fee, f.Taker.Fee)
	}
	return t.Kind.Cause(charters, t.Market, t.Height, c.feeOf(ctx, t, false), c.feeOf(ctx, t, true))
}

// feeOf reads one party's own history, which outlasts the block.
func (c *tradeCauses) feeOf(ctx context.Context, t *history.Trade, isTaker bool) unit.Micros {
	if c.err != nil {
		return 0
	}
	fill, err := c.exchange.node.History().FillOf(ctx, t, isTaker)
	c.err = cmp.Or(c.err, err)
	return fill.Fee
}
