package feed

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Source is somewhere to read prices, as JSON, over HTTP or WebSocket.
//
// A ticker is any object in that JSON, however deep, that has SymbolField and BidField.
// Its time is its TimeField, or else that of the nearest object around it.
type Source struct {
	// Preset, one of Presets, supplies the fields that are left empty.
	Preset string `toml:"preset,omitempty"`
	// URL is polled if it is http or https, and streamed if ws or wss.
	URL string `toml:"url,omitempty"`
	// Subscribe is sent when a stream opens: once, with {topics} as a JSON array, or once for
	// each symbol, with {topic} as a JSON string.
	Subscribe string `toml:"subscribe,omitempty"`
	// Topic is what to subscribe to for a symbol, with {symbol} or {lowercase} for it.
	Topic string `toml:"topic,omitempty"`
	// SendsEveryChange says that a stream is silent about a coin only while its best bid and ask stand.
	// Each quote is then as fresh as the newest on its connection.
	SendsEveryChange bool `toml:"sends_every_change,omitempty"`
	// HeartbeatField marks a stream's message that has a symbol and a time, and no prices. It renews that coin's quote.
	HeartbeatField string `toml:"heartbeat_field,omitempty"`

	SymbolField string `toml:"symbol_field,omitempty"`
	// BidField and AskField may be the same, for a source that has only one price.
	BidField string `toml:"bid_field,omitempty"`
	AskField string `toml:"ask_field,omitempty"`
	// TimeField holds RFC 3339, or Unix time in seconds, milliseconds, microseconds or nanoseconds.
	TimeField string `toml:"time_field,omitempty"`

	// Currency is what the prices are in: "USD", which is the default, or "USDT".
	Currency string `toml:"currency,omitempty"`
	// Symbol is the source's name for a market, with {market} for Halyard's. A source in
	// dollars is also asked for the price of USDT, as if that were a market.
	Symbol string `toml:"symbol,omitempty"`
	// Symbols overrides Symbol by market, or for "USDT". An empty one leaves it out.
	Symbols map[string]string `toml:"symbols,omitempty"`
}

// The venues' presets follow their published formats. Each has a time for every ticker.
var presets = map[string]Source{
	"halyard": {SymbolField: "symbol", BidField: "price", AskField: "price", TimeField: "time"},
	"binance": {
		URL:       "wss://stream.binance.com/ws",
		Subscribe: `{"method":"SUBSCRIBE","params":{topics},"id":1}`, Topic: "{lowercase}@ticker",
		Symbol: "{market}USDT", Currency: usdt,
		SymbolField: "s", BidField: "b", AskField: "a", TimeField: "E",
	},
	"bitstamp": {
		URL:         "https://www.bitstamp.net/api/v2/ticker/",
		Symbol:      "{market}/USD",
		SymbolField: "pair", BidField: "bid", AskField: "ask", TimeField: "timestamp",
	},
	"coinbase": {
		URL: "wss://ws-feed.exchange.coinbase.com",
		// One product at a time, since one that is unknown fails the whole request.
		Subscribe: `{"type":"subscribe","channels":["ticker","heartbeat"],"product_ids":[{topic}]}`,
		// Its ticker speaks only at a trade, so a quiet coin would lose this source after MaxAge.
		HeartbeatField: "last_trade_id",
		Symbol:         "{market}-USD",
		SymbolField:    "product_id", BidField: "best_bid", AskField: "best_ask", TimeField: "time",
	},
	"cryptocom": {
		URL:         "https://api.crypto.com/exchange/v1/public/get-tickers",
		Symbol:      "{market}_USD",
		SymbolField: "i", BidField: "b", AskField: "k", TimeField: "t",
	},
	"kraken": {
		URL:              "wss://ws.kraken.com/v2",
		Subscribe:        `{"method":"subscribe","params":{"channel":"ticker","event_trigger":"bbo","symbol":{topics}}}`,
		SendsEveryChange: true,
		Symbol:           "{market}/USD",
		SymbolField:      "symbol", BidField: "bid", AskField: "ask", TimeField: "timestamp",
	},
	"okx": {
		URL:    "https://www.okx.com/api/v5/market/tickers?instType=SPOT",
		Symbol: "{market}-USDT", Currency: usdt,
		SymbolField: "instId", BidField: "bidPx", AskField: "askPx", TimeField: "ts",
	},
}

