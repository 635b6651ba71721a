package margin

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Position is an account's holding in one market, and its settings there,
// which outlast the holding, as does its total of funding.
// With no Size it has no Cost, Funding or Margin.
type Position struct {
	Market   unit.Market
	Leverage uint16 // 0 for the most that the market allows
	Isolated bool
	Size     unit.Lots
	Cost     wide.Int // what was paid for Size; negative for a short
	Funding  wide.Int // the market's Mark.Funding when it was last settled
	Margin   wide.Int // an isolated position's own balance

	FundingPaid FundingPaid
}

// FundingPaid is the funding that a position has settled, and is negative if it has received
// more than it has paid. No rule reads it. It is in the ledger so that every validator can
// tell a trader the totals, however little history it has.
type FundingPaid struct {
	SinceOpen unit.Micros // since the position was opened or turned round
	AllTime   unit.Micros
}

// With is f after one more payment.
func (f FundingPaid) With(payment wide.Int) FundingPaid {
	return FundingPaid{
		SinceOpen: wide.Of(f.SinceOpen).Add(payment).Micros(),
		AllTime:   wide.Of(f.AllTime).Add(payment).Micros(),
	}
}

// IsBlank reports whether p has no size, no setting and no total of funding, and so need not be kept.
func (p *Position) IsBlank() bool { return p.Size == 0 && *p == Position{Market: p.Market} }

// Lots is the size without its sign.
func (p *Position) Lots() unit.Lots { return max(p.Size, -p.Size) }

// ClosingSide is the side on which the position is reduced.
func (p *Position) ClosingSide() unit.Side {
	if p.Size > 0 {
		return unit.Sell
	}
	return unit.Buy
}

// ReducedBy reports whether a change of size shrinks the position without turning it round.
func (p *Position) ReducedBy(change unit.Lots) bool {
	return (change < 0) == (p.Size > 0) && max(change, -change) <= p.Lots()
}

// Unrealised is the profit of closing at the index.
func (p *Position) Unrealised(m *Mark) wide.Int { return wide.Product(p.Size, m.Value).Sub(p.Cost) }

// FundingOwed is the funding not yet settled, and negative if it is to be received.
func (p *Position) FundingOwed(m *Mark) wide.Int { return m.Funding.Sub(p.Funding).Mul(int64(p.Size)) }

// Health is what the position adds to its pool.
func (p *Position) Health(m *Mark) (h Health) {
	h.Include(p, m)
	return h
}

// Equity is that of Health.
func (p *Position) Equity(m *Mark) wide.Int {
	return p.Margin.Add(p.Unrealised(m)).Sub(p.FundingOwed(m))
}

// value gives the fields of Health apart, so that they stay in registers. A Health is too large for that,
// and to copy one that has just been written stalls the processor for longer than the arithmetic takes.
func (p *Position) value(m *Mark) (equity, unrealised, initial, maintenance wide.Int) {
	if lots := p.Lots(); m.plain(lots) { // as nearly all are; it spares two calls
		initial = wide.Product(lots, max(m.initialAt(p.Leverage), m.volatilityFor(p.Size)))
		maintenance = wide.Product(lots, m.Maintenance)
	} else {
		initial, maintenance = wide.Max(m.InitialOf(lots, p.Leverage), m.VolatilityOf(p.Size)), m.MaintenanceOf(lots)
	}
	unrealised = p.Unrealised(m)
	return p.Margin.Add(unrealised).Sub(p.FundingOwed(m)), unrealised, initial, maintenance
}

// Include adds a position's Health to h.
func (h *Health) Include(p *Position, m *Mark) {
	equity, unrealised, initial, maintenance := p.value(m)
	h.Equity, h.Unrealised = h.Equity.Add(equity), h.Unrealised.Add(unrealised)
	h.Initial, h.Maintenance = h.Initial.Add(initial), h.Maintenance.Add(maintenance)
}

// Exclude reverses Include.
func (h *Health) Exclude(p *Position, m *Mark) {
	equity, unrealised, initial, maintenance := p.value(m)
	h.Equity, h.Unrealised = h.Equity.Sub(equity), h.Unrealised.Sub(unrealised)
	h.Initial, h.Maintenance = h.Initial.Sub(initial), h.Maintenance.Sub(maintenance)
}

// Excess is Health's equity less its maintenance margin, at a fraction of the cost.
func (p *Position) Excess(m *Mark) wide.Int { return p.Equity(m).Sub(m.MaintenanceOf(p.Lots())) }

// Trade changes the size at so much a lot. It returns the profit realised and the funding
// that it has settled, for the caller to add to the pool's balance and to take from it.
// Rounding moves money only between that balance and Cost, never out of equity.
func (p *Position) Trade(m *Mark, change unit.Lots, lotValue unit.Micros) (realised, owed wide.Int) {
	size := p.Size + change
	paid := p.Cost.Add(wide.Product(change, lotValue))
	cost := paid
	switch {
	case p.ReducedBy(change):
		cost = wide.Floor(p.Cost, wide.Of(max(size, -size)), wide.Of(p.Lots()))
	case (size > 0) != (p.Size > 0):
		cost = wide.Product(size, lotValue)
	}
	realised, owed = cost.Sub(paid), p.FundingOwed(m)
	p.FundingPaid = p.FundingPaid.With(owed)
	if ends := size == 0 || (size > 0) != (p.Size > 0); ends {
		p.FundingPaid.SinceOpen = 0
	}
	p.Size, p.Cost, p.Funding = size, cost, m.Funding
	if size == 0 {
		p.Funding = wide.Zero
	}
	return realised, owed
}

// Append encodes p. A block encodes every position of each account that it changes, so this takes the fast way.
func (p *Position) Append(b []byte) []byte {
	b, at := wire.Room(b, 12)
	at = wire.PutUint(b, at, uint64(p.Market))
	at = wire.PutUint(b, at, uint64(p.Leverage))
	if b[at] = 0; p.Isolated {
		b[at] = 1
	}
	at = wire.PutUint(b, at+1, wire.Zigzag(int64(p.Size)))
	low, high := p.Cost.Varints()
	at = wire.PutUint(b, wire.PutUint(b, at, low), high)
	low, high = p.Funding.Varints()
	at = wire.PutUint(b, wire.PutUint(b, at, low), high)
	low, high = p.Margin.Varints()
	at = wire.PutUint(b, wire.PutUint(b, at, low), high)
	at = wire.PutUint(b, at, wire.Zigzag(int64(p.FundingPaid.SinceOpen)))
	return b[:wire.PutUint(b, at, wire.Zigzag(int64(p.FundingPaid.AllTime)))]
}

// Read decodes p.
func (p *Position) Read(r *wire.Reader) {
	p.Market, p.Leverage, p.Isolated = wire.Uint[unit.Market](r), wire.Uint[uint16](r), r.Bool()
	p.Size, p.Cost, p.Funding, p.Margin = wire.Int[unit.Lots](r), wide.Read(r), wide.Read(r), wide.Read(r)
	p.FundingPaid.SinceOpen = wire.Int[unit.Micros](r)
	p.FundingPaid.AllTime = wire.Int[unit.Micros](r)
}
