package match

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This is the model's part for "What may rest" and for the impact prices in docs/trading.md.

func (m *model) impacts() (impacts []block.Impact) {
	for market := range unit.Market(len(m.genesis.Markets)) {
		var prices [2]unit.Ticks
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			size, cost := m.draft.ImpactSize(market), unit.Lots(0)
			left, trial := size, m.draft.Trial()
			for _, o := range m.side(market, side) {
				if o.seasoned && o.Size-o.filled >= size/impactParts && left > 0 {
					taken := trial.Fill(&o.x.Excerpt, min(left, o.Size-o.filled))
					left -= taken
					cost += taken * unit.Lots(o.Price)
				}
			}
			if left == 0 {
				prices[side] = unit.Ticks((cost + unit.Lots(side)*(size-1)) / size)
			}
		}
		// The ledger drops a side that is no better than the index, unless the other side is.
		if index := m.draft.Price(market); prices[unit.Buy] > index {
			impacts = append(impacts, block.Impact{Market: market, Bid: prices[unit.Buy]})
		} else if prices[unit.Sell] < index {
			impacts = append(impacts, block.Impact{Market: market, Ask: prices[unit.Sell]})
		}
	}
	for _, o := range m.orders {
		o.seasoned = true
	}
	return impacts
}

// backed reports whether o could fill together with those of others that are on its side.
func (m *model) backed(o *modelOrder, others []*modelOrder) bool {
	lots := o.Size - o.filled
	for _, p := range others {
		if p.x.Account == o.x.Account && p.Market == o.Market && p.Side == o.Side && !p.armed && !p.ReduceOnly {
			lots += p.Size - p.filled
		}
	}
	return o.ReduceOnly || m.draft.Trader(o.x.Account).CouldFill(o.Market, o.Side, lots)
}

func (m *model) dropUnfillable() {
	changed := maps.Clone(m.poorer)
	for _, a := range m.adjusted {
		changed[a] = true
	}
	m.adjusted = nil
	for _, f := range m.draft.Fills() {
		if f.Kind == block.Deleverage {
			changed[f.Maker.Account], changed[f.Taker.Account] = true, true
		}
	}
	for a := range m.people {
		for _, o := range m.ordersOf(a) {
			if t := m.draft.Trader(a); t == nil || !t.MayTrade(o.x.Signer) {
				m.settle(o, block.Dropped, refusal.KeyNotAllowed)
			}
		}
		if changed[a] {
			m.dropUnbacked(a)
		}
	}
	for market := range unit.Market(len(m.genesis.Markets)) {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			m.fitReduceOnly(market, side)
		}
	}
}

func (m *model) dropUnbacked(a unit.Address) {
	open := slices.DeleteFunc(m.ordersOf(a), func(o *modelOrder) bool { return o.armed })
	var kept []*modelOrder
	for i, o := range open {
		if m.backed(o, slices.Concat(open[:i], open[i+1:])) || m.backed(o, kept) {
			kept = append(kept, o)
		} else {
			m.settle(o, block.Dropped, refusal.InsufficientMargin)
			m.seen["unbacked"]++
		}
	}
}

func (m *model) fitReduceOnly(market unit.Market, side unit.Side) {
	promised := map[unit.Address]unit.Lots{}
	for _, o := range m.side(market, side) {
		if !o.ReduceOnly {
			continue
		}
		free := -side.Signed(m.draft.Trader(o.x.Account).Position(market)) - promised[o.x.Account]
		if free <= 0 {
			m.settle(o, block.Dropped, refusal.NothingToReduce)
			continue
		}
		if o.Size-o.filled > free {
			o.Size = o.filled + free
			m.seen["cut"]++
		}
		promised[o.x.Account] += o.Size - o.filled
	}
}
