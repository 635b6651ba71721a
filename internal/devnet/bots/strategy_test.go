package bots

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAMakerRequotesOnlyWhenThePriceMovesOrItsQuotesAge(t *testing.T) {
	g := &genesis.Genesis{Markets: []genesis.Market{genesis.NewMarket("BTC", unit.USD, 10, 65_000*unit.USD)}}
	decide, start := newMaker(g, 0), time.Now()
	for _, step := range []struct {
		after   time.Duration
		index   unit.Ticks
		requote bool
	}{{0, 65_000, true}, {turn, 65_010, false}, {2 * turn, 64_980, true}, {3 * turn, 64_980, false}, {2*turn + quoteRefresh, 64_980, true}} {
		// Each of two turns swaps its own half of the quotes, and leaves the other resting.
		names := map[unit.ClientID]bool{}
		for range halves {
			actions := decide(start.Add(step.after), []unit.Ticks{step.index})
			if requoted := len(actions) > 0 && actions[0].Kind == envelope.CancelByClientID; requoted != step.requote {
				t.Fatalf("%+v: got %d actions", step, len(actions))
			}
			for _, a := range actions {
				o := a.Order
				names[o.ClientID] = true
				if a.Kind == envelope.Place && (o.Side.Accepts(o.Price, step.index) || o.Size < 1 || o.ClientID != actions[0].Order.ClientID) {
					t.Errorf("%+v is empty, crosses the index of %d, or would never be cancelled", o, step.index)
				}
			}
		}
		if step.requote && len(names) != halves {
			t.Errorf("%+v: the halves have %d names", step, len(names))
		}
	}
}
