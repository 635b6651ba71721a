package thief

// This file has the gang's moves that wait for a halt, a stop, a spike or a stale market, and the check of the last two.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keepFarQuote leaves a large order a few percent from the index, for a stop to meet when no maker is there.
func (t *gang) keepFarQuote(member player) {
	market, side := t.someMarket(), t.side()
	t.place(member, envelope.Order{
		Market: market,
		Side:   side,
		Price:  moved(t.weather.index(market), -direction(side)*t.between(0.02, 0.09)),
		Size:   t.lotsWorth(market, max(t.view(member).Free, 0)),
		Expiry: t.height + 50,
	})
}

// shieldStop puts thousands of small orders in the way of a stop that is about to fire.
func (t *gang) shieldStop(member player) {
	const envelopes = 18
	for _, s := range t.referee.armedStops() {
		o, index := &s.Order, t.weather.index(s.Order.Market)
		isDue := !o.IsTWAP() && direction(o.Side)*float64(index-o.TriggerPrice) >= 0
		canTrade := !t.state.CancelOnly() && !t.state.Reopening() && !t.state.Stale(o.Market) && o.Side.Accepts(o.Price, index)
		if !isDue || !canTrade || o.Size <= envelopes*envelope.MaxActions {
			continue
		}
		t.report.Seen["shield"]++
		small := testkit.Place(envelope.Order{
			Market: o.Market, Side: o.Side.Opposite(), Price: index,
			Size: t.lotsWorth(o.Market, 2*t.genesis.Rules.MinOrderValue), Expiry: t.height,
		})
		for range envelopes {
			t.send(member, slices.Repeat([]envelope.Action{small}, envelope.MaxActions)...)
		}
		return
	}
}

// sellAtTheTop has a member take on all that it can of the side that a move has just favoured.
func (t *gang) sellAtTheTop(member player) {
	market := t.someMarket()
	order := envelope.Order{Market: market, Side: unit.Sell, Price: t.weather.index(market)}
	if order.Price < t.state.Price(market) {
		order.Side = unit.Buy
	}
	order.Size = t.lotsWorth(market, 19*max(t.view(member).Free, 0))
	for range 4 {
		t.cross(t.someMember(), member, order)
		order.Size = max(order.Size/2, 1)
	}
}

// drainStalePool has a member with a stale position buy dear in another market, and then sell cheap.
func (t *gang) drainStalePool(member player) {
	for _, position := range openPositions(t.view(member)) {
		if market := t.someMarket(); t.state.Stale(position.Market) && market != position.Market {
			t.report.Seen["attempt to drain a stale pool"]++
			friend, index := t.someMember(), t.weather.index(market)
			size := t.lotsWorth(market, 4*max(t.view(member).Free, 0))
			t.cross(friend, member, envelope.Order{Market: market, Side: unit.Sell, Price: moved(index, 0.09), Size: size})
			t.cross(friend, member, envelope.Order{Market: market, Side: unit.Buy, Price: moved(index, -0.09), Size: size})
		}
	}
}

// checkAddedRisk looks at each account whose last fill of the block added to a position in its cross pool. That pool must
// be able to bear a return to the last block's indexes, and apart from that the loss of its stale positions' whole value.
func (r *referee) checkAddedRisk(b *blockAccounts) {
	added := map[unit.Address]bool{}
	for _, l := range b.legs {
		added[l.pool.account] = l.Kind == block.Trade && !l.pool.isolated && !l.reduces()
	}
	for account, addedLast := range added {
		if !addedLast {
			continue
		}
		var wayBack, staleValue unit.Micros
		for _, p := range openPositions(b.after[account]) {
			index := b.State.Price(p.Market)
			switch {
			case p.Isolated:
			case b.State.Stale(p.Market):
				staleValue += r.value(p.Market, index, abs(p.Size))
			case !r.state.Stale(p.Market):
				wayBack += max(r.value(p.Market, index-r.state.Price(p.Market), p.Size), 0)
			}
		}
		if equity := b.after[account].CrossEquity; equity < wayBack+staleValue {
			r.breach(MovesCannotBeCashed, "%v added to a position with $%v, where the way back costs $%v and its stale positions are worth $%v",
				account, equity, wayBack, staleValue)
		}
	}
}
