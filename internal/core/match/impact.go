package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every block measures the premium, so the work of one impact price is bounded.
const (
	// impactParts is how many orders an impact price can need. An order that is smaller than
	// that part of the impact size is passed over, or dust could hide the orders behind it.
	impactParts = 512
	// maxImpactTrials is how many orders the ledger is asked about.
	maxImpactTrials = 2 * impactParts
	// maxImpactOrders is how many orders are looked at, apart from those that came among the last block's takers.
	maxImpactOrders = 1 << 14
)

// An impactMeter measures the prices from which the funding premium is sampled.
type impactMeter struct {
	*frame
	sweeper *sweeper

	wereCapped []unit.Market // see noteIfCapped
}

// impacts gives the prices from which this block samples the funding premium.
//
// A price counts only as far as the block before measured it too. So takers could see it after one block and
// reach it in the next, even if its maker replaced the order in between. A quote that is flashed for one block moves nothing.
func (r *impactMeter) impacts() []block.Impact {
	measured := r.measureImpacts()
	if r.isProtocol1() {
		return measured
	}
	var held []block.Impact
	byMarket := func(i block.Impact, m unit.Market) int { return cmp.Compare(i.Market, m) }
	for _, before := range r.book.SwapImpacts(measured) {
		if i, found := slices.BinarySearchFunc(measured, before.Market, byMarket); found {
			held = append(held, worseForTakers(before, measured[i]))
		}
	}
	return held
}

// worseForTakers combines two measures of one market. A price of 0 means that there was none, which is the worst.
func worseForTakers(x, y block.Impact) block.Impact {
	worse := block.Impact{Market: x.Market, Bid: min(x.Bid, y.Bid)}
	if x.Ask != 0 && y.Ask != 0 {
		worse.Ask = max(x.Ask, y.Ask)
	}
	return worse
}

// measureImpacts measures the book as the last block left it, by market.
//
// Only orders that were open to all that block's takers count. A cancel beats every
// fill of its block, so an order that came at the end of one block and is cancelled in
// the next was never at risk.
func (r *impactMeter) measureImpacts() []block.Impact {
	lastSeasoned := r.book.BeginBlock()
	impacts := make([]block.Impact, len(r.genesis.Markets))
	var measurements []func() // each only reads the book and the ledger, so they run side by side
	for market := range unit.Market(len(impacts)) {
		impact := &impacts[market]
		impact.Market = market
		if slices.Contains(r.wereCapped, market) {
			continue
		}
		if r.beatsIndex(market, unit.Buy) {
			measurements = append(measurements, func() { impact.Bid = r.impactPrice(market, unit.Buy, lastSeasoned) })
		}
		if r.beatsIndex(market, unit.Sell) {
			measurements = append(measurements, func() { impact.Ask = r.impactPrice(market, unit.Sell, lastSeasoned) })
		}
	}
	r.crew.Do(measurements...)
	return slices.DeleteFunc(impacts, func(i block.Impact) bool { return i.Bid == 0 && i.Ask == 0 })
}

// beatsIndex reports whether the best price on one side is better than the index.
// If it is not, that side has no premium to find.
func (r *impactMeter) beatsIndex(market unit.Market, side unit.Side) bool {
	best, ok := r.book.BestPrice(market, book.LadderOf(side))
	return ok && !side.Accepts(r.draft.Price(market), best)
}

// impactPrice is the average price at which a taker could fill ImpactSize lots from one
// side, rounded away from the other side. It is zero if there are too few.
func (r *impactMeter) impactPrice(market unit.Market, side unit.Side, lastSeasoned uint64) unit.Ticks {
	trial := r.draft.Trial()
	size := r.draft.ImpactSize(market)
	left, cost := size, wide.Zero
	var evidence []byte
	var signers envelope.Signers
	orders, trials := 0, 0
	r.prefetchBest(market, side, size)
	for h := range r.book.Orders(market, book.LadderOf(side)) {
		if r.book.Arrival(h) > lastSeasoned {
			continue
		}
		if orders == maxImpactOrders || trials == maxImpactTrials {
			break
		}
		orders++
		o, owner := r.book.Order(h)
		if o.Left < size/impactParts || r.sweeper.isDead(h) || r.restsWithSibling(owner, h) {
			continue
		}
		trials++
		evidence = r.book.AppendEvidence(evidence[:0], h)
		terms := envelope.Order{
			Market: market, Side: side, Price: o.Price, Expiry: o.Expiry, ReduceOnly: tagged(o.Tag).ReduceOnly,
		}
		filled := trial.Fill(owner.Address(), signers.Of(evidence), &terms, min(left, o.Left))
		cost = cost.Add(wide.Product(side.Signed(filled), o.Price))
		left -= filled
		if left == 0 {
			mean := wide.Floor(cost, wide.Of[int64](1), wide.Of(size)).Int64() // negated for asks
			return unit.Ticks(max(mean, -mean))
		}
	}
	return 0
}

// restsWithSibling reports whether an order is an exit whose sibling rests too. A taker that fills either ends the
// other, however small the first may be. So neither is surely at risk.
func (r *impactMeter) restsWithSibling(owner *book.Account, h book.Handle) bool {
	o, _ := r.book.Order(h)
	if !tagged(o.Tag).ReduceOnly {
		return false
	}
	bracket := r.book.Bracket(h)
	return bracket != 0 && slices.ContainsFunc(owner.InBracket(bracket), func(member book.Handle) bool {
		other, _ := r.book.Order(member)
		return member != h && other.Ladder == o.Ladder && !r.sweeper.isDead(member)
	})
}
