package feed

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Source is somewhere to read prices, as JSON, over HTTP or WebSocket.
//
// A ticker is any object in that JSON, however deep, that has both SymbolField
// and PriceField. If neither is set, the JSON is one object from symbol to price.
type Source struct {
	// Preset, one of Presets, supplies the fields that are left empty.
	Preset string `toml:"preset,omitempty"`
	// URL is polled if it is http or https, and streamed if ws or wss.
	URL string `toml:"url,omitempty"`
	// Subscribe is sent when a stream opens, with {symbols} as a JSON array.
	Subscribe   string `toml:"subscribe,omitempty"`
	SymbolField string `toml:"symbol_field,omitempty"`
	PriceField  string `toml:"price_field,omitempty"`
	// Symbol is the source's name for a market, with {market} for Halyard's.
	Symbol string `toml:"symbol,omitempty"`
	// Symbols overrides Symbol by market. An empty one leaves the market out.
	Symbols map[string]string `toml:"symbols,omitempty"`
}

// The presets that quote in USDT take it to be worth a dollar.
var presets = map[string]Source{
	"halyard": {},
	"binance": {
		URL:    "https://api.binance.com/api/v3/ticker/price",
		Symbol: "{market}USDT", SymbolField: "symbol", PriceField: "price",
	},
	"okx": {
		URL:    "https://www.okx.com/api/v5/market/tickers?instType=SPOT",
		Symbol: "{market}-USDT", SymbolField: "instId", PriceField: "last",
	},
	"coinbase": {
		URL:    "wss://ws-feed.exchange.coinbase.com",
		Symbol: "{market}-USD", SymbolField: "product_id", PriceField: "price",
		Subscribe: `{"type":"subscribe","channels":["ticker"],"product_ids":{symbols}}`,
	},
	"kraken": {
		URL:    "wss://ws.kraken.com/v2",
		Symbol: "{market}/USD", SymbolField: "symbol", PriceField: "last",
		Subscribe: `{"method":"subscribe","params":{"channel":"ticker","symbol":{symbols}}}`,
	},
}

// Presets names the formats that are built in. "halyard" is that of Server.
func Presets() []string { return slices.Sorted(maps.Keys(presets)) }

// Validate reports what is wrong with s as a source for g's markets.
func (s Source) Validate(g *genesis.Genesis) error {
	_, err := s.resolve(g)
	return err
}

// A format is a Source with its preset applied, ready to parse.
type format struct {
	Source
	host    string // for logs, as the URL may hold a secret
	streams bool
	markets map[string]unit.Market // by symbol
	genesis *genesis.Genesis
}

func (s Source) resolve(g *genesis.Genesis) (*format, error) {
	preset, ok := presets[s.Preset]
	if !ok && s.Preset != "" {
		return nil, fmt.Errorf("no preset %q: there are %s", s.Preset, strings.Join(Presets(), ", "))
	}
	s.URL, s.Subscribe = cmp.Or(s.URL, preset.URL), cmp.Or(s.Subscribe, preset.Subscribe)
	s.SymbolField, s.PriceField = cmp.Or(s.SymbolField, preset.SymbolField), cmp.Or(s.PriceField, preset.PriceField)
	s.Symbol = cmp.Or(s.Symbol, preset.Symbol, "{market}")

	address, err := url.Parse(s.URL)
	if err != nil || address.Host == "" || !slices.Contains([]string{"http", "https", "ws", "wss"}, address.Scheme) {
		return nil, errors.New("url must begin with http://, https://, ws:// or wss://")
	}
	if (s.SymbolField == "") != (s.PriceField == "") {
		return nil, errors.New("set both symbol_field and price_field, or neither")
	}
	f := &format{Source: s, host: address.Host, streams: strings.HasPrefix(address.Scheme, "ws"), genesis: g}
	f.markets, err = s.markets(g)
	return f, err
}

func (s Source) markets(g *genesis.Genesis) (map[string]unit.Market, error) {
	for name := range s.Symbols {
		if _, ok := g.MarketNamed(name); !ok {
			return nil, fmt.Errorf("symbols names %q, which is not a market", name)
		}
	}
	markets := map[string]unit.Market{}
	for i, m := range g.Markets {
		symbol, ok := s.Symbols[m.Name]
		if !ok {
			symbol = strings.ReplaceAll(s.Symbol, "{market}", m.Name)
		}
		if _, taken := markets[symbol]; taken {
			return nil, fmt.Errorf("two markets have the symbol %q", symbol)
		} else if symbol != "" {
			markets[symbol] = unit.Market(i)
		}
	}
	return markets, nil
}

func (f *format) subscription() []byte {
	symbols, _ := json.Marshal(slices.Sorted(maps.Keys(f.markets))) // strings always marshal
	return []byte(strings.ReplaceAll(f.Subscribe, "{symbols}", string(symbols)))
}

// parse returns the usable prices in a message. One with none, such as a
// heartbeat, is not an error.
func (f *format) parse(message []byte) (map[unit.Market]unit.Ticks, error) {
	var document any
	if err := json.Unmarshal(message, &document); err != nil {
		return nil, err
	}
	prices := map[unit.Market]unit.Ticks{}
	f.tickers(document, func(symbol string, value any) {
		if m, ok := f.markets[symbol]; ok {
			if price := ticks(value, f.genesis.Markets[m].Tick); price > 0 {
				prices[m] = price
			}
		}
	})
	return prices, nil
}

func (f *format) tickers(node any, visit func(symbol string, price any)) {
	switch node := node.(type) {
	case []any:
		for _, child := range node {
			f.tickers(child, visit)
		}
	case map[string]any:
		if symbol, ok := node[f.SymbolField].(string); ok {
			visit(symbol, node[f.PriceField])
		}
		for key, child := range node {
			if f.SymbolField == "" {
				visit(key, child)
			} else {
				f.tickers(child, visit)
			}
		}
	}
}

// maxDollars is the highest price believed. It is also the highest in a genesis.
const maxDollars = 1e9

// ticks rounds a JSON number or string to the nearest tick. It is 0 for nonsense.
func ticks(value any, tick unit.Micros) unit.Ticks {
	dollars, _ := value.(float64)
	if text, ok := value.(string); ok {
		dollars, _ = strconv.ParseFloat(text, 64) // 0 or infinite on error
	}
	if !(dollars > 0 && dollars <= maxDollars) {
		return 0
	}
	return unit.Ticks(math.Round(dollars * unit.Million / float64(tick)))
}
