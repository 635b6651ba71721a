package history

// This file sums up the fills of a span of time in candles, for a peer that has missed its blocks. See borrow.go.

import (
	"context"
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var errCannotTell = errors.New("the index lacks some fills of that time")

// lendCandles returns nil if the index cannot tell.
func (x *Index) lendCandles(ctx context.Context, l loan) []byte {
	if l.from < 1 || l.to < l.from || l.from > x.fills.newest() || l.to > x.endOfLoan(l.from, l.hasMinutes) {
		return nil
	}
	lent, isWhole, err := x.candlesWithin(ctx, l)
	if err != nil || !isWhole {
		return nil
	}
	return wire.AppendList(nil, lent)
}

// candlesWithin sums up what the index has of a loan's time, and reports whether that is all.
func (x *Index) candlesWithin(ctx context.Context, l loan) (all []marketCandle, isWhole bool, err error) {
	var wanted []series
	for m := range unit.Market(len(x.markets())) {
		wanted = append(wanted, inMarket(l.grain().kind, m), inMarket(marketTrades, m))
	}
	err = x.fills.read(ctx, l.to, wanted, func(v *view) error {
		isWhole = len(v.gaps(window{from: l.from, to: l.to, end: l.to}, wanted[:1])) == 0
		for m := range unit.Market(len(wanted) / 2) {
			stored, err := v.candlesOf(m, l.grain(), l.from, l.to)
			if err != nil {
				return err
			}
			for _, whole := range stored {
				part, err := v.partWithin(m, l.grain(), whole, l)
				if err != nil {
					return err
				}
				if part.Trades > 0 {
					all = append(all, marketCandle{m, part})
				}
			}
		}
		return nil
	})
	return all, isWhole, err
}

// candlesOf lists a market's candles of one grain that overlap a span of time. Below a minute, it has one for each block, and the borrowedEdges.
func (v *view) candlesOf(m unit.Market, g grain, from, to unit.Time) (all []Candle, err error) {
	w := window{from: truncate(from, g.span), to: truncate(to, g.span) + g.span - 1, oldest: true}
	if g == seconds {
		return v.finestCandles(m, w)
	}
	err = v.scanCandles(inMarket(g.kind, m), w, func(c Candle) bool {
		if c.Start = truncate(c.Start, g.span); len(all) > 0 && all[len(all)-1].Start == c.Start {
			all[len(all)-1].merge(&c)
		} else {
			all = append(all, c)
		}
		return true
	})
	return all, err
}

func (v *view) finestCandles(m unit.Market, w window) (all []Candle, err error) {
	var malformed error
	err = errors.Join(
		v.index.tradesAsCandles(v)(inMarket(marketTrades, m), w, func(c Candle) bool {
			if !v.borrowed.cover(c.Start, minuteCandles) {
				all = append(all, c)
			}
			return true
		}),
		v.walk(inMarket(borrowedEdges, m), w, func(value []byte) bool {
			var c Candle
			malformed = c.decode(value)
			all = append(all, c)
			return malformed == nil
		}))
	return all, errors.Join(err, malformed)
}

// partWithin sums up those of a candle's fills that are of a loan's time. If some are not, it needs the finer candles, all of them.
func (v *view) partWithin(m unit.Market, g grain, whole Candle, l loan) (part Candle, err error) {
	part.Start = whole.Start
	switch {
	case l.from <= whole.opened && whole.closed <= l.to:
		return whole, nil
	case whole.closed < l.from || l.to < whole.opened:
		return part, nil
	case g == seconds:
		return part, errCannotTell
	}
	finer := slices.Concat(grains, []grain{seconds})[slices.Index(grains, g)+1]
	pieces, err := v.candlesOf(m, finer, whole.Start, whole.closed)
	if err != nil {
		return part, err
	}
	var trades uint64
	for _, piece := range pieces {
		within, err := v.partWithin(m, finer, piece, l)
		if err != nil {
			return part, err
		}
		if trades += piece.Trades; within.Trades > 0 {
			part.merge(&within)
		}
	}
	if trades != whole.Trades {
		return part, errCannotTell
	}
	return part, nil
}

type marketCandle struct {
	market unit.Market
	Candle
}

// Append encodes c.
func (c *marketCandle) Append(b []byte) []byte {
	return append(wire.AppendUint(b, c.market), c.encode()...)
}

// Read decodes c.
func (c *marketCandle) Read(r *wire.Reader) {
	c.market = wire.Uint[unit.Market](r)
	c.read(r)
}
