package thief

// This file checks that what the book shows could really fill. It does so by trying: a rich
// account takes it all in a trial block, at unchanged prices, and the block is then thrown away.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// checkDepth tries one side of one market, as far as its best few prices.
func (r *referee) checkDepth() {
	market, side := r.someMarket(), r.side()
	levels, asks := r.matcher.Depth(market, 1+r.IntN(3))
	if side == unit.Buy {
		levels = asks
	}
	if len(levels) == 0 {
		return
	}
	order := envelope.Order{Market: market, Side: side, Price: levels[len(levels)-1].Price}
	for _, level := range levels {
		order.Size += level.Size
	}
	p := r.probe(order)
	if !p.conclusive {
		return
	}
	r.report.Seen["probe of the depth"]++
	if p.filled+r.excusedLots(order, p.trial) < order.Size {
		r.breach(DepthIsReal, "market %d showed %d lots to %v, of which %d could fill",
			market, order.Size, side, p.filled)
	}
}

// A quoter is one account on one side of one market.
type quoter struct {
	account unit.Address
	market  unit.Market
	side    unit.Side
}

// noteTestedMargins keeps track of whose orders the book has tested at the present prices.
// The rules are in "What may rest" in docs/trading/orders.md.
func (r *referee) noteTestedMargins(result *match.Result) {
	for market := range unit.Market(len(r.genesis.Markets)) {
		before, after := r.state.Market(market), result.State.Market(market)
		if before.Price != after.Price || before.FundingTotal != after.FundingTotal {
			clear(r.testedAccounts)
			clear(r.testedQuoters)
		}
	}
	for _, fill := range result.Fills {
		r.testedAccounts[fill.Maker.Account] = true
		r.testedAccounts[fill.Taker.Account] = true
	}
	for _, x := range result.Body.Actions {
		switch x.Action.Kind {
		case envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount, envelope.SetLeverage, envelope.MoveMargin, envelope.OpenVault, envelope.VaultDeposit:
			r.testedAccounts[x.Account] = true
		}
	}
	for _, statement := range result.Statements {
		for i, outcome := range statement.Outcomes {
			if terms := result.Terms[int(statement.First)+i]; outcome.Status == block.Resting && !terms.ReduceOnly {
				r.testedQuoters[quoter{statement.Account, terms.Market, terms.Side}] = true
			}
		}
	}
}

// shownTo lists an account's resting orders that are within a taker's limit.
func (r *referee) shownTo(taker envelope.Order, account unit.Address) []match.OpenOrder {
	return slices.DeleteFunc(r.matcher.OpenOrders(account), func(o match.OpenOrder) bool {
		facesTaker := o.Status() == block.Resting && o.Order.Market == taker.Market && o.Order.Side != taker.Side
		return !facesTaker || !taker.Side.Accepts(taker.Price, o.Order.Price)
	})
}

// fillsBeforeCrumbs is half of the orders that one placement may meet. After those it may drop small ones.
const fillsBeforeCrumbs = 1024

// isCrumb reports whether an order is within the fixed bounds on those that a taker may drop, and its owner no richer than the prober.
func (r *referee) isCrumb(owner unit.Address, o match.OpenOrder) bool {
	view, _ := r.state.View(owner)
	equity := view.Equity
	isSmall := r.value(o.Order.Market, o.Order.Price, o.Order.Size-o.Filled) < 1000*unit.USD
	isThin := equity < 250*unit.USD*unit.Micros(len(r.matcher.OpenOrders(owner)))
	prober, _ := r.state.View(r.prober.address)
	return isSmall && isThin && equity <= prober.Equity
}

// excusedLots sums what a taker could not get from the orders that it met in a trial, for the
// reasons for which docs/trading/orders.md lets the depth overstate, and for no others.
func (r *referee) excusedLots(taker envelope.Order, trial *match.Result) (lots unit.Lots) {
	for _, statement := range trial.Statements {
		maker := quoter{statement.Account, taker.Market, taker.Side.Opposite()}
		shown := r.shownTo(taker, maker.account)
		for _, o := range shown {
			outcome, _ := lastOutcome(trial, maker.account, o.ID)
			wasCrumb := outcome.Reason == refusal.BlockFull && len(trial.Fills) >= fillsBeforeCrumbs && r.isCrumb(maker.account, o)
			if r.isPartyToSettlement(maker.account, outcome, trial) {
				lots += o.Order.Size - max(o.Filled, outcome.Filled)
			} else if outcome.Status.Ends() && (wasCrumb || r.isExcused(maker, shown, outcome)) {
				lots += o.Order.Size - outcome.Filled
			}
		}
	}
	return lots
}

// isPartyToSettlement reports whether a settlement that was under way had yet to close a position of the owner of an order with that outcome.
func (r *referee) isPartyToSettlement(owner unit.Address, outcome block.Outcome, trial *match.Result) bool {
	isHandover := func(f block.Fill) bool {
		return f.Kind == block.Deleverage && (f.Maker.Account == owner || f.Taker.Account == owner)
	}
	return r.state.Funds().Settling && (outcome.Reason == refusal.Settling || slices.ContainsFunc(trial.Fills, isHandover))
}

