package history

// This file keeps the list of the spans whose candles have been borrowed. See borrow.go.

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var borrowedKey = metaKey("borrowed")

// A loan is a span of block time, both ends included, whose candles come from the peers.
type loan struct {
	from, to   unit.Time
	hasMinutes bool // and not only hours and days
}

func (l loan) grain() grain {
	if l.hasMinutes {
		return grain{minuteCandles, minute}
	}
	return grain{hourCandles, hour}
}

// widened is l with all of the candles in which it begins and ends, as far as a time.
func (l loan) widened(newest unit.Time) loan {
	span := l.grain().span
	return loan{max(truncate(l.from, span), 1), min(truncate(l.to, span)+span-1, newest), l.hasMinutes}
}

func (l loan) overlaps(from, to unit.Time) bool { return l.from <= to && from <= l.to }

func (l loan) has(k kind) bool { return l.hasMinutes || k != minuteCandles }

// Append encodes l.
func (l *loan) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendInt(wire.AppendInt(b, l.from), l.to), l.hasMinutes)
}

// Read decodes l.
func (l *loan) Read(r *wire.Reader) {
	l.from, l.to, l.hasMinutes = wire.Int[unit.Time](r), wire.Int[unit.Time](r), r.Bool()
}

// loans are oldest first, and overlap only if one has minutes and the other not. Queries share the list, so it is replaced and never changed.
type loans []loan

func (all loans) cover(at unit.Time, k kind) bool {
	return slices.ContainsFunc(all, func(l loan) bool { return l.overlaps(at, at) && l.has(k) })
}

func (all loans) with(more loan) (joined loans) {
	sorted := append(slices.Clone(all), more)
	slices.SortFunc(sorted, func(a, b loan) int { return cmp.Compare(a.from, b.from) })
	for _, l := range sorted {
		touches := func(earlier loan) bool { return earlier.to+1 >= l.from && earlier.hasMinutes == l.hasMinutes }
		if i := slices.IndexFunc(joined, touches); i >= 0 {
			joined[i].to = max(joined[i].to, l.to)
		} else {
			joined = append(joined, l)
		}
	}
	return joined
}

// before has what a rewind to that minute leaves of them. It makes that hour's candles anew from its minutes.
func (all loans) before(cut unit.Time) (left loans) {
	for _, l := range all {
		if l.to = min(l.to, truncate(cut, l.grain().span)-1); l.from <= l.to {
			left = append(left, l)
		}
	}
	return left
}

// leave returns the parts of a gap whose candles of one kind have not been borrowed.
func (all loans) leave(gap Gap, k kind) (parts []Gap) {
	for _, l := range all {
		if !l.overlaps(gap.From, gap.To) || !l.has(k) {
			continue
		}
		if l.from > gap.From {
			parts = append(parts, Gap{gap.From, l.from - 1, gap.Cause})
		}
		gap.From = l.to + 1
	}
	if gap.From <= gap.To {
		parts = append(parts, gap)
	}
	return parts
}

// encodeLoans is the value for borrowedKey. Between its two lists, a55afadd kept holes that it hid from 0.2.0.
func (p *progress) encodeLoans() []byte {
	return wire.AppendList(wire.AppendList(wire.AppendList(nil, p.borrowed), []hole{}), p.restored)
}

// loadBorrowed follows the loading of the stream's progress, and gives back their heights to the holes that were hidden.
func (s *stream) loadBorrowed() error {
	value, err := s.index.get(borrowedKey)
	if value == nil || s != s.index.fills {
		return err
	}
	r := wire.NewReader(value)
	s.borrowed = wire.List[loan](r, math.MaxInt32)
	hidden := wire.List[hole](r, maxHoles)
	if len(r.Rest()) > 0 {
		s.restored = wire.List[loan](r, math.MaxInt32)
	}
	if r.Close() != nil {
		return fmt.Errorf("%w: its list of borrowed candles is %w", errUnfit, r.Err())
	}
	for _, h := range hidden {
		if i := slices.Index(s.holes, hole{Gap: h.Gap}); i >= 0 {
			s.holes[i] = h
		}
	}
	if slices.ContainsFunc(s.borrowed, func(l loan) bool { return l.to > s.time }) { // Release 0.2.0 has rewound the stream.
		cut := truncate(s.time, minute) + minute
		s.borrowed, s.restored = s.borrowed.before(cut), s.restored.before(cut)
	}
	return nil
}
