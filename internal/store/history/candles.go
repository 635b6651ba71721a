package history

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Candle sums up a market's fills, of every kind, over an interval. A sum too
// large for its type shows as the nearest that fits.
type Candle struct {
	Start                  unit.Time // a multiple of the interval
	Open, High, Low, Close unit.Ticks
	Volume                 unit.Lots
	Value                  unit.Micros
	Trades                 uint64

	opened, closed unit.Time // the blocks of Open and Close, so that candles merge in any order
}

// A grain is a span of time for which one candle, or one valuation, is stored.
type grain struct {
	kind kind
	span unit.Time
}

// grains are those of candles. Longer ones are merged from these when asked for.
var grains = []grain{{dayCandles, day}, {hourCandles, hour}, {minuteCandles, minute}}

// seconds is the grain of candles under a minute. Those are not stored, but made from the trades.
var seconds = grain{marketTrades, unit.Second}

// maxTradesRead bounds the work for one page of candles under a minute, which may end early for that.
// The candle that passes the bound is still finished.
var maxTradesRead uint64 = 50_000

// maxGrains bounds the stored candles that make up one that is asked for.
const maxGrains = 60

func grainOf(interval unit.Time) (grain, error) {
	for _, g := range slices.Concat(grains, []grain{seconds}) {
		if interval > 0 && interval%g.span == 0 && interval/g.span <= maxGrains {
			return g, nil
		}
	}
	return grain{}, refusal.Errorf(refusal.BadRequest, "an interval must be from 1 to %d whole seconds, minutes, hours or days", maxGrains)
}

// Candles lists a market's candles that overlap the page's time. An interval
// with no fill has none, and the newest may still be growing.
func (x *Index) Candles(ctx context.Context, market unit.Market, interval unit.Time, p Page) (l List[Candle], err error) {
	g, badInterval := grainOf(interval)
	w, err := p.window()
	if err = cmp.Or(badInterval, err); err != nil {
		return l, err
	}
	whole := func(w window) window { // widened to whole candles
		w.from, w.to = truncate(w.from, interval), truncate(min(w.to, unit.MaxID.Time()), interval)+interval-1
		return w
	}
	w = whole(w)
	wanted := []series{inMarket(g.kind, market)}
	err = x.fills.read(ctx, w.to, wanted, func(v *view) error {
		scan := v.scanCandles
		if g == seconds {
			scan = x.tradesAsCandles(v)
		}
		var read uint64
		err := scan(wanted[0], w, func(c Candle) bool {
			read += c.Trades
			c.Start = truncate(c.Start, interval)
			if n := len(l.Items); n > 0 && l.Items[n-1].Start == c.Start {
				l.Items[n-1].merge(&c)
			} else if w.holds(Place{Time: c.Start}) {
				if readEnough := g == seconds && read > maxTradesRead; readEnough && n > 0 {
					w.limit = n // so the page ends here
				}
				l.Items = append(l.Items, c)
			}
			return len(l.Items) <= w.limit
		})
		if len(l.Items) > w.limit {
			l.Items = l.Items[:w.limit]
			l.Next = cursorOf(Place{Time: l.Items[w.limit-1].Start})
			w.stopAt(l.Items[w.limit-1].Start)
		}
		l.Height, l.Gaps = v.height, v.gaps(whole(w), wanted)
		return err
	})
	return l, err
}

// Days sums up the last 24 hours of block time, from a whole minute, in one
// candle for each market by index. Of one with no fills, all but Start is zero.
// Callers share the answer until the next block, and must not change it.
func (x *Index) Days(ctx context.Context) (l List[Candle], err error) {
	if last := x.days.Load(); last != nil && last.Height == x.archive.Height() {
		return *last, nil
	}
	var wanted []series
	for m := range x.markets() {
		wanted = append(wanted, inMarket(minuteCandles, unit.Market(m)))
	}
	err = x.fills.read(ctx, endOfTime, wanted, func(v *view) (err error) {
		start := truncate(max(v.time-day, 0), minute)
		turn := truncate(start+hour-1, hour)
		for _, minutes := range wanted {
			sum := Candle{Start: start}
			add := func(c Candle) bool { sum.merge(&c); return true }
			err = cmp.Or(err,
				v.scanCandles(minutes, window{from: start, to: turn - 1, oldest: true}, add),
				v.scanCandles(inMarket(hourCandles, minutes.market()), window{from: turn, to: endOfTime, oldest: true}, add))
			l.Items = append(l.Items, sum)
		}
		l.Height, l.Gaps = v.height, v.gaps(window{from: start, to: endOfTime}, wanted[:1])
		return err
	})
	if err == nil {
		x.days.Store(&l)
	}
	return l, err
}

