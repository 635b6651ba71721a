package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var testGenesis = &genesis.Genesis{
	Markets: []genesis.Market{{Name: "BTC", Tick: unit.USD / 2}, {Name: "ETH", Tick: unit.USD / 100}},
}

const testInterval = 5 * time.Millisecond

func testConfig(c Config) Config {
	c.Genesis = testGenesis
	c.Interval = testInterval
	c.Logger = slog.New(slog.DiscardHandler)
	return c
}

// follow runs a feed, and returns a function that waits for a new report of the given prices.
func follow(t *testing.T, c Config) func(want ...unit.Ticks) {
	reports := make(chan []unit.Ticks)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() {
		done <- Run(ctx, testConfig(c), func(prices []unit.Ticks) {
			select {
			case reports <- prices:
			default:
			}
		})
	}()
	t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return func(want ...unit.Ticks) {
		t.Helper()
		var last []unit.Ticks
		for deadline := time.After(time.Minute); !slices.Equal(last, want); {
			select {
			case last = <-reports:
			case <-deadline:
				t.Fatalf("reported %v, want %v", last, want)
			}
		}
	}
}

func serve(t *testing.T, scheme string, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return scheme + strings.TrimPrefix(server.URL, "http")
}

func answering(t *testing.T, body func() string) string {
	return serve(t, "http", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, body()) })
}

// tickersAt is a message in the "halyard" format.
func tickersAt(at time.Time, symbol string, price any) string {
	return fmt.Sprintf(`{"time":%d,"tickers":[{"symbol":%q,"price":%v}]}`, at.UnixMilli(), symbol, price)
}

// steady is a source that always has one fresh price.
func steady(t *testing.T, symbol string, price float64) Source {
	return Source{Preset: "halyard", URL: answering(t, func() string { return tickersAt(time.Now(), symbol, price) })}
}

func TestServerFeedsPollersAndStreams(t *testing.T) {
	for _, scheme := range []string{"http", "ws"} {
		server := NewServer(testGenesis)
		var requests atomic.Int32
		url := serve(t, scheme, func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1) <= 2 {
				http.Error(w, tickersAt(time.Now(), "ETH", 1), http.StatusTooManyRequests)
				return
			}
			server.ServeHTTP(w, r)
		})
		expect := follow(t, Config{Settings: Trusting(url)})
		server.Set([]unit.Ticks{7, 0})
		expect(7, 0)
		server.Set([]unit.Ticks{8, 9})
		expect(8, 9)
	}
}

func TestOneWrongSourceOfFourIsOutvoted(t *testing.T) {
	renamed := steady(t, "XBT", 101)
	renamed.Symbols = map[string]string{"BTC": "XBT", "ETH": ""}
	settings := DefaultSettings()
	settings.Sources = []Source{steady(t, "BTC", 100), steady(t, "BTC", 999_999), steady(t, "BTC", 102), renamed}
	follow(t, Config{Settings: settings})(202, 0)
}

func TestSettingsAreReloadedUnlessTheyAreWrong(t *testing.T) {
	var next atomic.Pointer[Settings]
	var reloads atomic.Int32
	first := Trusting(steady(t, "BTC", 100).URL)
	expect := follow(t, Config{Settings: first, Reload: func() (Settings, error) {
		reloads.Add(1)
		if s := next.Load(); s != nil {
			return *s, nil
		}
		return Settings{}, errors.New("the file is half written")
	}})
	expect(200, 0)

	next.Store(new(Trusting("not a URL")))
	for seen := reloads.Load(); reloads.Load() < seen+2; {
		expect(200, 0)
	}
	added := first
	added.Sources = []Source{steady(t, "ETH", 5), first.Sources[0]}
	next.Store(&added)
	expect(200, 500)
	next.Store(new(Trusting(added.Sources[0].URL)))
	expect(0, 500)
}

