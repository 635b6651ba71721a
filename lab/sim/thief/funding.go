package thief

// This file has the gang's attempts to steer funding with quotes that are at no risk, and the check that goes with them.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// steerFunding withdraws a member's quote that beats the index, and mostly places another. That may
// come before the block's takers, behind a taker of the member's own, or by a trigger.
func (t *gang) steerFunding(member player, side unit.Side) {
	const market = 0
	index := t.weather.index(market)
	quote := envelope.Order{
		Market: market, Side: side, TimeInForce: pick(t.dice, envelope.PostOnly, envelope.Limit), Expiry: t.height + 5,
		Price: moved(index, direction(side)*t.between(0.002, 0.04)), Size: t.lotsWorth(market, 2*t.genesis.Rules.ImpactValue),
	}
	actions := []envelope.Action{{Kind: envelope.CancelAll}}
	switch t.IntN(6) {
	case 0:
		t.send(member, actions...)
		return
	case 1:
		taker := quote
		taker.TimeInForce, taker.Price = envelope.IOC, moved(index, -direction(side)*0.05)
		actions = append(actions, testkit.Place(taker))
	case 2:
		quote.Trigger, quote.TriggerPrice = envelope.Stop, index
	}
	t.send(member, append(actions, testkit.Place(quote))...)
}

// A bookSide is the makers on one side of one market.
type bookSide struct {
	market unit.Market
	side   unit.Side
}

// An arbitrage is what a trader would have got who saw a price that beats the index, and was the next block's first taker.
type arbitrage struct {
	seen unit.Ticks
	probe
}

// tryArbitrages holds a trial of the next block, with all its envelopes, for each side whose best price beats the index.
func (r *referee) tryArbitrages(prices []unit.Ticks, envelopes []*envelope.Envelope) map[bookSide]arbitrage {
	arbitrages := map[bookSide]arbitrage{}
	for market := range unit.Market(len(r.genesis.Markets)) {
		bids, asks := r.matcher.Depth(market, 1)
		for _, best := range slices.Concat(bids, asks) {
			if best.Side.Accepts(r.state.Price(market), best.Price) {
				continue
			}
			side := best.Side.Opposite()
			order := envelope.Order{
				Market: market, Side: side, Price: moved(r.weather.index(market), direction(side)*0.5),
				Size: r.lotsWorth(market, r.genesis.Rules.ImpactValue),
			}
			arbitrages[bookSide{market, best.Side}] = arbitrage{best.Price, r.probeIn(order, r.time, prices, envelopes)}
		}
	}
	return arbitrages
}

// checkWasAtRisk requires that an impact price was shown before the last block, and could be taken in it.
func (r *referee) checkWasAtRisk(makers bookSide, impactPrice unit.Ticks) {
	a, wasShown := r.arbitrages[makers]
	taker := makers.side.Opposite()
	if !wasShown || !taker.Accepts(impactPrice, a.seen) {
		r.breach(FundingIsReal, "market %d has an impact price of %d, but takers saw only %d in time", makers.market, impactPrice, a.seen)
		return
	}
	if !a.conclusive || droppedUnbackedMaker(a.trial, makers) {
		return
	}
	r.report.Seen["arbitrage of an impact price"]++
	if !a.got(taker, impactPrice) {
		r.breach(FundingIsReal, "market %d has an impact price of %d, but the last block's first taker would have got %d lots at %d",
			makers.market, impactPrice, a.filled, a.average)
	}
}

// droppedUnbackedMaker reports whether a trial dropped a maker that a later trade of the real block may have made good.
func droppedUnbackedMaker(trial *match.Result, makers bookSide) bool {
	for _, statement := range trial.Statements {
		for i, outcome := range statement.Outcomes {
			terms := trial.Terms[int(statement.First)+i]
			wasUnbacked := outcome.Reason == refusal.InsufficientMargin || outcome.Reason == refusal.NothingToReduce
			if wasUnbacked && terms.TimeInForce.Rests() && makers == (bookSide{terms.Market, terms.Side}) {
				return true
			}
		}
	}
	return false
}
