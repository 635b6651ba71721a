package history

// This file gets from the peers the candles of blocks that the node has missed and will never have, as when it prunes.
// Candles of an hour or a day are kept for ever, and would else be lost once every disk had been replaced.
//
// A hole has no fill in the index, so the peers' candles of just that time are added to the stored ones.
// The hole stays, for all else. If its blocks come after all, they add nothing to the candles.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// After borrowTries fruitless rounds in a row, the candles count as gone, and are asked for every borrowAgainAfter.
	borrowTries      = 4
	borrowAgainAfter = 30 * time.Second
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

// Append encodes l.
func (l *loan) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendInt(wire.AppendInt(b, l.from), l.to), l.hasMinutes)
}

// Read decodes l.
func (l *loan) Read(r *wire.Reader) {
	l.from, l.to, l.hasMinutes = wire.Int[unit.Time](r), wire.Int[unit.Time](r), r.Bool()
}

// loans are oldest first, and do not overlap. Queries share the list, so it is replaced and never changed.
type loans []loan

func (all loans) cover(at unit.Time) bool {
	return slices.ContainsFunc(all, func(l loan) bool { return l.from <= at && at <= l.to })
}

func (all loans) with(more loan) (joined loans) {
	sorted := append(slices.Clone(all), more)
	slices.SortFunc(sorted, func(a, b loan) int { return cmp.Compare(a.from, b.from) })
	for _, l := range sorted {
		if last := len(joined) - 1; last >= 0 && joined[last].to+1 == l.from && joined[last].hasMinutes == l.hasMinutes {
			joined[last].to = l.to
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
		if l.to < gap.From || l.from > gap.To || k == minuteCandles && !l.hasMinutes {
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

func (s *stream) loadBorrowed() error {
	value, err := s.index.get(borrowedKey)
	if value == nil || s != s.index.fills {
		return err
	}
	r := wire.NewReader(value)
	if s.borrowed = wire.List[loan](r, math.MaxInt32); r.Close() != nil {
		return fmt.Errorf("%w: its list of borrowed candles is %w", errUnfit, r.Err())
	}
	return nil
}

// LackingCandles is the newest block whose candles are to be borrowed, or 0. It also reports whether they have been asked for in vain.
func (x *Index) LackingCandles() (upTo unit.Height, areGone bool) {
	_, upTo = x.wantedLoans()
	return upTo, x.borrowsInVain.Load() >= borrowTries
}

// wantedLoans lists the spans, of the holes that the archive will not mend, whose candles have yet to be borrowed.
func (x *Index) wantedLoans() (wanted []Gap, upTo unit.Height) {
	if x.options.AskPeers == nil {
		return nil, 0
	}
	s := x.fills
	mayBeMended := x.isFetching() || s.isMending()
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, h := range s.holes {
		if h.high == 0 || h.To == endOfTime || mayBeMended && h.low >= x.archive.KeptFrom() {
			continue
		}
		if left := s.borrowed.leave(h.Gap, hourCandles); left != nil {
			wanted, upTo = append(wanted, left...), h.high
		}
	}
	return wanted, upTo
}

// borrow returns only an error.
func (x *Index) borrow(ctx context.Context) error {
	var asked []Gap
	var askedAt time.Time
	for {
		wanted, _ := x.wantedLoans()
		if !slices.Equal(wanted, asked) {
			x.borrowsInVain.Store(0)
		}
		if len(wanted) > 0 && (x.borrowsInVain.Load() < borrowTries || time.Since(askedAt) > borrowAgainAfter) {
			if err := x.borrowAll(ctx, wanted); err != nil {
				return err
			}
			if left, _ := x.wantedLoans(); slices.Equal(left, wanted) {
				x.borrowsInVain.Add(1)
			}
			askedAt = time.Now()
		}
		asked = wanted
		if err := watch.Sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
}

// endOfLoan bounds what is asked for at once: the minutes of one hour, or the hours of one day.
func (x *Index) endOfLoan(from unit.Time, hasMinutes bool) unit.Time {
	span := day
	if hasMinutes {
		span = hour
	}
	return truncate(max(from, unit.TimeOf(x.genesis.Time)), span) + span - 1
}

// borrowAll passes over what too few vouch for. It ends early if no peer replies.
func (x *Index) borrowAll(ctx context.Context, wanted []Gap) error {
	minutesFrom := x.fills.newest() - unit.Time(x.options.Keep.Microseconds())
	for _, gap := range wanted {
		for l := (loan{from: gap.From}); l.from <= gap.To; l.from = l.to + 1 {
			l.hasMinutes = x.endOfLoan(l.from, false) >= minutesFrom
			l.to = min(gap.To, x.endOfLoan(l.from, l.hasMinutes))
			answer, wasHeard := x.options.AskPeers(ctx, l.Append(nil))
			if answer == nil && wasHeard && l.hasMinutes && x.borrowsInVain.Load() >= borrowTries/2 { // The peers may keep fewer days.
				l.hasMinutes = false
				answer, wasHeard = x.options.AskPeers(ctx, l.Append(nil))
			}
			if !wasHeard {
				return ctx.Err()
			}
			if answer != nil {
				if err := x.takeLoan(l, answer); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// takeLoan does nothing if some of that time has been mended meanwhile.
func (x *Index) takeLoan(l loan, answer []byte) error {
	s := x.fills
	s.working.Lock()
	defer s.working.Unlock()
	r := wire.NewReader(answer)
	candles := wire.List[marketCandle](r, len(answer))
	wanted, _ := x.wantedLoans()
	if r.Close() != nil || !slices.ContainsFunc(wanted, func(g Gap) bool { return g.From <= l.from && l.to <= g.To }) {
		return nil
	}
	if err := s.seal(); err != nil {
		return err
	}
	p := s.progress
	p.borrowed = p.borrowed.with(l)
	for _, c := range candles {
		p.first = min(p.first, c.opened)
	}
	b := x.db.NewBatch()
	defer b.Close()
	err := errors.Join(x.putLoan(b, l, candles), b.Set(metaKey(s.name), p.Append(nil), nil), b.Set(borrowedKey, wire.AppendList(nil, p.borrowed), nil))
	if err != nil {
		return err
	}
	s.mu.Lock()
	if err = b.Commit(pebble.NoSync); err == nil {
		s.first, s.borrowed = p.first, p.borrowed
	}
	s.mu.Unlock()
	x.days.Store(nil)
	return cmp.Or(err, x.db.Sync())
}

func (x *Index) putLoan(b *kv.Batch, l loan, candles []marketCandle) (err error) {
	type place struct {
		series
		start unit.Time
	}
	sums := map[place]*Candle{}
	for _, c := range candles {
		for _, g := range grains[:slices.Index(grains, l.grain())+1] {
			at := place{inMarket(g.kind, c.market), truncate(c.Start, g.span)}
			sums[at] = cmp.Or(sums[at], &Candle{Start: at.start})
			sums[at].merge(&c.Candle)
		}
		if isPartOfAMinute := l.hasMinutes && (c.Start < l.from || c.Start+minute-1 > l.to); isPartOfAMinute {
			err = errors.Join(err, b.Set(inMarket(borrowedEdges, c.market).appendKey(nil, c.opened), c.encode(), nil))
		}
	}
	for at, sum := range sums {
		err = errors.Join(err, x.addToStored(b, at.series, at.start, sum))
	}
	return err
}