// Presets names the formats that are built in. "halyard" is that of Server.
func Presets() []string { return slices.Sorted(maps.Keys(presets)) }

// Venues names the presets that are of real exchanges.
func Venues() []string {
	return slices.DeleteFunc(Presets(), func(name string) bool { return presets[name].URL == "" })
}

// A format is a Source with its preset applied, ready to parse.
type format struct {
	Source
	name    string // for people, since the URL may hold a secret
	streams bool
	coins   map[string]string // Halyard's names, by symbol
}

func (s Source) resolve(coins []string) (*format, error) {
	preset, ok := presets[s.Preset]
	if !ok && s.Preset != "" {
		return nil, fmt.Errorf("no preset %q: there are %s", s.Preset, strings.Join(Presets(), ", "))
	}
	s.URL = cmp.Or(s.URL, preset.URL)
	s.Subscribe = cmp.Or(s.Subscribe, preset.Subscribe)
	s.Topic = cmp.Or(s.Topic, preset.Topic, "{symbol}")
	s.SendsEveryChange = s.SendsEveryChange || preset.SendsEveryChange && s.Subscribe == preset.Subscribe
	s.HeartbeatField = cmp.Or(s.HeartbeatField, preset.HeartbeatField)
	s.SymbolField = cmp.Or(s.SymbolField, preset.SymbolField)
	s.BidField = cmp.Or(s.BidField, preset.BidField)
	s.AskField = cmp.Or(s.AskField, preset.AskField)
	s.TimeField = cmp.Or(s.TimeField, preset.TimeField)
	s.Currency = cmp.Or(s.Currency, preset.Currency, "USD")

	address, err := url.Parse(s.URL)
	if err != nil || address.Host == "" || !slices.Contains([]string{"http", "https", "ws", "wss"}, address.Scheme) {
		return nil, errors.New("url must begin with http://, https://, ws:// or wss://")
	}
	if slices.Contains([]string{s.SymbolField, s.BidField, s.AskField, s.TimeField}, "") {
		return nil, errors.New("give a preset, or all of symbol_field, bid_field, ask_field and time_field")
	}
	if s.Currency != "USD" && s.Currency != usdt {
		return nil, errors.New("currency must be USD or USDT")
	}
	f := &format{Source: s, name: address.Host, streams: strings.HasPrefix(address.Scheme, "ws")}
	if preset.URL != "" {
		f.name = s.Preset
	}
	return f, f.nameCoins(coins)
}

// usualSymbol is the source's name for a market that Symbols does not have.
func (s Source) usualSymbol(market string) string {
	return strings.ReplaceAll(cmp.Or(s.Symbol, presets[s.Preset].Symbol, "{market}"), "{market}", market)
}

func (f *format) inUSDT() bool { return f.Currency == usdt }

func (f *format) listsUSDT() bool {
	return !f.inUSDT() && slices.Contains(slices.Collect(maps.Values(f.coins)), usdt)
}

func (f *format) nameCoins(names []string) error {
	if !f.inUSDT() && !slices.Contains(names, usdt) {
		names = append(slices.Clip(names), usdt)
	}
	for name := range f.Symbols {
		if !slices.Contains(names, name) {
			return fmt.Errorf("symbols names %q, which is not a market of the genesis or of more_markets, or the coin of one", name)
		}
	}
	f.coins = map[string]string{}
	for _, name := range names {
		symbol, overridden := f.Symbols[name]
		if !overridden {
			symbol = f.usualSymbol(name)
		}
		if _, taken := f.coins[symbol]; taken {
			return fmt.Errorf("two markets have the symbol %q", symbol)
		}
		if symbol != "" {
			f.coins[symbol] = name
		}
	}
	return nil
}

