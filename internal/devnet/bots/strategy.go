package bots

import (
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	quoteLifetime = time.Minute
	quoteRefresh  = 10 * time.Second // also restores what was taken
	requoteMove   = 3                // of the index, in basis points
	takerSlippage = unit.Million / 100
)

// ladder is a maker's quotes on each side of a market.
var ladder = []struct {
	basisPoints unit.Ticks // from the index
	dollars     float64    // on average
}{
	{2, 2_000}, {3, 3_000}, {5, 4_000}, {7, 5_000}, {10, 6_000}, {14, 8_000},
	{20, 10_000}, {28, 12_000}, {40, 15_000}, {55, 20_000}, {70, 25_000}, {90, 30_000},
}

// halves are the even and the odd rungs of the ladder.
const halves = 2

// newMaker quotes its share of the markets. Its quotes are not post-only, so
// they fill a trader's resting order when the index moves through it.
//
// It moves half of a ladder in a turn. The other half stays on the book even if
// the new quotes are dropped.
func newMaker(g *genesis.Genesis, maker int) strategy {
	type quoted struct {
		index unit.Ticks
		at    time.Time
	}
	last, half := make([][halves]quoted, len(g.Markets)), halves-1
	return func(now time.Time, index []unit.Ticks) (actions []envelope.Action) {
		half = (half + 1) % halves
		for m := maker; m < len(index); m += makers {
			was := &last[m][half]
			moved := max(index[m]-was.index, was.index-index[m])
			if moved*10_000 >= requoteMove*index[m] || now.Sub(was.at) >= quoteRefresh {
				*was = quoted{index[m], now}
				actions = append(actions, quotes(g, unit.Market(m), half, index[m])...)
			}
		}
		return actions
	}
}

// quotes swaps half of a market's quotes for new ones. The cancel reaches only
// orders signed before it.
func quotes(g *genesis.Genesis, m unit.Market, half int, index unit.Ticks) []envelope.Action {
	name := unit.ClientID{byte(1 + half), byte(m >> 8), byte(m)}
	actions := []envelope.Action{client.CancelByClientID(name)}
	for i := half; i < len(ladder); i += halves {
		away := max(unit.Ticks(i+1), index*ladder[i].basisPoints/10_000)
		for side, price := range []unit.Ticks{unit.Buy: index - away, unit.Sell: index + away} {
			if price > 0 {
				size := lotsWorth(&g.Markets[m], index, ladder[i].dollars*(0.5+rand.Float64()))
				actions = append(actions, client.Place(envelope.Order{Market: m, Side: unit.Side(side), Price: price, Size: size, ClientID: name}))
			}
		}
	}
	return actions
}

// newTaker sends two small market orders a turn. One is in the first market, on which the trading
// screen opens, so that a new devnet's chart gains a candle every second. The other is mostly in the next few.
func newTaker(g *genesis.Genesis) strategy {
	return func(_ time.Time, index []unit.Ticks) (actions []envelope.Action) {
		u := rand.Float64()
		for _, m := range []unit.Market{0, unit.Market(u * u * float64(len(index)))} {
			size := lotsWorth(&g.Markets[m], index[m], 20+300*rand.ExpFloat64())
			actions = append(actions, client.Place(client.MarketOrder(m, unit.Side(rand.IntN(2)), size, index[m], takerSlippage)))
		}
		return actions
	}
}

func lotsWorth(m *genesis.Market, price unit.Ticks, dollars float64) unit.Lots {
	return 1 + unit.Lots(dollars*unit.Million/float64(m.StepValue())/float64(max(1, price)))
}
