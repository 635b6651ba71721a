package history

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Gap is a span of block time, both ends included, of which an answer may
// lack entries. Those that it does give are true.
type Gap struct {
	From, To unit.Time // To is the greatest Time if the gap has no end yet
	Cause    Cause
}

// Cause is why there is a gap.
type Cause uint8

// The causes.
const (
	Missed         Cause = iota // this validator was away, or had no book; another may have it
	BookReset                   // every open order ended here, with no outcome
	Pruned                      // it is older than this validator keeps
	UnfilledPruned              // only the orders that ended with nothing filled are that old
	Trailing                    // the index has not come so far yet
)

func (c Cause) String() string {
	return [...]string{"missed", "book_reset", "pruned", "unfilled_pruned", "trailing"}[c]
}

// maxHoles bounds a stream's holes. Beyond it the oldest two become one, which
// claims less than is there, and never more.
const maxHoles = 256

// A hole is a gap that a stream remembers.
type hole struct {
	Gap
	low, high unit.Height // the blocks to read if they turn up; none if high is 0
}

// progress is how far a stream has come, and what it missed on the way.
type progress struct {
	height      unit.Height
	first, time unit.Time // of the oldest and newest blocks read that are not empty, or 0
	root        unit.Hash // the ledger's at height, or zero if that is not known
	holes       []hole    // oldest first; queries share it, so it is replaced and never changed
	// unfilledGaps are the spans of which the stream of orders has all but the orders that ended with nothing filled.
	// They are never mended. Like holes, they are oldest first, and the list is replaced and never changed.
	unfilledGaps []hole
	borrowed     loans // only in the stream of fills; they are stored apart
	restored     loans // those of the borrowed that have taken the place of damaged candles
}

// inHole reports whether no block that tells the time has come since the last hole began.
func (p *progress) inHole() bool { return len(p.holes) > 0 && p.holes[len(p.holes)-1].To == endOfTime }

// skip passes over the blocks up to a height.
func (p *progress) skip(to unit.Height) {
	if !p.inHole() {
		p.note(hole{Gap{p.time + 1, endOfTime, Missed}, p.height + 1, to})
	}
	p.holes = slices.Clone(p.holes)
	p.holes[len(p.holes)-1].high = to
	p.height, p.root = to, unit.Hash{}
}

// pass takes in a block that is not empty.
func (p *progress) pass(h *block.Header) {
	if p.inHole() {
		p.holes = slices.Clone(p.holes)
		p.holes[len(p.holes)-1].To = timeBefore(h)
	}
	if p.time, p.root = h.Time, h.Ledger; p.first == 0 {
		p.first = h.Time
	}
}

// timeBefore is the latest time that an earlier block can have.
func timeBefore(h *block.Header) unit.Time {
	if h.Reset { // which repeats the time of the last cut
		return h.Time
	}
	return h.Time - 1
}

func (p *progress) note(h hole) {
	if p.holes = append(slices.Clone(p.holes), h); len(p.holes) > maxHoles {
		p.holes[1] = hole{Gap: Gap{p.holes[0].From, max(p.holes[0].To, p.holes[1].To), Missed}}
		p.holes = p.holes[1:]
	}
}

// noteUnfilledGap adds to unfilledGaps, and joins those that touch. It drops those that end before the floor of pruning.
func (p *progress) noteUnfilledGap(gap Gap, floor unit.Time) {
	all := append(slices.Clone(p.unfilledGaps), hole{Gap: gap})
	all = slices.DeleteFunc(all, func(h hole) bool { return h.To < floor })
	slices.SortFunc(all, func(a, b hole) int { return cmp.Compare(a.From, b.From) })
	p.unfilledGaps = nil
	for i, h := range all {
		last := len(p.unfilledGaps) - 1
		touchesLast := i > 0 && h.From <= p.unfilledGaps[last].To+1
		mustMakeRoom := i == 1 && len(all) > maxHoles
		if touchesLast || mustMakeRoom {
			p.unfilledGaps[last].To = max(p.unfilledGaps[last].To, h.To)
		} else {
			p.unfilledGaps = append(p.unfilledGaps, h)
		}
	}
}

// Append encodes p. It leaves out unfilledGaps if there are none, as did the versions that never had any.
func (p *progress) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendUint(b, p.height), p.first), p.time)
	b = wire.AppendList(append(b, p.root[:]...), p.holes)
	if len(p.unfilledGaps) == 0 {
		return b
	}
	return wire.AppendList(b, p.unfilledGaps)
}

// Read decodes p.
func (p *progress) Read(r *wire.Reader) {
	p.height, p.first, p.time = wire.Uint[unit.Height](r), wire.Int[unit.Time](r), wire.Int[unit.Time](r)
	r.Fill(p.root[:])
	p.holes = wire.List[hole](r, maxHoles)
	if len(r.Rest()) > 0 {
		p.unfilledGaps = wire.List[hole](r, maxHoles)
	}
}

// Append encodes h.
func (h *hole) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendInt(wire.AppendInt(b, h.From), h.To), h.Cause)
	return wire.AppendUint(wire.AppendUint(b, h.low), h.high)
}

// Read decodes h.
func (h *hole) Read(r *wire.Reader) {
	h.From, h.To, h.Cause = wire.Int[unit.Time](r), wire.Int[unit.Time](r), wire.UpTo(r, BookReset)
	h.low, h.high = wire.Uint[unit.Height](r), wire.Uint[unit.Height](r)
}
