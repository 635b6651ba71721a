package thief

// This file checks that what the book shows could really fill. It does so by trying: a rich
// account takes it all in a trial block, at unchanged prices, and the block is then thrown away.

import (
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
	filled, _, conclusive := r.probe(order)
	if !conclusive {
		return
	}
	r.report.Seen["probe of the depth"]++
	if filled < order.Size {
		r.breach(DepthIsReal, "market %d showed %d lots to %v, of which %d could fill", market, order.Size, side, filled)
	}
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
	index := r.state.Price(market)
	size := max(1, unit.Lots(r.genesis.Rules.ImpactValue/r.value(market, index, 1)))
	order := envelope.Order{Market: market, Side: side, Price: moved(index, direction(side)*0.5), Size: size}
	filled, average, conclusive := r.probe(order)
	if !conclusive {
		return
	}
	r.report.Seen["probe of an impact price"]++
	// The average is rounded down, so a seller is allowed one tick more.
	if filled < size || !side.Accepts(impactPrice, average+unit.Ticks(max(-side.Signed(1), 0))) {
		r.breach(FundingIsReal, "market %d has an impact price of %d, but %d of %d lots could %v, at %d",
			market, impactPrice, filled, size, side, average)
	}
}

// probe reports how much of an order would fill in the next block, and at what average price.
// That is not conclusive if the order was itself refused, or if funding changed the makers' equity.
func (r *referee) probe(order envelope.Order) (filled unit.Lots, average unit.Ticks, conclusive bool) {
	time := r.state.Time() + r.genesis.Rules.BlockInterval
	prices := make([]unit.Ticks, len(r.genesis.Markets))
	for market := range unit.Market(len(prices)) {
		if !r.state.Stale(market) {
			prices[market] = r.state.Price(market)
		}
	}
	order.TimeInForce = envelope.IOC
	order.Expiry = r.height
	request := testkit.Sign(r.prober.key, unit.ID(time), testkit.Place(order))
	trial := r.match(time, prices, []*envelope.Envelope{request})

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
	return filled, unit.Ticks(cost / int64(max(filled, 1))), ranItsCourse && !fundingPaid
}
