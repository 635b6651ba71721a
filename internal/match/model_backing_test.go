package match

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/wide"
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
					taken := trial.Fill(o.x.Account, o.x.Signer, &o.x.Action.Order, min(left, o.Size-o.filled))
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

// beside lists the orders among others that must be able to fill together with o, and o.
func beside(o *modelOrder, others []*modelOrder) []*modelOrder {
	return append(slices.DeleteFunc(slices.Clone(others), func(p *modelOrder) bool {
		sameSide := p.x.Account == o.x.Account && p.Market == o.Market && p.Side == o.Side
		return p == o || !sameSide || p.armed || p.ReduceOnly
	}), o)
}

// couldFill tests some orders of one account and side, taking each to rest at the price given.
func (m *model) couldFill(orders []*modelOrder, priceOf func(*modelOrder) unit.Ticks) bool {
	lots, cost, first := unit.Lots(0), wide.Zero, orders[0]
	for _, o := range orders {
		lots += o.Size - o.filled
		cost = cost.Add(m.draft.MakerCost(o.Market, o.Side, priceOf(o), o.Size-o.filled))
	}
	return m.draft.Trader(first.x.Account).CouldFill(first.Market, first.Side, lots, cost)
}

func (m *model) mayRest(o *modelOrder) bool {
	if o.ReduceOnly {
		return true
	}
	best := o.Price
	for _, p := range m.side(o.Market, o.Side) {
		if o.Side.Accepts(p.Price, best) {
			best = p.Price
		}
	}
	orders := beside(o, m.orders)
	if m.couldFill(orders, func(*modelOrder) unit.Ticks { return best }) {
		return true
	}
	m.adjusted = append(m.adjusted, o.x.Account)
	var lots unit.Lots
	for _, p := range orders {
		lots += p.Size - p.filled
	}
	cost := m.draft.MakerCost(o.Market, o.Side, o.Price, o.Size-o.filled)
	return m.draft.Trader(o.x.Account).CouldFill(o.Market, o.Side, lots, cost)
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
	best := map[[2]int]unit.Ticks{} // by market and side, before any of these drops
	for _, o := range m.where(func(o *modelOrder) bool { return !o.armed }) {
		at := [2]int{int(o.Market), int(o.Side)}
		if best[at] == 0 || o.Side.Accepts(o.Price, best[at]) {
			best[at] = o.Price
		}
	}
	for a := range m.people {
		for _, o := range m.ordersOf(a) {
			if t := m.draft.Trader(a); t == nil || !t.MayTrade(o.x.Signer) {
				m.settle(o, block.Dropped, refusal.KeyNotAllowed)
			}
		}
		if changed[a] {
			m.dropUnbacked(a, func(o *modelOrder) unit.Ticks { return best[[2]int{int(o.Market), int(o.Side)}] })
		}
	}
	for market := range unit.Market(len(m.genesis.Markets)) {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			m.fitReduceOnly(market, side)
		}
	}
}

func (m *model) dropUnbacked(a unit.Address, bestPrice func(*modelOrder) unit.Ticks) {
	open := slices.DeleteFunc(m.ordersOf(a), func(o *modelOrder) bool { return o.armed || o.ReduceOnly })
	ownPrice := func(o *modelOrder) unit.Ticks { return o.Price }
	var kept []*modelOrder
	for _, o := range open {
		if m.couldFill(beside(o, open), bestPrice) || m.couldFill(beside(o, kept), ownPrice) {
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