func TestWhichQuotesCount(t *testing.T) {
	now := time.Now()
	at := func(price float64) quote { return quote{bid: price, ask: price, at: now} }
	for name, c := range map[string]struct {
		quotes []quote
		want   float64
	}{
		"three agree":           {[]quote{at(100), at(101), at(99)}, 100},
		"two are too few":       {[]quote{at(100), at(100)}, 0},
		"one of three differs":  {[]quote{at(100), at(100), at(103)}, 0},
		"two camps":             {[]quote{at(100), at(100), at(100), at(110), at(110), at(110)}, 0},
		"three are not most":    {[]quote{at(1), at(2), at(100), at(100), at(100), at(200), at(300)}, 0},
		"a spread at the limit": {[]quote{at(100), at(100), {bid: 99.5, ask: 100.5, at: now}}, 100},
		"a wider spread":        {[]quote{at(100), at(100), {bid: 99.4, ask: 100.6, at: now}}, 0},
		"a crossed book":        {[]quote{at(100), at(100), {bid: 100.1, ask: 99.9, at: now}}, 0},
		"just fresh":            {[]quote{at(100), at(100), {bid: 100, ask: 100, at: now.Add(-MaxAge)}}, 100},
		"just too old":          {[]quote{at(100), at(100), {bid: 100, ask: 100, at: now.Add(-MaxAge - 1)}}, 0},
		"from the future":       {[]quote{at(100), at(100), {bid: 100, ask: 100, at: now.Add(time.Hour)}}, 0},
		"undated":               {[]quote{at(100), at(100), {bid: 100, ask: 100, at: time.Time{}}}, 0},
	} {
		var sources []Heard
		for _, q := range c.quotes {
			sources = append(sources, Heard{quotes: map[string]quote{"BTC": q}})
		}
		if got := judge(sources, DefaultSettings(), testGenesis, now).Markets[0]; got.Price != c.want {
			t.Errorf("%s: got %+v, want %v", name, got, c.want)
		}
	}
}

func TestNonsenseIsNoPrice(t *testing.T) {
	nonsense := []string{
		`"NaN"`, `"Inf"`, `"1e999"`, `1e30`, `-5`, `0`, `"0.0001"`, `""`, `null`, `true`, `[1]`, `{"BTC":1}`,
	}
	for _, value := range nonsense {
		if got := reportOf(t, "halyard", tickersAt(time.Now(), "BTC", value)); got[0] != 0 {
			t.Errorf("BTC at %s gave %v", value, got)
		}
	}
}

// reportOf is what a validator that trusts one source would report after one message from it.
func reportOf(t *testing.T, preset, message string) []unit.Ticks {
	f, err := Source{Preset: preset, URL: "http://prices"}.resolve(Settings{}.coins(testGenesis))
	if err != nil {
		t.Fatal(err)
	}
	news, _ := f.parse([]byte(message))
	return judge([]Heard{{quotes: news.quotes}}, Trusting(""), testGenesis, time.Now()).ticks(testGenesis)
}

func TestInvalidSettings(t *testing.T) {
	for want, sources := range map[string][]Source{
		"no preset":         {{Preset: "nyse"}},
		"url must":          {{Preset: "halyard"}},
		"time_field":        {{URL: "http://example.com", SymbolField: "s", BidField: "p", AskField: "p"}},
		"USD or USDT":       {{Preset: "okx", Currency: "EUR"}},
		"not a market":      {{Preset: "okx", Symbols: map[string]string{"DOGE": "D"}}},
		"have the symbol":   {{Preset: "okx", Symbol: "BTC-USD"}},
		"listed twice":      {{Preset: "kraken"}, {Preset: "kraken"}, {Preset: "kraken"}},
		"min_sources is 3":  {{Preset: "kraken"}, {Preset: "coinbase"}},
		"the price of USDT": {{Preset: "binance"}, {Preset: "kraken"}, {Preset: "okx"}},
	} {
		settings := DefaultSettings()
		settings.Sources = sources
		if err := settings.Validate(testGenesis); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", sources, err, want)
		}
	}
}

func TestADecreedMarketWhoseSymbolIsTakenLeavesTheOthersPriced(t *testing.T) {
	terms := testGenesis.Amendable()
	terms.Markets = append(terms.Markets, genesis.Market{Name: "SOL", Tick: unit.USD}, genesis.Market{Name: "XBT", Tick: unit.USD})
	settings := Trusting(answering(t, func() string {
		return "[" + tickersAt(time.Now(), "XBT", 100) + "," + tickersAt(time.Now(), "SOL", 7) + "]"
	}))
	settings.Sources[0].Symbols = map[string]string{"BTC": "XBT"}
	follow(t, Config{Settings: settings, Terms: func() *genesis.Genesis { return terms }})(200, 0, 7, 0)
}
