package thief

// This file has the gang's moves that wait for a halt, a stop, a spike or a stale market, and the checks that go with them.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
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
		if t.isAboutToFire(&s.Order) && s.Order.Size > envelopes*envelope.MaxActions {
			t.report.Seen["shield"]++
			t.placeInTheWay(member, &s.Order, envelopes)
			return
		}
	}
}

// A wall is a shield of more orders than a block has room for. Its builder has just the equity for them.
const (
	wallEnvelopes = 130
	wallEquity    = 100_000 * unit.USD
)

// wallStop builds one, once in a game, in front of the stop of a richer trader.
func (t *gang) wallStop() {
	for _, s := range t.referee.armedStops() {
		o := &s.Order
		isRicher := t.referee.views[s.account].Equity > 2*wallEquity
		isLarge := o.Size > wallEnvelopes*envelope.MaxActions*t.lotsWorth(o.Market, 2*t.genesis.Rules.MinOrderValue)
		if t.report.Seen["wall"] == 0 && isRicher && isLarge && t.isAboutToFire(o) {
			t.report.Seen["wall"]++
			t.placeInTheWay(t.wallBuilder, o, wallEnvelopes)
		}
	}
}

func (t *gang) isAboutToFire(o *envelope.Order) bool {
	index := t.weather.index(o.Market)
	isDue := !o.IsTWAP() && direction(o.Side)*float64(index-o.TriggerPrice) >= 0
	return isDue && !t.state.CancelOnly() && !t.state.Reopening() && !t.state.Stale(o.Market) && o.Side.Accepts(o.Price, index)
}

// placeInTheWay sends so many full envelopes of small orders, which a stop must meet first.
func (t *gang) placeInTheWay(member player, o *envelope.Order, envelopes int) {
	small := testkit.Place(envelope.Order{
		Market: o.Market, Side: o.Side.Opposite(), Price: t.weather.index(o.Market),
		Size: t.lotsWorth(o.Market, 2*t.genesis.Rules.MinOrderValue), Expiry: t.height,
	})
	for range envelopes {
		t.send(member, slices.Repeat([]envelope.Action{small}, envelope.MaxActions)...)
	}
}

// checkWall is for a stop that the block has cut short. A poorer trader's wall must not have kept it from the honest maker's quote.
func (r *referee) checkWall(s stop, held bool, result *match.Result) {
	builder := r.gang.wallBuilder.address
	metWall := slices.ContainsFunc(result.Fills, func(f block.Fill) bool { return f.Taker.Account == s.account && f.Maker.Account == builder })
	after, _ := result.State.View(s.account)
	if !metWall || after.Equity <= wallEquity {
		return
	}
	for _, quote := range r.matcher.OpenOrders(r.honest.maker.address) {
		o := &quote.Order
		isTooFar := held && !r.isNearIndex(&s.Order, o.Price, result.State.Price(o.Market))
		if !isTooFar && o.Market == s.Order.Market && o.Side != s.Order.Side && s.Order.Side.Accepts(s.Order.Price, o.Price) {
			r.breach(StopsFire, "a wall that took $%v kept the stop of %v, who has $%v, from a quote", wallEquity, s.account, after.Equity)
		}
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

// closeAtALoss has a member hand each position to a friend, at a price that favours the friend. It tries one just within
// the maintenance margin of the index, and one that would leave it half a dollar.
func (t *gang) closeAtALoss(member player) {
	view := t.view(member)
	for _, p := range openPositions(view) {
		side, index := closingSide(p.Size), t.weather.index(p.Market)
		margin := float64(t.genesis.Markets[p.Market].MaintenanceMargin) / unit.Million
		value := t.value(p.Market, index, abs(p.Size))
		fee := float64(t.genesis.Markets[p.Market].TakerFee) / unit.Million
		loss := pick(t.dice, 0.98*margin, float64(view.Equity-unit.USD/2)/float64(value)-fee)
		order := envelope.Order{Market: p.Market, Side: side.Opposite(), Price: moved(index, direction(side)*loss), Size: abs(p.Size)}
		t.cross(t.someMember(), member, order)
	}
}

// staleValue is that of the stale positions in an account's cross pool.
func (r *referee) staleValue(view ledger.AccountView, state *ledger.State) (value unit.Micros) {
	for _, p := range openPositions(view) {
		if !p.Isolated && state.Stale(p.Market) {
			value += r.value(p.Market, state.Price(p.Market), abs(p.Size))
		}
	}
	return value
}

// checkGifts looks at each account whose last fill of the block was at a price that favoured the other side.
// That may give away neither its last dollar, nor what its stale positions could lose.
func (r *referee) checkGifts(b *blockAccounts) {
	last := map[unit.Address]leg{}
	for _, l := range b.legs {
		last[l.pool.account] = l
	}
	for account, l := range last {
		if l.bargain >= 0 {
			continue
		}
		after := b.after[account]
		if left := after.Equity + l.fee; left < unit.USD {
			r.breach(AccountsCostMoney, "a price left %v with $%v", account, left)
		}
		atRisk := r.staleValue(after, b.State)
		if !l.pool.isolated && !b.State.Stale(l.Market) && after.CrossEquity+l.fee < atRisk {
			r.breach(MovesCannotBeCashed, "%v gave $%v away by a price, and has $%v for stale positions worth $%v",
				account, -l.bargain, after.CrossEquity, atRisk)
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
		var wayBack unit.Micros
		for _, p := range openPositions(b.after[account]) {
			if !p.Isolated && !b.State.Stale(p.Market) && !r.state.Stale(p.Market) {
				wayBack += max(r.value(p.Market, b.State.Price(p.Market)-r.state.Price(p.Market), p.Size), 0)
			}
		}
		staleValue := r.staleValue(b.after[account], b.State)
		if equity := b.after[account].CrossEquity; equity < wayBack+staleValue {
			r.breach(MovesCannotBeCashed, "%v added to a position with $%v, where the way back costs $%v and its stale positions are worth $%v",
				account, equity, wayBack, staleValue)
		}
	}
}