// scanCandles is scan for candles. The tail's comes apart from the stored one of its interval.
func (v *view) scanCandles(s series, w window, visit func(Candle) bool) error {
	tail, going := v.tail.candles[s.market()], true
	if tail != nil && (tail.Start < w.from || tail.Start > w.to) {
		tail = nil
	}
	if tail != nil && !w.oldest && !visit(*tail) {
		return nil
	}
	var malformed error
	err := v.walk(s, w, func(value []byte) bool {
		var c Candle
		malformed = c.decode(value)
		going = malformed == nil && visit(c)
		return going
	})
	if tail != nil && w.oldest && going {
		visit(*tail)
	}
	return cmp.Or(err, malformed)
}

// tradesAsCandles is scanCandles for a series of trades, which it gives block by block.
func (x *Index) tradesAsCandles(v *view) func(series, window, func(Candle) bool) error {
	return func(s series, w window, visit func(Candle) bool) error {
		w.after = nil // the cursor is a candle's, and the caller applies it
		var block Candle
		going := true
		err := v.scan(s, w, func(e entry) bool {
			deal := readDeal(wire.NewReader(e.payload))
			c := candleOf(e.Time, &deal, &x.markets()[s.market()])
			switch {
			case block.Trades == 0:
				block = c
			case block.Start != c.Start:
				going = visit(block)
				block = c
			case w.oldest:
				block.merge(&c)
			default:
				c.merge(&block)
				block = c
			}
			return going
		})
		if going && block.Trades > 0 {
			visit(block)
		}
		return err
	}
}

// merge adds the fills of d. Of two fills in one block, d's is the later.
func (c *Candle) merge(d *Candle) {
	if c.Trades == 0 || d.opened < c.opened {
		c.Open, c.opened = d.Open, d.opened
	}
	if d.closed >= c.closed {
		c.Close, c.closed = d.Close, d.closed
	}
	c.High, c.Low, c.Trades = max(c.High, d.High), min(cmp.Or(c.Low, d.Low), d.Low), c.Trades+d.Trades
	c.Volume, c.Value = unit.Lots(wide.Of(c.Volume).Add(wide.Of(d.Volume)).Int64()), wide.Of(c.Value).Add(wide.Of(d.Value)).Micros()
}

func addToCandle(candles map[unit.Market]*Candle, t *Trade, m *genesis.Market) {
	c := candles[t.Market]
	if c == nil {
		c = &Candle{Start: truncate(t.Time, minute)}
		candles[t.Market] = c
	}
	c.merge(new(candleOf(t.Time, &t.Deal, m)))
}

// candleOf is the candle of one fill.
func candleOf(at unit.Time, d *Deal, m *genesis.Market) Candle {
	return Candle{
		Start: at, Open: d.Price, High: d.Price, Low: d.Price, Close: d.Price, opened: at, closed: at,
		Volume: d.Size, Value: wide.Product(d.Size, margin.LotValue(m, d.Price)).Micros(), Trades: 1,
	}
}

// addToStored does not see what the batch already has for that candle.
func (x *Index) addToStored(b *kv.Batch, of series, start unit.Time, part *Candle) error {
	c, key := Candle{Start: start}, of.appendKey(nil, start)
	if err := x.mergeStored(&c, key); err != nil {
		return err
	}
	c.merge(part)
	return b.Set(key, c.encode(), nil)
}

func (c *Candle) encode() []byte {
	b := wire.AppendInt(wire.AppendInt(wire.AppendInt(nil, c.Start), c.opened-c.Start), c.closed-c.Start)
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(wire.AppendInt(b, c.Open), c.High), c.Low), c.Close)
	return wire.AppendUint(wire.AppendInt(wire.AppendInt(b, c.Volume), c.Value), c.Trades)
}

func (c *Candle) decode(value []byte) error {
	r := wire.NewReader(value)
	c.read(r)
	return r.Close()
}

func (c *Candle) read(r *wire.Reader) {
	c.Start = wire.Int[unit.Time](r)
	c.opened, c.closed = c.Start+wire.Int[unit.Time](r), c.Start+wire.Int[unit.Time](r)
	c.Open, c.High, c.Low, c.Close = wire.Int[unit.Ticks](r), wire.Int[unit.Ticks](r), wire.Int[unit.Ticks](r), wire.Int[unit.Ticks](r)
	c.Volume, c.Value, c.Trades = wire.Int[unit.Lots](r), wire.Int[unit.Micros](r), wire.Uint[uint64](r)
}
