package history

// This file gets from the peers the candles of blocks that the node has missed and will never have, as when it prunes.
// Candles of an hour or a day are kept for ever, and would else be lost once every disk had been replaced.
//
// A hole has no fill in the index, so the peers' candles of just that time are added to the stored ones.
// The hole stays, for all else. If its blocks come after all, they add nothing to the candles.
//
// The peers may have the minute or hour in which a hole ends only as a whole. The loan is then widened to all of that,
// and what the index has of it already is taken off.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// After borrowTries fruitless rounds in a row, the candles count as gone, and are asked for every borrowAgainAfter.
	borrowTries      = 4
	borrowAgainAfter = 30 * time.Second
	// maxMinuteWait bounds the wait for the end of a damaged minute, which does not come in a halt.
	maxMinuteWait = 70 * time.Second
)

// LackingCandles is the newest block whose candles are to be borrowed, or 0. It also reports whether they have been asked for in vain.
func (x *Index) LackingCandles() (upTo unit.Height, areGone bool) {
	_, upTo = x.wantedLoans()
	return upTo, x.borrowsInVain.Load() >= borrowTries
}

// IsInHole reports whether the index has yet to read a block after those that the archive jumped over before it was opened.
// Until then LackingCandles cannot tell.
func (x *Index) IsInHole() bool {
	x.fills.mu.RLock()
	defer x.fills.mu.RUnlock()
	return x.fills.height < x.openedAt || x.fills.inHole()
}

// A wantedLoan is a span of time whose candles are lacking.
type wantedLoan struct {
	Gap
	isDamage bool // see restore.go
}

// wantedLoans lists the spans, of the holes that the archive will not mend, whose candles have yet to be borrowed.
func (x *Index) wantedLoans() (wanted []wantedLoan, upTo unit.Height) {
	if x.options.AskPeers == nil {
		return nil, 0
	}
	s := x.fills
	mayBeMended := x.isFetching() || s.isMending()
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, h := range s.holes {
		if h.To == endOfTime || mayBeMended && !h.isDamage() && h.low >= x.archive.KeptFrom() {
			continue
		}
		for _, left := range s.lackingCandles(h, hourCandles) {
			wanted = append(wanted, wantedLoan{left, h.isDamage()})
			upTo = max(upTo, cmp.Or(h.high, x.archive.KeptFrom(), 1)) // Damage has no heights, and is made good as far as there are blocks.
		}
	}
	return wanted, upTo
}

