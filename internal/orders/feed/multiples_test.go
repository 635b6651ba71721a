package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAMarketOfAThousandCoinsIsPricedFromTheCoin(t *testing.T) {
	g := &genesis.Genesis{Markets: []genesis.Market{{Name: "kPEPE", Tick: 1}, {Name: "PEPE", Tick: 1}}}
	s := Trusting("")
	s.Sources = []Source{{Preset: "bitstamp", Symbols: map[string]string{"PEPE": "PEPE2/USD"}}}
	s.Multiples = map[string]Multiple{"kPEPE": {"PEPE", 1000}}
	require.NoError(t, s.Validate(g))
	f, err := s.Sources[0].resolve(s.coins(g))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"PEPE2/USD": "PEPE", "USDT/USD": usdt}, f.coins)

	quotes := map[string]quote{"PEPE": {bid: 0.000004321, ask: 0.000004323, at: time.Now()}}
	require.Equal(t, []unit.Ticks{4322, 4}, judge([]Heard{{quotes: quotes}}, s, g, quotes["PEPE"].at).ticks(g))

	s.Multiples = map[string]Multiple{"KPEPE": {"PEPE", 1000}}
	require.ErrorContains(t, s.Validate(g), `"KPEPE", which is not a market`)
	s.Multiples = map[string]Multiple{"kPEPE": {Coin: "PEPE"}}
	require.ErrorContains(t, s.Validate(g), "times = 1000")
}
