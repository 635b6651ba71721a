package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// market is what the ledger keeps of one market.
type market struct {
	index        unit.Ticks
	stale        bool
	opened       bool // it has had an index from the validators, and not only the genesis's price
	openInterest unit.Lots
	funding      funding
	highs, lows  peaks // lows holds negated prices

	// The range of the index in this period and in the last. See volatility.go.
	thisRange, lastRange priceRange

	// move is what one long lot gained when the index and funding last changed.
	move unit.Micros
	// insuranceUsed is the part of InsurancePerDay that is not yet available again.
	insuranceUsed unit.Micros
	// paidIn is all fees and liquidation charges paid here, less what the fund has paid here.
	paidIn wide.Int

	// These follow from genesis and from the fields above.
	spec     *genesis.Market
	mark     margin.Mark
	maxPrice unit.Ticks
	band     unit.Ticks // how far from the index a trade may be
	// isRiskless says that a decree has fixed the price. The positions that wait to be closed need no margin, and are not liquidated.
	isRiskless bool
}

// setIndex also brings the derived fields up to date, except for the volatility margins.
func (m *market) setIndex(index unit.Ticks) {
	m.maxPrice = m.spec.MaxPrice()
	m.index = min(index, m.maxPrice)
	m.mark = m.markAt(m.index)
	m.band = m.shareOfIndex(m.spec.Band)
}

// markAt is the one that another index would give, with no volatility margins.
func (m *market) markAt(index unit.Ticks) margin.Mark {
	mark := margin.NewMark(m.spec, index, m.funding.total)
	if m.isRiskless {
		mark.Waive()
	}
	return mark
}

// shareOfIndex is rounded down.
func (m *market) shareOfIndex(rate unit.Decimal) unit.Ticks { return shareOfPrice(m.index, rate) }

func shareOfPrice(price unit.Ticks, rate unit.Decimal) unit.Ticks {
	return unit.Ticks(wide.Floor(wide.Of(price), wide.Of(rate), margin.Million).Int64())
}

// slippage is how much worse than the index a price is for that side.
func (m *market) slippage(side unit.Side, price unit.Ticks) unit.Ticks {
	if side == unit.Sell {
		return m.index - price
	}
	return price - m.index
}

// losersClose is the side on which the positions that lost in the last move are closed.
func (m *market) losersClose() unit.Side {
	if m.move > 0 {
		return unit.Buy
	}
	return unit.Sell
}

// hasRoomFor reports whether the open interest may change by so many lots. It may
// always fall, also when a rise of the index has taken its value over the cap.
func (m *market) hasRoomFor(added unit.Lots) bool {
	if added <= 0 {
		return true
	}
	lots := m.openInterest + added
	return lots <= genesis.MaxOpenInterest && !wide.Of(m.spec.OpenInterestCap).Less(wide.Product(lots, m.mark.Value))
}

// insurable is the most that the fund may pay toward this market's bankruptcies now. Anyone
// can arrange a bankruptcy with two accounts and wait for a gap. So the fund pays no more than
// traders have paid here, and such a pair can at best win back its own fees and other people's.
func (m *market) insurable() wide.Int {
	return wide.Min(m.paidIn, wide.Of(m.spec.InsurancePerDay-m.insuranceUsed))
}

func (m *market) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendBool(wire.AppendInt(b, m.index), m.stale), m.openInterest)
	b = wire.AppendInt(wire.AppendInt(wire.AppendBool(b, m.opened), m.move), m.insuranceUsed)
	b = m.paidIn.Append(b)
	b = m.lastRange.append(m.thisRange.append(b))
	return wire.AppendList(wire.AppendList(m.funding.append(b), m.highs), m.lows)
}

func (m *market) read(r *wire.Reader, spec *genesis.Market) {
	m.spec = spec
	m.index, m.stale, m.openInterest = wire.Int[unit.Ticks](r), r.Bool(), wire.Int[unit.Lots](r)
	m.opened = r.Bool()
	m.move = wire.Int[unit.Micros](r)
	m.insuranceUsed = wire.Int[unit.Micros](r)
	m.paidIn = wide.Read(r)
	m.thisRange.read(r, spec.MaxPrice())
	m.lastRange.read(r, spec.MaxPrice())
	m.funding.read(r)
	m.highs, m.lows = wire.List[peak](r, maxPeaks), wire.List[peak](r, maxPeaks)
	if m.index < 1 || m.index > spec.MaxPrice() {
		r.Fail("index %d is out of range", m.index)
		return
	}
	m.setIndex(m.index)
	m.setVolatilityMargins()
}