// subscriptions are the messages to send when a stream opens.
func (f *format) subscriptions() (messages []string) {
	if f.Subscribe == "" {
		return nil
	}
	var topics []string
	for _, symbol := range slices.Sorted(maps.Keys(f.coins)) {
		topic := strings.NewReplacer("{symbol}", symbol, "{lowercase}", strings.ToLower(symbol)).Replace(f.Topic)
		quoted, _ := json.Marshal(topic) // strings always marshal
		topics = append(topics, string(quoted))
	}
	if !strings.Contains(f.Subscribe, "{topic}") {
		return []string{strings.ReplaceAll(f.Subscribe, "{topics}", "["+strings.Join(topics, ",")+"]")}
	}
	for _, topic := range topics {
		messages = append(messages, strings.ReplaceAll(f.Subscribe, "{topic}", topic))
	}
	return messages
}

// news is what one message says. Its maps are by coin.
type news struct {
	quotes     map[string]quote
	heartbeats map[string]time.Time
	complaint  string
}

// parse reads a message. One with no quotes is not an error. A ticker whose prices are nonsense is kept, so that it ends
// the quote before it.
func (f *format) parse(message []byte) (news, error) {
	var document any
	if err := json.Unmarshal(message, &document); err != nil {
		return news{}, err
	}
	n := news{map[string]quote{}, map[string]time.Time{}, fmt.Sprintf("%.300s", strings.Join(findComplaints(document), ": "))}
	f.findTickers(document, nil, &n)
	return n, nil
}

// complaintFields are where the venues put their reasons for refusing a request.
var complaintFields = []string{"error", "msg", "message", "reason"}

func findComplaints(node any) (texts []string) {
	fields, _ := node.(map[string]any)
	for _, name := range complaintFields {
		switch value := fields[name].(type) {
		case string:
			if value != "" {
				texts = append(texts, value)
			}
		case map[string]any:
			texts = append(texts, findComplaints(value)...)
		}
	}
	return texts
}

func (f *format) findTickers(node, stamp any, n *news) {
	switch node := node.(type) {
	case []any:
		for _, child := range node {
			f.findTickers(child, stamp, n)
		}
	case map[string]any:
		if own, ok := node[f.TimeField]; ok {
			stamp = own
		}
		symbol, _ := node[f.SymbolField].(string)
		bid, isTicker := node[f.BidField]
		_, isHeartbeat := node[f.HeartbeatField]
		switch coin, wanted := f.coins[symbol]; {
		case wanted && isTicker:
			n.quotes[coin] = quote{bid: price(bid), ask: price(node[f.AskField]), at: moment(stamp)}
		case wanted && isHeartbeat && f.HeartbeatField != "":
			n.heartbeats[coin] = moment(stamp)
		}
		for _, child := range node {
			f.findTickers(child, stamp, n)
		}
	}
}

// number reads a JSON number, or a string that holds one.
func number(value any) float64 {
	n, _ := value.(float64)
	if text, ok := value.(string); ok {
		n, _ = strconv.ParseFloat(text, 64) // 0 or infinite on error
	}
	return n
}

// maxDollars is the highest price believed. It is also the highest in a genesis.
const maxDollars = 1e9

// price is 0 for nonsense.
func price(value any) float64 {
	if n := number(value); n > 0 && n <= maxDollars {
		return n
	}
	return 0
}

// moment reads a source's time. It is the zero time, which is never fresh, for nonsense.
func moment(value any) time.Time {
	text, _ := value.(string)
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return at
	}
	// Units differ a thousandfold, so only one of them gives a date between 2001 and 2255.
	const earliest, latest = 1e9, 9e9
	for _, perSecond := range []float64{1, 1e3, 1e6, 1e9} {
		if seconds := number(value) / perSecond; seconds >= earliest && seconds <= latest {
			return time.Unix(0, int64(seconds*1e9))
		}
	}
	return time.Time{}
}
