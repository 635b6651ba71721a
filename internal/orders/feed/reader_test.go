package feed

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
)

func readerOf(t *testing.T, source Source, log slog.Handler) *reader {
	f, err := source.resolve(Settings{}.coins(testGenesis))
	if err != nil {
		t.Fatal(err)
	}
	return newReader(f, testInterval, slog.New(log))
}

func TestReaderKeepsTheNewerQuoteUnlessItIsFromTheFuture(t *testing.T) {
	r, now := readerOf(t, Source{Preset: "halyard", URL: "http://127.0.0.1"}, slog.DiscardHandler), time.Now()
	for _, step := range []struct {
		age         time.Duration
		price, want float64
	}{{time.Second, 100, 100}, {4 * time.Second, 90, 100}, {time.Second, 101, 101}, {-time.Hour, 500, 500}, {0, 102, 102}} {
		r.take([]byte(tickersAt(now.Add(-step.age), "BTC", step.price)))
		if got := r.heard().quotes["BTC"].bid; got != step.want {
			t.Errorf("after a quote of %v from %v ago it has %v, not %v", step.price, step.age, got, step.want)
		}
	}
}

func TestReaderKeepsTheNewerQuoteOfAVenueWhoseClockIsAhead(t *testing.T) {
	r, now := readerOf(t, Source{Preset: "halyard", URL: "http://127.0.0.1"}, slog.DiscardHandler), time.Now()
	r.take([]byte(tickersAt(now.Add(MaxAge/2), "BTC", 100.0)))
	r.take([]byte(tickersAt(now.Add(-MaxAge/2), "BTC", 90.0)))
	if got := r.heard().quotes["BTC"].bid; got != 100 {
		t.Errorf("it has the older quote, of %v", got)
	}
}

func TestReaderShowsEachRefusalOnce(t *testing.T) {
	var log strings.Builder
	r := readerOf(t, Source{Preset: "kraken"}, slog.NewTextHandler(&log, nil))
	for _, message := range slices.Repeat([]string{
		`{"error":"Currency pair not supported XBT/USD","method":"subscribe","success":false}`,
		`{"type":"error","message":"Failed to subscribe","reason":"X-USD is not a valid product"}`,
		`{"error":{"code":2,"msg":"Invalid request"},"id":1}`,
		`{"code":"0","msg":"","data":[]}`, `{"channel":"heartbeat"}`, `"pong"`,
	}, 2) {
		r.take([]byte(message))
	}
	want := []string{"Currency pair not supported XBT/USD", "Failed to subscribe: X-USD is not a valid product", "Invalid request"}
	if got := r.heard().Complaints; !slices.Equal(got, want) || strings.Count(log.String(), want[0]) != 1 {
		t.Errorf("it shows %q, and has logged:\n%s", got, &log)
	}
}

// timeEvents runs a reader against a venue until that has called event n times, and returns how long that took.
func timeEvents(t *testing.T, preset string, n int, venue func(ctx context.Context, conn *websocket.Conn, event func())) time.Duration {
	events := make(chan struct{}, 1000)
	url := serve(t, "ws", func(w http.ResponseWriter, r *http.Request) {
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			defer conn.CloseNow()
			venue(t.Context(), conn, func() { events <- struct{}{} })
		}
	})
	began := time.Now()
	go readerOf(t, Source{Preset: preset, URL: url}, slog.DiscardHandler).run(t.Context())
	for range n {
		<-events
	}
	return time.Since(began)
}

func TestReaderBacksOffFromAVenueThatClosesAfterItsSnapshot(t *testing.T) {
	const dials = 9
	took := timeEvents(t, "halyard", dials, func(ctx context.Context, conn *websocket.Conn, dialled func()) {
		conn.Write(ctx, websocket.MessageText, []byte(tickersAt(time.Now(), "BTC", 100)))
		dialled()
	})
	if least := testInterval<<(dials-1) - testInterval; took < least {
		t.Errorf("%d dials took %v, and the doubling waits alone are %v", dials, took, least)
	}
}

func TestReaderPacesItsSubscriptions(t *testing.T) {
	took := timeEvents(t, "coinbase", 3, func(ctx context.Context, conn *websocket.Conn, subscribed func()) {
		for {
			if _, _, err := conn.Read(ctx); err != nil {
				return
			}
			subscribed()
		}
	})
	if took < 2*time.Second/subscriptionsPerSecond {
		t.Errorf("three subscriptions came in %v", took)
	}
}

func TestAStreamThatSendsOnlyOldTimesIsDialledAgain(t *testing.T) {
	t.Parallel()
	frozen := []byte(tickersAt(time.Now().Add(-time.Hour), "BTC", 100))
	var wasLeftOpen atomic.Bool
	timeEvents(t, "halyard", 2, func(ctx context.Context, conn *websocket.Conn, dialled func()) {
		dialled()
		for began := time.Now(); !wasLeftOpen.Load() && conn.Write(ctx, websocket.MessageText, frozen) == nil; time.Sleep(MaxAge / 100) {
			wasLeftOpen.Store(time.Since(began) > 4*MaxAge)
		}
	})
	if wasLeftOpen.Load() {
		t.Error("the reader kept the connection until the venue closed it")
	}
}

func TestAPolledSourceThatGivesOnlyOldTimesIsDialledAgain(t *testing.T) {
	var frozenFor atomic.Value // the first connection
	venue := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		at := time.Now()
		if frozenFor.CompareAndSwap(nil, request.RemoteAddr); frozenFor.Load() == request.RemoteAddr {
			at = at.Add(-time.Hour)
		}
		_, _ = w.Write([]byte(tickersAt(at, "BTC", 100)))
	}))
	defer venue.Close()
	r := readerOf(t, Source{Preset: "halyard", URL: venue.URL}, slog.DiscardHandler)
	for range 3 {
		if err := r.poll(t.Context()); err != nil {
			t.Fatal(err)
		}
		r.keepsUntil = r.keepsUntil.Add(-MaxAge)
	}
	if !r.hasFreshQuote() {
		t.Error("the reader has kept the frozen connection")
	}
}
