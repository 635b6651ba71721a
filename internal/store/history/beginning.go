package history

// This file tells the blocks from before a node's history from those of an outage. A new node may apply a few old
// blocks before it jumps, so the gap that follows them is not the first thing that its index has.

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// begunKey holds the time, by Options.Clock, at which the index read its first block.
var begunKey = metaKey("begun")

func (x *Index) loadBeginning() error {
	value, err := x.get(begunKey)
	x.begunAt.Store(wire.Int[int64](wire.NewReader(value)))
	return err
}

func (x *Index) noteBeginning() error {
	now := unit.TimeOf(x.options.Clock())
	if !x.begunAt.CompareAndSwap(0, int64(now)) {
		return nil
	}
	return x.db.Set(begunKey, wire.AppendInt(nil, now), pebble.NoSync)
}

// precedesHistory reports whether the node had never caught up with the chain when a hole began.
func (v *view) precedesHistory(h hole) bool {
	return h.To < v.first || h.From < unit.Time(v.index.begunAt.Load())
}
