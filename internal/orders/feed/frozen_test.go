package feed

import (
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// A panel is a reader for each venue, to which a test hands messages in the venue's dialect.
type panel struct {
	t       *testing.T
	readers map[string]*reader
}

func newPanel(t *testing.T) *panel {
	time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))) // a simulated clock begins before any time that a venue may give
	p := &panel{t: t, readers: map[string]*reader{}}
	for _, name := range Venues() {
		format, err := Source{Preset: name}.resolve(Settings{}.coins(testGenesis))
		require.NoError(t, err)
		p.readers[name] = newReader(format, time.Second, slog.New(slog.DiscardHandler))
	}
	return p
}

func tickerOf(venue, coin string, middle float64, at time.Time) []byte {
	return fmt.Appendf(nil, dialects[venue].ticker, coin, middle*0.999, middle*1.001, dialects[venue].stamp(at))
}

func (p *panel) quote(coin string, middle float64, venues ...string) {
	for _, name := range venues {
		_, err := p.readers[name].take(tickerOf(name, coin, middle, time.Now()))
		require.NoError(p.t, err)
	}
}

func (p *panel) bitcoin() float64 {
	var heard []Heard
	for _, r := range p.readers {
		heard = append(heard, r.heard())
	}
	return judge(heard, DefaultSettings(), testGenesis, time.Now()).Markets[0].Price
}

func TestBooksThatStandStillUnderNewDatesDoNotHoldThePrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPanel(t)
		for second := range 12 {
			p.quote("BTC", 60_000, "bitstamp", "cryptocom")
			p.quote("BTC", 60_000+100*float64(second), "kraken", "coinbase")
			time.Sleep(time.Second)
		}
		require.Zero(t, p.bitcoin(), "the two that work are too few, and the frozen ones are 1.8% behind")

		p.quote(usdt, 1, "bitstamp", "cryptocom", "kraken")
		p.quote("BTC", 61_100, "okx")
		require.InDelta(t, 61_100, p.bitcoin(), 1)
	})
}

func TestAQuietMarketKeepsItsPriceForAMinuteWhateverOneVenueSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPanel(t)
		for second := range 70 {
			p.quote("BTC", 60_000, "bitstamp", "cryptocom", "kraken")
			p.quote("BTC", 70_000+float64(second), "coinbase")
			if second <= 60 {
				require.InDelta(t, 60_000, p.bitcoin(), 1, second)
			} else {
				require.Zero(t, p.bitcoin(), second)
			}
			time.Sleep(time.Second)
		}
	})
}

// Kraken quoted USDT five minutes ago, and has since spoken only of another coin. Coinbase is down.
func TestOneVenuesOutageTakesNoOtherAway(t *testing.T) {
	venues, settings := openVenues(t)
	venues["coinbase"].change(func() { venues["coinbase"].blocked = true })
	for _, name := range []string{"bitstamp", "kraken"} {
		venues[name].set("ETH", 0)
	}
	for i := range settings.Sources {
		if settings.Sources[i].Preset != "kraken" {
			continue
		}
		settings.Sources[i].URL = serve(t, "ws", func(w http.ResponseWriter, r *http.Request) {
			conn, err := websocket.Accept(w, r, nil)
			if err != nil {
				return
			}
			defer conn.CloseNow()
			err = conn.Write(r.Context(), websocket.MessageText, tickerOf("kraken", usdt, 1, time.Now().Add(-5*time.Minute)))
			for ; err == nil; time.Sleep(testInterval) {
				err = conn.Write(r.Context(), websocket.MessageText, tickerOf("kraken", "BTC", 60_000, time.Now()))
			}
		})
	}
	follow(t, Config{Settings: settings})(btc, eth)
}

func TestAStreamVouchesOnlyForWhatItsPresentConnectionHasSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPanel(t)
		kraken := p.readers["kraken"]
		problem := func() Problem {
			heard := kraken.heard()
			return heard.opinion("ETH", time.Now(), coinLife, 0.01).Problem
		}
		kraken.streamed = map[string]bool{}
		p.quote("ETH", 3000, "kraken")
		time.Sleep(2 * MaxAge)
		require.Equal(t, Old, problem())
		p.quote("BTC", 60_000, "kraken")
		require.Empty(t, problem())

		_, err := kraken.take(tickerOf("kraken", "ETH", 3100, time.Now().Add(-time.Second)))
		require.NoError(t, err)
		require.InDelta(t, 3100, kraken.quotes["ETH"].bid, 4, "a change that is dated before another coin's still counts")

		kraken.streamed = map[string]bool{} // as after a new dial
		time.Sleep(2 * MaxAge)
		p.quote("BTC", 60_001, "kraken")
		require.Equal(t, Old, problem())
	})
}

