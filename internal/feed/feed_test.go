package feed

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var testGenesis = &genesis.Genesis{Markets: []genesis.Market{{Name: "BTC", Tick: unit.USD / 2}, {Name: "ETH", Tick: unit.USD / 100}}}

// follow runs the sources and returns a function that waits for a report.
func follow(t *testing.T, sources ...Source) func(want ...unit.Ticks) {
	var last atomic.Value
	last.Store([]unit.Ticks{})
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() {
		done <- Run(ctx, sources, testGenesis, 5*time.Millisecond, slog.New(slog.DiscardHandler), func(p []unit.Ticks) { last.Store(p) })
	}()
	t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return func(want ...unit.Ticks) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !slices.Equal(last.Load().([]unit.Ticks), want); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("reported %v, want %v", last.Load(), want)
			}
		}
	}
}

func serve(t *testing.T, scheme string, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return scheme + strings.TrimPrefix(server.URL, "http")
}

func answering(t *testing.T, body string) string {
	return serve(t, "http", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, body) })
}

// streaming sends the messages once it has been sent subscription.
func streaming(t *testing.T, subscription string, messages ...string) string {
	return serve(t, "ws", func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer conn.CloseNow()
		if _, got, err := conn.Read(r.Context()); err == nil && string(got) != subscription {
			t.Errorf("subscribed with %s, want %s", got, subscription)
		}
		for _, m := range messages {
			conn.Write(r.Context(), websocket.MessageText, []byte(m))
		}
		conn.Read(r.Context())
	})
}

func TestPresets(t *testing.T) {
	for preset, url := range map[string]string{
		"halyard": answering(t, `{"BTC":"65000.5","ETH":3200.01,"XYZ":"1"}`),
		"binance": answering(t, `[{"symbol":"ETHBTC","price":"0.05"},{"symbol":"BTCUSDT","price":"65000.61000000"},{"symbol":"ETHUSDT","price":"3200.01000000"}]`),
		"okx": answering(t, `{"code":"0","msg":"","data":[{"instType":"SPOT","instId":"BTC-USDT","last":"65000.4","askPx":"65001"},
			{"instType":"SPOT","instId":"ETH-USDT","last":"3200.01","askPx":"3201"}]}`),
		"coinbase": streaming(t, `{"type":"subscribe","channels":["ticker"],"product_ids":["BTC-USD","ETH-USD"]}`,
			`{"type":"subscriptions","channels":[{"name":"ticker","product_ids":["BTC-USD","ETH-USD"]}]}`,
			`{"type":"ticker","sequence":1,"product_id":"BTC-USD","price":"65000.5","best_bid":"65000"}`,
			`{"type":"ticker","sequence":2,"product_id":"ETH-USD","price":"3200.01","best_bid":"3200"}`),
		"kraken": streaming(t, `{"method":"subscribe","params":{"channel":"ticker","symbol":["BTC/USD","ETH/USD"]}}`,
			`{"method":"subscribe","result":{"channel":"ticker","symbol":"BTC/USD"},"success":true}`, `{"channel":"heartbeat"}`, `pong`,
			`{"channel":"ticker","type":"snapshot","data":[{"symbol":"BTC/USD","bid":65000.0,"last":65000.5},{"symbol":"ETH/USD","last":3200.01}]}`),
	} {
		t.Run(preset, func(t *testing.T) { follow(t, Source{Preset: preset, URL: url})(130001, 320001) })
	}
}

func TestServerFeedsPollersAndStreams(t *testing.T) {
	for _, scheme := range []string{"http", "ws"} {
		server := NewServer(testGenesis)
		var requests atomic.Int32
		expect := follow(t, Source{URL: serve(t, scheme, func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1) <= 2 {
				http.Error(w, `{"BTC":"1","ETH":"1"}`, http.StatusTooManyRequests)
				return
			}
			server.ServeHTTP(w, r)
		})})
		server.Set([]unit.Ticks{7, 0})
		expect(7, 0)
		server.Set([]unit.Ticks{8, 9})
		expect(8, 9)
	}
}

func TestOneWrongSourceOfThreeIsOutvoted(t *testing.T) {
	follow(t,
		Source{URL: answering(t, `{"BTC":"100"}`)},
		Source{URL: answering(t, `{"BTC":"999999"}`)},
		Source{URL: answering(t, `{"XBT":"101","ETH":"5"}`), Symbols: map[string]string{"BTC": "XBT", "ETH": ""}},
	)(202, 0)
}

func TestStaleQuotesDropOut(t *testing.T) {
	b, start := newBoard(2, 1), time.Now()
	b.post(0, map[unit.Market]unit.Ticks{0: 100}, start)
	b.post(1, map[unit.Market]unit.Ticks{0: 200}, start.Add(time.Second))
	for age, want := range map[time.Duration]unit.Ticks{MaxAge: 150, MaxAge + time.Second: 200, 2 * MaxAge: 0} {
		if got := b.medians(start.Add(age))[0]; got != want {
			t.Errorf("after %v the price is %d, want %d", age, got, want)
		}
	}
}

func TestNonsenseIsNoPrice(t *testing.T) {
	f, err := Source{URL: "http://example.com"}.resolve(testGenesis)
	if err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{`"NaN"`, `"Inf"`, `"1e999"`, `1e30`, `-5`, `0`, `"0.0001"`, `""`, `null`, `true`, `[1]`, `{"BTC":1}`} {
		prices, err := f.parse([]byte(`{"ETH":1,"BTC":` + value + `}`))
		if want := (map[unit.Market]unit.Ticks{1: 100}); err != nil || !maps.Equal(prices, want) {
			t.Errorf("BTC at %s gave %v, %v", value, prices, err)
		}
	}
}

func TestInvalidSources(t *testing.T) {
	for want, source := range map[string]Source{
		"no preset":       {Preset: "nyse"},
		"url must":        {Preset: "halyard"},
		"or neither":      {URL: "http://example.com", PriceField: "p"},
		"not a market":    {Preset: "okx", Symbols: map[string]string{"DOGE": "D"}},
		"have the symbol": {Preset: "okx", Symbol: "BTC-USD"},
	} {
		if err := source.Validate(testGenesis); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", source, err, want)
		}
	}
}
