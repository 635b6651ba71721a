package history

// This file gets from the peers the candles of a time of which the index was damaged.
//
// Unlike a hole that a jump has left, such a time may have any of its candles still, or parts of them. So the peers'
// candles are not added to the stored ones, but take their place, from the start of an hour and in whole minutes.

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/kv"
)

// isDamage reports whether no block can mend a hole in the stream of fills, which may have some entries of that time.
func (h hole) isDamage() bool { return h.high == 0 }

// lackingCandles returns the parts of a hole whose candles of one kind have not come from the peers.
func (p *progress) lackingCandles(h hole, k kind) []Gap {
	if h.isDamage() {
		return p.restored.leave(Gap{max(h.From, 1), h.To, h.Cause}, k)
	}
	return p.borrowed.leave(h.Gap, k)
}

// restoreOne is the borrowing for a damaged time. It asks for nothing while its candles are still growing.
func (x *Index) restoreOne(ctx context.Context, wanted loan) (isTaken, wasHeard bool, err error) {
	lastFinished := truncate(x.fills.newest(), wanted.grain().span) - 1
	l := loan{max(truncate(wanted.from, hour), 1), min(truncate(wanted.to, hour)+hour-1, lastFinished), wanted.hasMinutes}
	if l.to < wanted.from {
		return false, true, nil
	}
	candles, isLent, wasHeard := x.askForCandles(ctx, l)
	if !isLent {
		return false, wasHeard, nil
	}
	return true, true, x.replaceCandles(l, candles)
}

func (x *Index) replaceCandles(l loan, candles []marketCandle) error {
	s := x.fills
	s.working.Lock()
	defer s.working.Unlock()
	endOfHour := truncate(l.to, hour) + hour - 1
	lacksLaterMinutes := func(earlier loan) bool { return !earlier.hasMinutes && earlier.overlaps(l.to+1, endOfHour) }
	if l.to < endOfHour && slices.ContainsFunc(s.borrowed, lacksLaterMinutes) {
		return nil // It is asked for again, until the hour has ended.
	}
	if err := s.seal(); err != nil {
		return err
	}
	b := x.db.NewBatch()
	defer b.Close()
	if err := x.putReplacements(b, l.grain(), candles); err != nil {
		return err
	}
	return s.commitLoan(b, l, candles, s.restored.with(l))
}

// putReplacements sets some candles of one grain, and makes anew the longer ones in which they lie.
func (x *Index) putReplacements(b *kv.Batch, g grain, candles []marketCandle) (err error) {
	replaced := map[candlePlace]*Candle{}
	for _, c := range candles {
		at := candlePlace{inMarket(g.kind, c.market), c.Start}
		replaced[at] = &c.Candle
		err = cmp.Or(err, b.Set(at.key(), c.encode(), nil))
	}
	if err != nil || g == grains[0] {
		return err
	}
	longer := grains[slices.Index(grains, g)-1]
	var sums []marketCandle
	for _, c := range candles {
		sum := marketCandle{c.market, Candle{Start: truncate(c.Start, longer.span)}}
		if slices.ContainsFunc(sums, func(made marketCandle) bool { return made.market == sum.market && made.Start == sum.Start }) {
			continue
		}
		for at := (candlePlace{inMarket(g.kind, c.market), sum.Start}); at.start < sum.Start+longer.span; at.start += g.span {
			if part := replaced[at]; part != nil {
				sum.merge(part)
			} else if err := x.mergeStored(&sum.Candle, at.key()); err != nil {
				return err
			}
		}
		sums = append(sums, sum)
	}
	if sums, err = x.withoutLesser(longer, sums); err != nil {
		return err
	}
	return x.putReplacements(b, longer, sums)
}

// withoutLesser leaves out each sum that has fewer trades than the stored candle. That one has outlasted the damage,
// and some of its parts have yet to come, or never will.
func (x *Index) withoutLesser(g grain, sums []marketCandle) (left []marketCandle, err error) {
	for _, sum := range sums {
		var stored Candle
		err = cmp.Or(err, x.mergeStored(&stored, inMarket(g.kind, sum.market).appendKey(nil, sum.Start)))
		if sum.Trades >= stored.Trades {
			left = append(left, sum)
		}
	}
	return left, err
}