// A coin's price may have changed while no connection was up, so a new one's news of another coin says nothing of it.
func TestANewConnectionDoesNotVouchForWhatTheLastOneSent(t *testing.T) {
	tickers := make(chan []byte, 2)
	tickers <- tickerOf("kraken", "ETH", 3000, time.Now().Add(-2*MaxAge))
	tickers <- tickerOf("kraken", "BTC", 60_000, time.Now())
	url := serve(t, "ws", func(w http.ResponseWriter, r *http.Request) {
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			defer conn.Close(websocket.StatusGoingAway, "")
			_ = conn.Write(r.Context(), websocket.MessageText, <-tickers) // A loss shows as a missing quote.
		}
	})
	kraken := readerOf(t, Source{Preset: "kraken", URL: url}, slog.DiscardHandler)
	for range cap(tickers) {
		require.Error(t, kraken.stream(t.Context()), "the venue hangs up")
	}
	require.Contains(t, kraken.quotes, "BTC")
	require.Contains(t, kraken.quotes, "ETH")
	require.Zero(t, kraken.quotes["ETH"].stands)
}

func TestCoinbasesHeartbeatKeepsAQuietCoinForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPanel(t)
		coinbase := p.readers["coinbase"]
		beatsFor := func(seconds int, coin string, ahead time.Duration) Problem {
			for range seconds {
				time.Sleep(time.Second)
				const heartbeat = `{"type":"heartbeat","sequence":90,"last_trade_id":20,"product_id":"%s-USD","time":"%v"}`
				_, err := coinbase.take(fmt.Appendf(nil, heartbeat, coin, inRFC3339(time.Now().Add(ahead))))
				require.NoError(t, err)
			}
			heard := coinbase.heard()
			return heard.opinion("ETH", time.Now(), coinLife, 0.01).Problem
		}
		coinbase.streamed = map[string]bool{}
		require.Equal(t, NoQuote, beatsFor(1, "ETH", 0))
		p.quote("ETH", 3000, "coinbase")
		require.Equal(t, Old, beatsFor(11, "BTC", 0), "another coin's say nothing of it")
		require.Equal(t, Old, beatsFor(1, "ETH", time.Hour))
		require.Empty(t, beatsFor(40, "ETH", 0))
		require.Equal(t, Frozen, beatsFor(10, "ETH", 0))

		p.quote("ETH", 3001, "coinbase")
		coinbase.streamed = map[string]bool{} // as after a new dial
		require.Equal(t, Old, beatsFor(11, "ETH", 0))
	})
}

// problemOfOnePrice has a source repeat one price under new dates, and returns why that then does not count.
func problemOfOnePrice(t *testing.T, source Source, seconds int) (problem Problem) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
		source.URL = "http://127.0.0.1" // It is never asked.
		r := readerOf(t, source, slog.DiscardHandler)
		for range seconds {
			_, err := r.take(fmt.Appendf(nil, `{"time":%d,"tickers":[{"symbol":"BTC","price":"60000"}]}`, time.Now().UnixMilli()))
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		heard := r.heard()
		problem = heard.opinion("BTC", time.Now(), coinLife, 0.01).Problem
	})
	return problem
}

func TestAVenuesSinglePriceMayStandStillOnlyForAMinute(t *testing.T) {
	venue := Source{SymbolField: "symbol", BidField: "price", AskField: "price", TimeField: "time"}
	require.Empty(t, problemOfOnePrice(t, venue, 60))
	require.Equal(t, Frozen, problemOfOnePrice(t, venue, 61))
}

func TestAFrozenServiceOfTheOperatorsStopsCounting(t *testing.T) {
	if knownbug.Open(t, 3925, "still counts after an hour") {
		return
	}
	if problemOfOnePrice(t, Source{Preset: "halyard"}, 3600) == "" {
		t.Error("its price still counts after an hour")
	}
}
