package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A sample weighs the milliseconds since the last block, but at most this part of the
// funding interval. Otherwise the one book that preceded a halt would set the rate.
const heaviestSample = 60

// funding is one market's payments between longs and shorts. Paying only raises
// total. A position's equity counts the rise since it last settled, so no
// account is visited; and as total is in whole micros a lot, the longs pay
// exactly what the shorts receive.
type funding struct {
	total  wide.Int
	carry  int64        // the fraction of a micro not yet in total, over a million FundingPeriods
	sum    unit.Decimal // of this interval's samples, each times its weight
	weight int64        // of them all
	last   unit.Decimal // the premium of the last payment
}

// premium is the weighted mean of this interval's samples, rounded toward zero.
func (f *funding) premium() unit.Decimal { return f.sum / unit.Decimal(max(f.weight, 1)) }

// premiumFor is the premium at which a payment for one interval comes to what is owed for that span.
func (f *funding) premiumFor(span fundingSpan, rules *genesis.Rules) unit.Decimal {
	return f.premium() * unit.Decimal(span.due-span.from) / unit.Decimal(rules.FundingInterval)
}

// A fundingSpan is the time that one payment is for.
type fundingSpan struct{ from, due unit.Time }

// fundingSpanAfter is that of the first payment that falls due after a time.
//
// From protocol 4, intervals count from the Unix epoch, so that payments fall on the hour. Before, they counted from genesis.
// The first payment by the new count is for all the time since the last by the old, which may be more or less than an interval.
func (h *head) fundingSpanAfter(time unit.Time) fundingSpan {
	interval, founded := h.genesis.Rules.FundingInterval, unit.TimeOf(h.genesis.Time)
	spanAt := func(time, start unit.Time) fundingSpan {
		from := time - (time-start)%interval
		return fundingSpan{from, from + interval}
	}
	if h.protocol < genesis.Protocol4 {
		return spanAt(time, founded)
	}
	span := spanAt(time, 0)
	if span.from <= h.protocol4From {
		span.from = spanAt(h.protocol4From, founded).from
	}
	return span
}

func (f *funding) pay(lotValue unit.Micros, span fundingSpan, rules *genesis.Rules) {
	whole, premium := int64(unit.Million*rules.FundingPeriod), f.premiumFor(span, rules)
	owed := wide.Product(lotValue, premium).Mul(int64(rules.FundingInterval)).Add(wide.Of(f.carry))
	paid := wide.Floor(owed, wide.Of[int64](1), wide.Of(whole))
	*f = funding{total: f.total.Add(paid), carry: owed.Sub(paid.Mul(whole)).Int64(), last: premium}
}

// ImpactSize is the order whose average price is m's impact price.
func (d *Draft) ImpactSize(m unit.Market) unit.Lots {
	return unit.Lots(min(max(d.rules.ImpactValue/d.parent.markets[m].mark.Value, 1), unit.Micros(MaxOrderLots)))
}

// IsAtCap reports whether the cap on open interest leaves no room for an order of that size.
func (d *Draft) IsAtCap(m unit.Market) bool { return !d.markets[m].hasRoomFor(d.ImpactSize(m)) }

// enters reports whether this block is the first of a span, counted from genesis.
func (d *Draft) enters(span unit.Time) bool { return d.spansBegun(span) > 0 }

// spansBegun is how many spans, counted from genesis, have begun since the last block.
func (d *Draft) spansBegun(span unit.Time) int64 {
	start := unit.TimeOf(d.genesis.Time)
	return int64((d.time-start)/span - (d.parent.time-start)/span)
}

// samplePremiums runs before the index moves, since the impacts are those of a
// book that has not yet seen the move. Every block takes a sample, so that no moment
// is worth more to a cheat than any other.
func (d *Draft) samplePremiums(impacts []block.Impact) {
	weight := int64(min(d.time-d.parent.time, d.rules.FundingInterval/heaviestSample) / unit.Millisecond)
	if d.parent.shutOut {
		impacts = nil
	}
	next := 0
	for _, impact := range impacts {
		i := int(impact.Market)
		if i < next || i >= len(d.markets) || d.markets[i].stale || d.markets[i].spec.IsSettled() {
			continue
		}
		if premium := d.markets[i].premium(impact, d.rules.MaxPremium); premium != 0 {
			d.markets[i].funding.sum += premium * unit.Decimal(weight)
			d.body.Impacts, next = append(d.body.Impacts, impact), i+1
		}
	}
	for i := range d.markets {
		if m := &d.markets[i]; !m.stale {
			m.funding.weight += weight
		}
	}
}

// mayHaveShutOutTakers reports whether the block's trades have ended with no room for a placement's.
// The orders that rested through such a block were at no risk, so they say nothing of the premium.
// Otherwise a few dollars of wash trades in each block would shield any bid.
//
// A quarter of the room may be kept for triggers, and a little more for other takers. What is left beyond that may be too little for a large request.
func (d *Draft) mayHaveShutOutTakers() bool {
	return d.CancelOnly() || d.settling() || d.TradeRoom() <= maxTradeRoom/3 || d.RequestRoom() <= maxRequestRoom/3
}

// premium is how far the index lies outside the impact prices, as a share of it.
func (m *market) premium(impact block.Impact, limit unit.Decimal) unit.Decimal {
	share := func(gap unit.Ticks) unit.Decimal {
		return min(unit.Decimal(wide.Floor(wide.Of(gap), margin.Million, wide.Of(m.index)).Int64()), limit)
	}
	switch {
	case impact.Bid > m.index:
		return share(impact.Bid - m.index)
	case impact.Ask > 0 && impact.Ask < m.index:
		return -share(m.index - impact.Ask)
	}
	return 0
}

func (d *Draft) payFunding() {
	for i := range d.markets {
		m := &d.markets[i]
		if m.stale {
			continue // a payment could bankrupt a position that cannot be closed at a true price
		}
		m.funding.pay(m.mark.Value, d.fundingSpanAfter(d.parent.time), d.rules)
		m.mark.Funding = m.funding.total
	}
}

func (f *funding) append(b []byte) []byte {
	b = wire.AppendInt(f.total.Append(b), f.carry)
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(b, f.sum), f.weight), f.last)
}

func (f *funding) read(r *wire.Reader) {
	f.total, f.carry = wide.Read(r), wire.Int[int64](r)
	f.sum, f.weight, f.last = wire.Int[unit.Decimal](r), wire.Int[int64](r), wire.Int[unit.Decimal](r)
}
