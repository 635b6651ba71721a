package devnet

import (
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestLotsAreWorthUnderADollar(t *testing.T) {
	for _, m := range Markets() {
		if value, _ := m.Notional(m.StartPrice(), 1); value < unit.USD/10 || value >= unit.USD {
			t.Errorf("a lot of %s is worth %v", m.Name, value)
		}
	}
}

// They send any size of szDecimals decimals, and any price of six less.
func TestMarketsTakeWhateverHyperliquidsClientsSend(t *testing.T) {
	for _, m := range Markets() {
		if strings.Trim(m.Lot.String(), "0.") != "1" || m.StepValue() != 1 {
			t.Errorf("%s has a tick of %v and a lot of %v", m.Name, m.Tick, m.Lot)
		}
	}
}

func TestIndexStartsAtGenesisAndWandersWithinTwoPercent(t *testing.T) {
	g := &genesis.Genesis{Time: time.Unix(1_700_000_000, 0), Markets: Markets()}
	furthest := make([]unit.Ticks, len(g.Markets))
	for elapsed := time.Duration(0); elapsed < 5*time.Hour; elapsed += 13 * time.Second {
		for m, price := range index(g, g.Time.Add(elapsed)) {
			start := g.Markets[m].StartPrice()
			if furthest[m] = max(furthest[m], price-start, start-price); elapsed == 0 && price != start {
				t.Errorf("%s begins at %d, not %d", g.Markets[m].Name, price, start)
			}
		}
	}
	for m, market := range g.Markets {
		if start := market.StartPrice(); furthest[m] < start/100 || furthest[m] > start/50+1 {
			t.Errorf("%s strays %d ticks from %d", market.Name, furthest[m], start)
		}
	}
}
