package thief

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// True prices stay within these, so that no sum of a game overflows.
const (
	lowestPrice  unit.Ticks = 10_000
	highestPrice unit.Ticks = 1_000_000
)

// The weather decides the prices that validators report, and how much time passes.
type weather struct {
	*game
	markets []climate
	// calm is how many blocks pass between two shocks to a market, on average.
	calm int

	hasBacklogs bool
	backedUpFor int // the number of blocks for which validators report that cancels are waiting
}

// A climate is the weather of one market.
type climate struct {
	price     unit.Ticks   // the true price
	planned   []unit.Ticks // the true prices of the next blocks
	silentFor int          // the number of blocks for which no validator has a price
}

func newWeather(g *game) *weather {
	w := &weather{game: g, calm: pick(g.dice, 8, 20, 60)}
	for i := range g.genesis.Markets {
		market := climate{price: g.genesis.Markets[i].StartPrice()}
		if g.oneIn(4) {
			// This market gets its first price late, and far from the one in the genesis.
			market.silentFor = 10
			market.price = moved(market.price, g.sign()*0.4)
		}
		w.markets = append(w.markets, market)
	}
	return w
}

// allowCancelOnlyBlocks makes the longest intervals count as halts, and lets cancels back up now and then.
func (w *weather) allowCancelOnlyBlocks() {
	w.genesis.Rules.HaltGap = 600 * unit.Second
	w.hasBacklogs = true
}

func (w *weather) advanceBacklog() {
	w.backedUpFor = max(w.backedUpFor-1, 0)
	if w.hasBacklogs && w.oneIn(40) {
		w.backedUpFor = 1 + w.IntN(12)
	}
}

// reports are every validator's for a block.
func (w *weather) reports(time unit.Time, prices []unit.Ticks) []block.Report {
	reports := testkit.Reports(w.genesis, time, prices...)
	if w.seats != nil {
		reports = w.seats.edit(reports)
	} else if w.backedUpFor == 0 {
		return reports
	}
	for i := range reports {
		p := &reports[i]
		p.Load.BackedUp = w.backedUpFor > 0
		p.Signature = signature.Sign(testkit.ValidatorKey(int(p.Validator)), p.Message(w.genesis.ChainID))
	}
	return reports
}

// interval is the time from the last block to the next. The long ones let funding be sampled and paid.
func (w *weather) interval() unit.Time {
	switch {
	case w.oneIn(40):
		return 3600 * unit.Second
	case w.oneIn(5):
		if w.genesis.Rules.HaltGap > 0 && !w.oneIn(8) {
			return reopeningGap // The book reopens after each longer one, and would then hardly ever do anything else.
		}
		return 60 * unit.Second
	}
	return w.genesis.Rules.BlockInterval
}

// index is the one that the next block will have. Players may know it, as a fast trader does.
func (w *weather) index(market unit.Market) unit.Ticks {
	if w.markets[market].silentFor > 0 {
		return w.state.Price(market)
	}
	return w.markets[market].price
}

// nextPrices moves every market on by one block. A price of 0 means that there is none.
func (w *weather) nextPrices() []unit.Ticks {
	prices := make([]unit.Ticks, len(w.markets))
	for i := range w.markets {
		w.advance(unit.Market(i))
		if w.markets[i].silentFor == 0 {
			prices[i] = w.markets[i].price
		}
	}
	return prices
}

func (w *weather) advance(market unit.Market) {
	c := &w.markets[market]
	c.silentFor = max(c.silentFor-1, 0)
	if len(c.planned) == 0 && w.oneIn(w.calm) {
		w.planShock(market)
	}
	if len(c.planned) > 0 {
		c.price = c.planned[0]
		c.planned = c.planned[1:]
	} else if w.oneIn(2) {
		c.price = moved(c.price, w.NormFloat64()*0.0005)
	}
	c.price = min(max(c.price, lowestPrice), highestPrice)
}

func (w *weather) planShock(market unit.Market) {
	c := &w.markets[market]
	if w.hasAmbushes && w.oneIn(4) {
		w.report.Seen["small spike"]++
		c.planned = []unit.Ticks{moved(c.price, w.sign()*w.between(0.05, 0.2)), c.price}
		return
	}
	switch w.IntN(6) {
	case 0:
		w.report.Seen["gap"]++
		c.planned = []unit.Ticks{moved(c.price, w.sign()*w.between(0.02, 0.3))}
	case 1:
		w.report.Seen["spike"]++
		c.planned = []unit.Ticks{moved(c.price, pick(w.dice, 1, -0.5)), c.price}
	case 2:
		w.report.Seen["silence"]++
		c.silentFor = 3 + w.IntN(15)
		c.planned = []unit.Ticks{moved(c.price, w.sign()*w.between(0.01, 0.2))}
	case 3:
		w.report.Seen["crash of every market"]++
		for i := range w.markets {
			other := &w.markets[i]
			other.planned = []unit.Ticks{moved(other.price, w.sign()*w.between(0.02, 0.3))}
		}
	default:
		c.planned = w.walkPastLiquidation(market)
	}
}

// walkPastLiquidation plans a move to just short of some player's liquidation price, a pause there,
// and then a small step beyond it.
func (w *weather) walkPastLiquidation(market unit.Market) []unit.Ticks {
	players := slices.Concat(w.gang.members, w.honest.holders)
	for _, position := range openPositions(w.view(pick(w.dice, players...))) {
		if position.Market != market || position.LiquidationPrice == 0 {
			continue
		}
		w.report.Seen["walk to a liquidation price"]++
		towardsLoss := direction(closingSide(position.Size))
		brink := moved(position.LiquidationPrice, -towardsLoss*0.0005)
		beyond := moved(brink, towardsLoss*w.between(0.001, 0.05))
		return []unit.Ticks{brink, brink, brink, beyond, beyond}
	}
	return nil
}
