package feed

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// A dialect is how a venue speaks, written from its published examples. In a ticker, [1] is
// the coin, [2] and [3] are the bid and ask, and [4] is the time. The last trade is always
// at 1, so that a preset which reads it cannot pass.
type dialect struct {
	ticker string
	stamp  func(time.Time) any

	list string // of a venue that is polled: the reply around its tickers

	subscriptions []string // of a venue that streams: what it must be sent,
	chatter       []string // and what it says besides tickers
}

func inMillis(at time.Time) any  { return at.UnixMilli() }
func inSeconds(at time.Time) any { return at.Unix() }
func inRFC3339(at time.Time) any { return at.UTC().Format("2006-01-02T15:04:05.000000Z") }

var dialects = map[string]dialect{
	"binance": {
		ticker: `{"e":"24hrTicker","E":%[4]v,"s":"%[1]sUSDT","c":"1","b":"%.8[2]f","B":"10","a":"%.8[3]f","A":"100","O":0}`,
		stamp:  inMillis, chatter: []string{`{"result":null,"id":1}`},
		subscriptions: []string{`{"method":"SUBSCRIBE","params":["btcusdt@ticker","ethusdt@ticker"],"id":1}`},
	},
	"bitstamp": {
		ticker: `{"timestamp":"%[4]v","last":"1","bid":"%[2]f","ask":"%[3]f","open_24":"2","pair":"%[1]s/USD"}`,
		stamp:  inSeconds, list: `[%s]`,
	},
	"coinbase": {
		ticker: `{"type":"ticker","product_id":"%[1]s-USD","price":"1","best_bid":"%[2]f","best_ask":"%[3]f","time":"%[4]v"}`,
		stamp:  inRFC3339, chatter: []string{`{"type":"error","message":"Failed to subscribe"}`},
		subscriptions: []string{
			`{"type":"subscribe","channels":["ticker","heartbeat"],"product_ids":["BTC-USD"]}`,
			`{"type":"subscribe","channels":["ticker","heartbeat"],"product_ids":["ETH-USD"]}`,
			`{"type":"subscribe","channels":["ticker","heartbeat"],"product_ids":["USDT-USD"]}`,
		},
	},
	"cryptocom": {
		ticker: `{"i":"%[1]s_USD","a":"1","b":"%[2]f","k":"%[3]f","t":%[4]v}`,
		stamp:  inMillis, list: `{"id":-1,"method":"public/get-tickers","code":0,"result":{"data":[%s]}}`,
	},
	"kraken": {
		ticker: `{"channel":"ticker","type":"update","data":[` +
			`{"symbol":"%[1]s/USD","bid":%[2]f,"bid_qty":1.5,"ask":%[3]f,"last":1,"timestamp":"%[4]v"}]}`,
		stamp: inRFC3339,
		chatter: []string{
			`{"method":"subscribe","result":{"channel":"ticker","symbol":"BTC/USD"},"success":true}`,
			`{"channel":"heartbeat"}`, `pong`,
		},
		subscriptions: []string{`{"method":"subscribe","params":{"channel":"ticker","event_trigger":"bbo",` +
			`"symbol":["BTC/USD","ETH/USD","USDT/USD"]}}`},
	},
	"okx": {
		ticker: `{"instType":"SPOT","instId":"%[1]s-USDT","last":"1","askPx":"%[3]f","bidPx":"%[2]f","ts":"%[4]v"}`,
		stamp:  inMillis, list: `{"code":"0","msg":"","data":[%s]}`,
	},
}

// A venue is a local server that speaks one dialect.
type venue struct {
	dialect
	t      *testing.T
	source Source

	mu      sync.Mutex
	middles map[string]float64 // by coin; 0 for an empty book
	frozen  time.Time          // if set, the time that every ticker has
	blocked bool
}

// openVenues starts one for each preset, with BTC at 60,000, ETH at 3,000 and USDT at 1.
func openVenues(t *testing.T) (map[string]*venue, Settings) {
	venues, settings := map[string]*venue{}, DefaultSettings()
	for _, name := range Venues() {
		v := &venue{dialect: dialects[name], t: t, middles: map[string]float64{"BTC": 60_000, "ETH": 3000, usdt: 1}}
		scheme := "http"
		if v.list == "" {
			scheme = "ws"
		}
		v.source = Source{Preset: name, URL: serve(t, scheme, v.ServeHTTP)}
		venues[name] = v
		settings.Sources = append(settings.Sources, v.source)
	}
	return venues, settings
}

func (v *venue) change(edit func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	edit()
}

