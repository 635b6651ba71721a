package history

import (
	"context"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Deal is what the two parties to a fill have in common.
type Deal struct {
	Kind      block.FillKind
	Market    unit.Market
	TakerSide unit.Side
	Price     unit.Ticks
	Size      unit.Lots
}

// Trade is a fill as the market sees it.
type Trade struct {
	Place
	Deal
	Maker, Taker unit.Address
}

// Fill is a fill as one of its parties sees it.
type Fill struct {
	Place
	Deal
	block.Party
	Taker bool
	// Detailed is false, and Effect zero, if the archive had the block's fills without its notes.
	Detailed bool
	ledger.Effect
}

// Side is that on which the account traded.
func (f *Fill) Side() unit.Side {
	if f.Taker {
		return f.TakerSide
	}
	return f.TakerSide.Opposite()
}

// mayBeSlice reports whether this validator cannot tell if the fill was of a TWAP.
func (f *Fill) mayBeSlice() bool {
	return !f.Detailed && f.Taker && f.Kind == block.Trade && !f.IsForWithdrawal()
}

// IsForWithdrawal reports whether the account is a vault, and closed a position for a holder who withdrew.
func (f *Fill) IsForWithdrawal() bool { return f.Kind == block.Trade && f.Order == 0 }

// Fills lists an account's fills.
func (x *Index) Fills(ctx context.Context, account unit.Address, p Page) (List[Fill], error) {
	return x.listFills(ctx, series{accountFills, account}, p)
}

func (x *Index) listFills(ctx context.Context, of series, p Page) (List[Fill], error) {
	return list(ctx, x.fills, p, func(at Place, r *wire.Reader) Fill {
		f := Fill{Place: Place{at.Height, at.Time, at.Sequence / 2}, Taker: at.Sequence%2 == 1, Deal: readDeal(r)}
		f.Party = block.Party{Account: of.subject, Order: readID(r, at), Fee: wire.Int[unit.Micros](r)}
		if f.Detailed = r.Bool(); f.Detailed {
			f.Effect.Read(r)
		}
		return f
	}, of)
}

// FillOf is a trade as one of its parties sees it.
func (x *Index) FillOf(ctx context.Context, t *Trade, isTaker bool) (Fill, error) {
	party, next := t.Maker, (&Fill{Place: t.Place, Taker: isTaker}).entryPlace()
	if next.Sequence++; isTaker {
		party = t.Taker
	}
	l, err := x.Fills(ctx, party, Page{From: t.Time, To: t.Time, Limit: 1, After: cursorOf(next)})
	if err != nil {
		return Fill{}, err
	}
	if len(l.Items) == 0 || l.Items[0].Place != t.Place || l.Items[0].Taker != isTaker {
		return Fill{}, refusal.Errorf(refusal.NotKept, "this node has lost the parties' fills of block %d; ask another", t.Height)
	}
	return l.Items[0], nil
}

// Trades lists a market's fills.
func (x *Index) Trades(ctx context.Context, market unit.Market, p Page) (List[Trade], error) {
	return list(ctx, x.fills, p, func(at Place, r *wire.Reader) Trade {
		t := Trade{Place: at, Deal: readDeal(r)}
		r.Fill(t.Maker[:])
		r.Fill(t.Taker[:])
		return t
	}, inMarket(marketTrades, market))
}

func (x *Index) readFills(r *archive.Record) (func(*segment), error) {
	b, err := x.describe(r)
	return func(g *segment) {
		for i := range r.Fills {
			t, maker, taker := b.trade(uint32(i)), b.fill(uint32(i), false), b.fill(uint32(i), true)
			g.addTrade(&t)
			g.addFill(&maker)
			g.addFill(&taker)
			if borrowed := x.fills.borrowed; !borrowed.cover(t.Time, hourCandles) {
				addToCandle(g.candles, &t, &x.markets()[t.Market])
			} else if !borrowed.cover(t.Time, minuteCandles) {
				addToCandle(g.minutesOnly, &t, &x.markets()[t.Market])
			}
		}
	}, err
}

func (g *segment) addTrade(t *Trade) {
	g.add(g.chunk(inMarket(marketTrades, t.Market)), t.Place, append(append(t.Deal.append(g.scratch[:0]), t.Maker[:]...), t.Taker[:]...))
}

// entryPlace numbers a fill's two sides apart, so that no two entries of a series share a place.
func (f *Fill) entryPlace() Place {
	at := Place{f.Height, f.Time, 2 * f.Sequence}
	if f.Taker {
		at.Sequence++
	}
	return at
}

// Cursor is the After of the page that goes on from the fill.
func (f Fill) Cursor() []byte { return cursorOf(f.entryPlace()) }

func (g *segment) addFill(f *Fill) {
	at := f.entryPlace()
	b := wire.AppendInt(appendID(f.Deal.append(g.scratch[:0]), f.Order, at), f.Fee)
	if b = wire.AppendBool(b, f.Detailed); f.Detailed {
		b = f.Effect.Append(b)
	}
	g.add(g.chunk(series{accountFills, f.Account}), at, b)
	if f.Slice || f.mayBeSlice() {
		g.add(g.chunk(series{sliceFills, f.Account}), at, b)
	}
}

func (d *Deal) append(b []byte) []byte {
	b = wire.AppendUint(append(b, byte(d.Kind)<<1|byte(d.TakerSide)), d.Market)
	return wire.AppendInt(wire.AppendInt(b, d.Price), d.Size)
}

func readDeal(r *wire.Reader) Deal {
	first := wire.Uint[uint8](r)
	return Deal{block.FillKind(first >> 1), wire.Uint[unit.Market](r), unit.Side(first & 1), wire.Int[unit.Ticks](r), wire.Int[unit.Lots](r)}
}

// appendID writes an ID as its age, which takes half the bytes.
func appendID(b []byte, id unit.ID, at Place) []byte { return wire.AppendInt(b, at.Time-id.Time()) }

func readID(r *wire.Reader, at Place) unit.ID { return unit.ID(at.Time - wire.Int[unit.Time](r)) }
