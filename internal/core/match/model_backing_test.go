package match

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This is the model's part for "What may rest" and for the impact prices in docs/trading.

func (m *model) impacts() (impacts []block.Impact) {
	for market := range unit.Market(len(m.genesis.Markets)) {
		var prices [2]unit.Ticks
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			size, cost := m.draft.ImpactSize(market), unit.Lots(0)
			left, trial := size, m.draft.Trial()
			resting := m.side(market, side)
			for _, o := range resting {
				isSibling := func(other *modelOrder) bool {
					isExitInABracket := o.ReduceOnly && o.bracket != 0
					return isExitInABracket && other != o && other.bracket == o.bracket && other.x.Account == o.x.Account
				}
				if o.seasoned && o.Size-o.filled >= size/impactParts && left > 0 && !slices.ContainsFunc(resting, isSibling) {
					taken := trial.Fill(o.x.Account, o.x.Signer, &o.x.Action.Order, min(left, o.Size-o.filled))
					left -= taken
					cost += taken * unit.Lots(o.Price)
				}
			}
			if left == 0 && !side.Accepts(m.draft.Price(market), resting[0].Price) {
				prices[side] = unit.Ticks((cost + unit.Lots(side)*(size-1)) / size)
			}
		}
		before := m.measured[market]
		m.measured[market] = prices
		bid, ask := min(prices[unit.Buy], before[unit.Buy]), max(prices[unit.Sell], before[unit.Sell])
		if index := m.draft.Price(market); bid > index {
			impacts = append(impacts, block.Impact{Market: market, Bid: bid})
		} else if ask < index && min(prices[unit.Sell], before[unit.Sell]) > 0 {
			impacts = append(impacts, block.Impact{Market: market, Ask: ask})
		}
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

func lotsLeft(orders []*modelOrder) (lots unit.Lots) {
	for _, o := range orders {
		lots += o.Size - o.filled
	}
	return lots
}

// surelyBacks tests lots of o's account and side, taking them all to rest at one price.
func (m *model) surelyBacks(o *modelOrder, lots unit.Lots, price unit.Ticks) bool {
	cost := m.draft.MakerCost(o.Market, o.Side, price, lots)
	return m.draft.Trader(o.x.Account).SurelyBacks(o.Market, o.Side, lots, cost)
}

// noteLeaving has the account of a resting order that has ended tested again, if its others may have needed it.
func (m *model) noteLeaving(o *modelOrder) {
	t := m.draft.Trader(o.x.Account)
	if o.armed || o.ReduceOnly || t == nil || o.Side.Signed(t.Position(o.Market)) >= 0 {
		return
	}
	others := lotsLeft(beside(o, m.open())) - (o.Size - o.filled)
	if others > 0 && !m.surelyBacks(o, others, m.draft.BandEdge(o.Market, o.Side)) {
		m.adjusted = append(m.adjusted, o.x.Account)
	}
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
	if m.hasApproved[o.x.Account] {
		best = m.draft.BandEdge(o.Market, o.Side)
	}
	lots := lotsLeft(beside(o, m.open()))
	if m.surelyBacks(o, lots, best) {
		return true
	}
	m.adjusted = append(m.adjusted, o.x.Account)
	cost := m.draft.MakerCost(o.Market, o.Side, o.Price, o.Size-o.filled)
	return m.draft.Trader(o.x.Account).CouldFill(o.Market, o.Side, lots, cost)
}

func (m *model) dropUnfillable() {
	for a := range m.people {
		for _, o := range m.ordersOf(a) {
			if t := m.draft.Trader(a); t == nil || !t.MayTrade(o.x.Signer) {
				m.settle(o, block.Dropped, refusal.KeyNotAllowed)
			}
		}
	}
	changed := maps.Clone(m.poorer)
	for _, a := range m.adjusted {
		changed[a] = true
	}
	for a := range changed {
		for market := range unit.Market(len(m.genesis.Markets)) {
			m.dropUnbacked(a, market, unit.Buy)
			m.dropUnbacked(a, market, unit.Sell)
		}
	}
	m.adjusted = nil
	for market := range unit.Market(len(m.genesis.Markets)) {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			m.fitReduceOnly(market, side)
		}
	}
}

// dropUnbacked takes no shortcut: it tries every order, however rich its account.
func (m *model) dropUnbacked(a unit.Address, market unit.Market, side unit.Side) {
	orders := slices.DeleteFunc(m.side(market, side), func(o *modelOrder) bool { return o.x.Account != a || o.ReduceOnly })
	if len(orders) == 0 {
		return
	}
	sweep := m.draft.Trader(a).Sweep(market, side)
	for _, o := range orders {
		code := sweep.Fill(o.Price, o.Size-o.filled)
		if code != refusal.None {
			m.settle(o, block.Dropped, code)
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