func (v *venue) set(coin string, middle float64) { v.change(func() { v.middles[coin] = middle }) }

func (v *venue) tickers() (tickers []string, blocked bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	at := v.frozen
	if at.IsZero() {
		at = time.Now()
	}
	for coin, middle := range v.middles {
		tickers = append(tickers, fmt.Sprintf(v.ticker, coin, middle*0.999, middle*1.001, v.stamp(at)))
	}
	return tickers, v.blocked
}

func (v *venue) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	tickers, blocked := v.tickers()
	switch {
	case blocked:
		http.Error(w, `{"code":0,"msg":"Not served in your region."}`, http.StatusUnavailableForLegalReasons)
	case v.list != "":
		io.WriteString(w, fmt.Sprintf(v.list, strings.Join(tickers, ",")))
	default:
		v.stream(w, r)
	}
}

func (v *venue) stream(w http.ResponseWriter, r *http.Request) {
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer conn.CloseNow()
	for _, want := range v.subscriptions {
		if _, got, err := conn.Read(r.Context()); err == nil && string(got) != want {
			v.t.Errorf("subscribed with %s, want %s", got, want)
		}
	}
	ctx := conn.CloseRead(r.Context())
	for watch.Sleep(ctx, testInterval) == nil {
		tickers, _ := v.tickers()
		for _, message := range append(tickers, v.chatter...) {
			conn.Write(ctx, websocket.MessageText, []byte(message))
		}
	}
}

// Prices are in ticks: BTC's is half a dollar, and ETH's a cent.
const btc, eth = 120_000, 300_000

func TestEachPresetGivesTheMiddleOfTheBook(t *testing.T) {
	venues, _ := openVenues(t)
	dollar := answering(t, func() string { return tickersAt(time.Now(), usdt, 1) })
	for name, v := range venues {
		t.Run(name, func(t *testing.T) {
			settings := Trusting(dollar)
			settings.Sources = append(settings.Sources, v.source)
			follow(t, Config{Settings: settings})(btc, eth)
		})
	}
}

func TestADelistedCoinNeedsThreeOtherVenues(t *testing.T) {
	venues, settings := openVenues(t)
	expect := follow(t, Config{Settings: settings})
	expect(btc, eth)
	for name, v := range venues {
		if name == "binance" || name == "bitstamp" || name == "kraken" {
			v.set("ETH", 0)
		} else {
			v.set("ETH", 3001)
		}
	}
	expect(btc, eth+100)
	venues["okx"].set("ETH", 0)
	expect(btc, 0)
}

// USDT falls to 80 cents. ETH trades only where prices are in USDT, and at one venue in dollars.
func TestPricesInUSDTFollowItsDepeg(t *testing.T) {
	venues, settings := openVenues(t)
	for name, v := range venues {
		v.set(usdt, 0.8)
		if presets[name].Currency == usdt {
			v.set("BTC", 75_000)
			v.set("ETH", 3750)
		} else if name != "kraken" {
			v.set("ETH", 0)
		}
	}
	expect := follow(t, Config{Settings: settings})
	expect(btc, eth)

	// With no price for USDT, the venues in dollars carry on alone.
	venues["kraken"].set(usdt, 0)
	venues["coinbase"].set(usdt, 0)
	expect(btc, 0)
}

func TestABlockedRegionLeavesTheOtherVenues(t *testing.T) {
	venues, settings := openVenues(t)
	for _, name := range []string{"binance", "okx"} {
		venues[name].change(func() { venues[name].blocked = true })
	}
	follow(t, Config{Settings: settings})(btc, eth)
	survey, err := Check(t.Context(), testConfig(Config{Settings: settings}), time.Second)
	if err != nil {
		t.Fatal(err)
	}
	for _, source := range survey.Sources {
		if refused := strings.Contains(fmt.Sprint(source.Failure), "451"); refused != venues[source.Name].blocked {
			t.Errorf("%s has the failure %v", source.Name, source.Failure)
		}
	}
}

// Four venues go on sending the same quotes, with the same time. They are a majority, and
// must still stop counting when that time is too long ago.
func TestFrozenVenuesAgeThoughTheyKeepSending(t *testing.T) {
	venues, settings := openVenues(t)
	expect := follow(t, Config{Settings: settings})
	expect(btc, eth)
	for _, name := range []string{"binance", "bitstamp", "coinbase", "okx"} {
		venues[name].change(func() { venues[name].frozen = time.Now().Add(time.Second - MaxAge) })
	}
	expect(0, 0)
}
