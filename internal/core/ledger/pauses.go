package ledger

// Blocks that a network has given up keep their true commits. If the blocks that replaced them are later lost too, no hash
// tells the two apart. But they were made while the chain that went on stood still. So in protocol 3 the ledger, which
// outlasts any loss of blocks, lists its longest pauses. From protocol 4 the headers list the timelines instead.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// shortestPause is less than it takes to stop every validator and start it again.
	shortestPause = unit.Second
	maxPauses     = 128
)

// A pause lies between two blocks that are not empty, and has none.
type pause struct {
	from, to unit.Time   // of those blocks
	endedAt  unit.Height // the later one's
}

// notePause is for the block that follows one of that time.
func (d *Draft) notePause(since unit.Time) {
	if d.protocol != genesis.Protocol3 || d.time-since <= shortestPause {
		return
	}
	all := append(slices.Clone(d.pauses), pause{since, d.time, d.height})
	if len(all) > maxPauses {
		shortest := slices.MinFunc(all, func(a, b pause) int { return cmp.Compare(a.to-a.from, b.to-b.from) })
		all = slices.DeleteFunc(all, func(p pause) bool { return p == shortest })
	}
	d.pauses = all
}

// RulesOut reports whether the pauses show that this chain has no such block. The answer is sure unless the block is empty:
// that one's time is CometBFT's, which may be a little behind the ledger's.
func (s *State) RulesOut(height unit.Height, at unit.Time, isEmpty bool) bool {
	return slices.ContainsFunc(s.pauses, func(p pause) bool {
		return at < p.to && (height >= p.endedAt || !isEmpty && at > p.from)
	})
}

// Append encodes p.
func (p *pause) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendInt(wire.AppendInt(b, p.from), p.to-p.from), p.endedAt)
}

// Read decodes p.
func (p *pause) Read(r *wire.Reader) {
	p.from = wire.Int[unit.Time](r)
	p.to, p.endedAt = p.from+wire.Int[unit.Time](r), wire.Uint[unit.Height](r)
}