// borrow returns only an error.
func (x *Index) borrow(ctx context.Context) error {
	var asked []wantedLoan
	var askedAt, wantedAt time.Time
	for {
		wanted, _ := x.wantedLoans()
		if !slices.Equal(wanted, asked) {
			x.borrowsInVain.Store(0)
			wantedAt = time.Now()
		}
		if len(wanted) > 0 && (x.borrowsInVain.Load() < borrowTries || time.Since(askedAt) > borrowAgainAfter) {
			isEarly := !slices.ContainsFunc(wanted, x.canBeAskedFor) && time.Since(wantedAt) < maxMinuteWait
			if err := x.borrowAll(ctx, wanted); err != nil {
				return err
			}
			if left, _ := x.wantedLoans(); slices.Equal(left, wanted) && !isEarly {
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

// canBeAskedFor is false for damage within the minute that is still going on.
func (x *Index) canBeAskedFor(w wantedLoan) bool {
	return !w.isDamage || w.From < truncate(x.fills.newest(), minute)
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
func (x *Index) borrowAll(ctx context.Context, wanted []wantedLoan) error {
	minutesFrom := x.fills.newest() - unit.Time(x.options.Keep.Microseconds())
	for _, gap := range wanted {
		take := x.borrowAs
		if gap.isDamage {
			take = x.restoreOne
		}
		for l := (loan{from: gap.From}); l.from <= gap.To; l.from = l.to + 1 {
			l.hasMinutes = x.endOfLoan(l.from, false) >= minutesFrom
			l.to = min(gap.To, x.endOfLoan(l.from, l.hasMinutes))
			if wasHeard, err := x.borrowOne(ctx, l, take); err != nil || !wasHeard {
				return cmp.Or(err, ctx.Err())
			}
		}
	}
	return nil
}

// A borrowing asks the peers for the candles of a loan's time and grain, and stores them.
type borrowing func(context.Context, loan) (isTaken, wasHeard bool, err error)

// borrowOne takes the finest loan that the peers will give for the time of the wanted one.
func (x *Index) borrowOne(ctx context.Context, wanted loan, take borrowing) (wasHeard bool, err error) {
	choices := []loan{wanted}
	if wanted.hasMinutes && x.borrowsInVain.Load() >= borrowTries/2 { // The peers may keep fewer days.
		choices = append(choices, loan{from: wanted.from, to: wanted.to})
	}
	for _, exact := range choices {
		if isTaken, wasHeard, err := take(ctx, exact); isTaken || !wasHeard {
			return wasHeard, err
		}
	}
	return true, nil
}

// borrowAs is the borrowing for a time of which the index has no fill.
func (x *Index) borrowAs(ctx context.Context, exact loan) (isTaken, wasHeard bool, err error) {
	for _, l := range slices.Compact([]loan{exact, exact.widened(x.fills.newest())}) {
		if l != exact && !x.knowsOwnPartOf(l) {
			continue
		}
		if candles, isLent, wasHeard := x.askForCandles(ctx, l); isLent {
			return true, true, x.takeLoan(ctx, exact, l, candles)
		} else if !wasHeard {
			return false, false, nil
		}
	}
	return false, true, nil
}

func (x *Index) askForCandles(ctx context.Context, l loan) (candles []marketCandle, isLent, wasHeard bool) {
	answer, wasHeard := x.options.AskPeers(ctx, l.Append([]byte{block.AboutCandles}))
	r := wire.NewReader(answer)
	candles = wire.List[marketCandle](r, len(answer))
	return candles, r.Close() == nil, wasHeard
}

// knowsOwnPartOf reports whether the index's candles of a loan's grain have all that its longer ones have of that time.
func (x *Index) knowsOwnPartOf(l loan) bool {
	s := x.fills
	s.mu.RLock()
	defer s.mu.RUnlock()
	isDamage := func(h hole) bool { return h.isDamage() && l.overlaps(h.From, h.To) }
	lacksMinutes := func(earlier loan) bool { return !earlier.hasMinutes && earlier.overlaps(l.from, l.to) }
	if l.hasMinutes && (l.from < x.floors.Load().lasting && s.first < x.floors.Load().lasting || slices.ContainsFunc(s.borrowed, lacksMinutes)) {
		return false
	}
	return !slices.ContainsFunc(s.holes, isDamage)
}

// takeOff lessens the sums of some candles by those of parts of them. Their prices can be merged twice without harm.
func takeOff(candles, parts []marketCandle) {
	for _, part := range parts {
		if i := slices.IndexFunc(candles, func(c marketCandle) bool { return c.market == part.market && c.Start == part.Start }); i >= 0 {
			c := &candles[i]
			c.Trades, c.Volume, c.Value = c.Trades-part.Trades, c.Volume-part.Volume, c.Value-part.Value
		}
	}
}

// takeLoan takes l, which is the wanted loan or that one widened. It does nothing if some of the wanted time has been mended meanwhile.
func (x *Index) takeLoan(ctx context.Context, exact, l loan, candles []marketCandle) error {
	s := x.fills
	s.working.Lock()
	defer s.working.Unlock()
	wanted, _ := x.wantedLoans()
	if !slices.ContainsFunc(wanted, func(w wantedLoan) bool { return !w.isDamage && w.From <= exact.from && exact.to <= w.To }) {
		return nil
	}
	b := x.db.NewBatch()
	defer b.Close()
	if err := putEdges(b, l, candles); err != nil {
		return err
	}
	if l != exact {
		own, _, err := x.candlesWithin(ctx, l)
		if err != nil {
			return nil // It is asked for again. A query reports any damage.
		}
		takeOff(candles, own)
	}
	if err := s.seal(); err != nil {
		return err
	}
	if err := x.putLoan(b, l, candles); err != nil {
		return err
	}
	return s.commitLoan(b, l, candles, s.restored)
}

// commitLoan stores a batch that has a loan's candles, with the progress that they bring. The tail must be empty.
func (s *stream) commitLoan(b *kv.Batch, l loan, candles []marketCandle, restored loans) error {
	x, p := s.index, s.progress
	p.borrowed, p.restored = p.borrowed.with(l), restored
	for _, c := range candles {
		p.first = min(p.first, c.opened)
	}
	err := s.putProgress(b, p)
	if err != nil {
		return err
	}
	s.mu.Lock()
	if err = b.Commit(pebble.NoSync); err == nil {
		s.first, s.borrowed, s.restored = p.first, p.borrowed, p.restored
	}
	s.mu.Unlock()
	x.days.Store(nil)
	return cmp.Or(err, x.db.Sync())
}

// A candlePlace names one stored candle.
type candlePlace struct {
	series
	start unit.Time
}

func (p candlePlace) key() []byte { return p.appendKey(nil, p.start) }

func (x *Index) putLoan(b *kv.Batch, l loan, candles []marketCandle) (err error) {
	sums := map[candlePlace]*Candle{}
	for _, c := range candles {
		for _, g := range grains[:slices.Index(grains, l.grain())+1] {
			at := candlePlace{inMarket(g.kind, c.market), truncate(c.Start, g.span)}
			sums[at] = cmp.Or(sums[at], &Candle{Start: at.start})
			sums[at].merge(&c.Candle)
		}
	}
	for at, sum := range sums {
		err = errors.Join(err, x.addToStored(b, at.series, at.start, sum))
	}
	return err
}

// putEdges keeps the candles that are of parts of minutes, in place of any earlier ones that they take in.
func putEdges(b *kv.Batch, l loan, candles []marketCandle) (err error) {
	for _, c := range candles {
		if isPartOfAMinute := l.hasMinutes && (c.Start < l.from || c.Start+minute-1 > l.to); isPartOfAMinute {
			edges := inMarket(borrowedEdges, c.market)
			key := edges.appendKey(nil, c.opened)
			err = errors.Join(err, b.DeleteRange(key, append(edges.appendKey(nil, c.closed), 0), nil), b.Set(key, c.encode(), nil))
		}
	}
	return err
}
