package feed

// This file prices a market whose unit is many of a coin, since one alone is worth too few ticks.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// A Multiple is so many of a coin.
type Multiple struct {
	Coin  string `toml:"coin"`
	Times int    `toml:"times"`
}

// multipleOf is what one unit of a market is.
func (s Settings) multipleOf(market string) Multiple {
	if m, found := s.Multiples[market]; found {
		return m
	}
	return Multiple{Coin: market, Times: 1}
}

// coins names what the sources are asked for: once each, the coins of g's markets and of MoreMarkets.
func (s Settings) coins(g *genesis.Genesis) (names []string) {
	seen := map[string]bool{}
	for _, market := range s.withMore(g).Markets {
		if coin := s.multipleOf(market.Name).Coin; !seen[coin] {
			seen[coin], names = true, append(names, coin)
		}
	}
	return names
}

func (s Settings) validateMultiples(g *genesis.Genesis) error {
	for _, market := range slices.Sorted(maps.Keys(s.Multiples)) {
		if _, isKnown := s.withMore(g).MarketNamed(market); !isKnown {
			return fmt.Errorf("multiples names %q, which is not a market of the genesis or of more_markets", market)
		}
		if m := s.Multiples[market]; m.Coin == "" || m.Times < 1 {
			return fmt.Errorf("multiples.%s must be as in {coin = 'PEPE', times = 1000}", market)
		}
	}
	return nil
}
