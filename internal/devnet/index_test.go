package devnet

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestIndexStartsAtGenesisAndWandersWithinTwoPercent(t *testing.T) {
	g := &genesis.Genesis{Time: time.Unix(1_700_000_000, 0), Markets: config.DefaultMarkets()}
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