func (r *referee) isExcused(maker quoter, shown []match.OpenOrder, outcome block.Outcome) bool {
	hasReduceOnly := slices.ContainsFunc(shown, func(o match.OpenOrder) bool { return o.Order.ReduceOnly })
	hasOthers := slices.ContainsFunc(shown, func(o match.OpenOrder) bool { return !o.Order.ReduceOnly })
	positionCountsTwice := hasReduceOnly && hasOthers
	switch outcome.Reason {
	case refusal.InsufficientMargin, refusal.VaultLimit:
		tested := r.testedAccounts[maker.account] || r.testedQuoters[maker]
		return !tested || hasReduceOnly
	case refusal.NothingToReduce, refusal.PositionClosed:
		return positionCountsTwice
	case refusal.StalePrices:
		return true
	}
	return false
}

// checkImpacts tries each impact price that would move the funding rate.
func (r *referee) checkImpacts(impacts []block.Impact) {
	for _, impact := range impacts {
		index := r.state.Price(impact.Market)
		if impact.Bid > index {
			r.checkImpact(impact.Market, unit.Sell, impact.Bid)
		}
		if 0 < impact.Ask && impact.Ask < index {
			r.checkImpact(impact.Market, unit.Buy, impact.Ask)
		}
	}
}

func (r *referee) checkImpact(market unit.Market, side unit.Side, impactPrice unit.Ticks) {
	r.checkWasAtRisk(bookSide{market, side.Opposite()}, impactPrice)
	index := r.state.Price(market)
	size := max(1, unit.Lots(r.genesis.Rules.ImpactValue/r.value(market, index, 1)))
	order := envelope.Order{Market: market, Side: side, Price: moved(index, direction(side)*0.5), Size: size}
	p := r.probe(order)
	filled, average := p.filled, p.average
	if !p.conclusive || r.freezesAMarket(p.trial) {
		return
	}
	r.report.Seen["probe of an impact price"]++
	if !p.got(side, impactPrice) {
		r.breach(FundingIsReal, "market %d has an impact price of %d, but %d of %d lots could %v, at %d",
			market, impactPrice, filled, size, side, average)
	}
}

// freezesAMarket reports whether a market that a decree is about to settle has gone stale in a trial, whose prices are then not the last block's.
func (r *referee) freezesAMarket(trial *match.Result) bool {
	for market := range unit.Market(len(r.genesis.Markets)) {
		if trial.State.Stale(market) && !r.state.Stale(market) && r.state.Charters().Newest().Markets[market].IsSettled() {
			return true
		}
	}
	return false
}

// A probe is how much of an order would fill in the next block, and at what average price.
// That is not conclusive if the order was itself refused, or if funding changed the makers' equity.
type probe struct {
	trial        *match.Result
	size, filled unit.Lots
	average      unit.Ticks
	conclusive   bool
}

// got reports whether the order filled in full, at an average no worse than a price.
// The average is rounded down, so a seller is allowed one tick more.
func (p probe) got(side unit.Side, price unit.Ticks) bool {
	return p.filled == p.size && side.Accepts(price, p.average+unit.Ticks(max(-side.Signed(1), 0)))
}

// probe tries an order in the next block. Depth and impact prices describe the book that the last block
// left, whatever its owners cancel next. An owner can also set a time for that: a dead-man switch, or the
// expiry of the key that signed. If one of those takes away an order that this one would meet, the trial is
// held again before that time, and there that order must fill too.
func (r *referee) probe(order envelope.Order) probe {
	p := r.probeAfter(order, r.genesis.Rules.BlockInterval)
	if !r.lostToTimer(order, p.trial) {
		return p
	}
	r.report.Seen["probe before a dead-man switch or a key's expiry"]++
	return r.probeAfter(order, 1)
}

// lostToTimer reports whether, in a trial, a dead-man switch or a dead key ended an order that the taker could have met.
func (r *referee) lostToTimer(taker envelope.Order, trial *match.Result) bool {
	for _, statement := range trial.Statements {
		for _, o := range r.shownTo(taker, statement.Account) {
			outcome, _ := lastOutcome(trial, statement.Account, o.ID)
			if outcome.Reason == refusal.DeadMan || outcome.Reason == refusal.KeyNotAllowed {
				return true
			}
		}
	}
	return false
}

// probeAfter tries an order in a block that comes delay after the last.
func (r *referee) probeAfter(order envelope.Order, delay unit.Time) probe {
	time := r.state.Time() + delay
	prices := make([]unit.Ticks, len(r.genesis.Markets))
	for market := range unit.Market(len(prices)) {
		if !r.state.Stale(market) {
			prices[market] = r.state.Price(market)
		}
	}
	return r.probeIn(order, time, prices, nil)
}

// probeIn tries an order ahead of a block's other envelopes.
func (r *referee) probeIn(order envelope.Order, time unit.Time, prices []unit.Ticks, others []*envelope.Envelope) probe {
	order.TimeInForce = envelope.IOC
	order.Expiry = r.height
	request := testkit.Sign(r.prober.key, unit.ID(time), testkit.Place(order))
	trial := r.match(time, prices, append([]*envelope.Envelope{request}, others...))

	var filled unit.Lots
	var cost int64
	for _, fill := range trial.Fills {
		if fill.Taker.Account == r.prober.address {
			filled += fill.Size
			cost += int64(fill.Size) * int64(fill.Price)
		}
	}
	outcome, _ := lastOutcome(trial, r.prober.address, request.Nonce)
	ranItsCourse := outcome.Status == block.Filled || outcome.Reason == refusal.NoLiquidity
	fundingPaid := time >= r.state.Market(order.Market).NextFunding
	return probe{trial, order.Size, filled, unit.Ticks(cost / int64(max(filled, 1))), ranItsCourse && !fundingPaid}
}
