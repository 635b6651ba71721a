package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/outside"
	"github.com/halyard-exchange/halyard/internal/base/watch"
)

const (
	// maxMessageBytes has room for a large exchange's whole list of tickers.
	maxMessageBytes = 8 << 20
	// maxRetryWait is where the doubling wait after each failure levels off.
	// Kraken bans an address that dials about every 4 s.
	maxRetryWait = 5 * time.Second
	// lastingStream is how long a connection must live before the wait after it is short again.
	// A quote does not show that, since a venue may send a snapshot and close.
	lastingStream = time.Minute
	// subscriptionsPerSecond is the lowest of the venues' limits, which is Coinbase's.
	subscriptionsPerSecond = 8
	// A reader keeps so many of a source's different complaints.
	maxComplaints = 64
)

// A reader follows one source.
type reader struct {
	*format
	interval time.Duration
	logger   *slog.Logger
	stop     context.CancelFunc
	now      func() time.Time // against which quotes are held

	// Only run's goroutine uses these.
	outageLogged bool
	keepsUntil   time.Time // a polled connection is given up then, unless it brings a fresh price
	// streamed has the coins that the present connection has quoted. It is nil for a source that is polled.
	streamed map[string]bool

	mu         sync.Mutex
	quotes     map[string]quote
	failure    error
	complaints []string
}

func newReader(f *format, interval time.Duration, logger *slog.Logger) *reader {
	return &reader{
		format: f, interval: interval, logger: logger, now: time.Now, keepsUntil: time.Now().Add(MaxAge),
		quotes: map[string]quote{}, failure: errors.New("it has sent no quote yet"),
	}
}

func (r *reader) heard() Heard {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Heard{
		Name: r.name, Failure: r.failure, Complaints: slices.Clone(r.complaints),
		inUSDT: r.inUSDT(), mustMove: r.Preset != "halyard" || r.BidField != r.AskField, quotes: maps.Clone(r.quotes),
	}
}

func (r *reader) run(ctx context.Context) {
	read := r.poll
	if r.streams {
		read = r.stream
	}
	backoff := r.interval
	for {
		began := time.Now()
		err := read(ctx)
		if ctx.Err() != nil {
			return
		}
		if err == nil || time.Since(began) >= lastingStream {
			backoff = r.interval
		}
		wait := backoff
		if err != nil {
			backoff = max(r.interval, min(2*backoff, maxRetryWait))
			r.noteFailure(err)
		}
		if watch.Sleep(ctx, wait) != nil {
			return
		}
	}
}

// noteFailure logs the first failure of an outage, without the URL.
func (r *reader) noteFailure(err error) {
	if inner, ok := errors.AsType[*url.Error](err); ok {
		err = inner.Err
	}
	if !r.outageLogged {
		r.outageLogged = true
		r.logger.Warn("a price source is failing", "source", r.name, "err", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = err
}

// take keeps the quotes in a message and reports whether there were any.
func (r *reader) take(message []byte) (bool, error) {
	news, err := r.parse(message)
	r.takeHeartbeats(news.heartbeats)
	if len(news.quotes) == 0 {
		r.noteComplaint(news.complaint)
		return false, err
	}
	if r.outageLogged {
		r.outageLogged = false
		r.logger.Info("a price source is back", "source", r.name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	var newest time.Time
	for coin, q := range news.quotes {
		// A venue may answer from several caches, so a later answer can be older. But a quote that is
		// dated too far ahead to count must not keep out those that would.
		held := r.quotes[coin]
		if q.at.Before(held.at) && held.at.Sub(now) <= MaxAge {
			continue
		}
		r.quotes[coin] = q.after(held)
		if r.streamed != nil {
			r.streamed[coin] = true
		}
		if q.at.After(newest) && q.at.Sub(now) <= MaxAge {
			newest = q.at
		}
	}
	if r.SendsEveryChange {
		for coin := range r.streamed {
			r.quotes[coin] = r.quotes[coin].renewed(newest)
		}
	}
	r.failure = nil
	return true, nil
}

// takeHeartbeats renews only what this connection has quoted, since the coin may have traded between two connections.
func (r *reader) takeHeartbeats(heartbeats map[string]time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for coin, at := range heartbeats {
		if r.streamed[coin] && at.Sub(r.now()) <= MaxAge {
			r.quotes[coin] = r.quotes[coin].renewed(at)
		}
	}
}

// noteComplaint keeps and logs what a source has said in place of prices, once for each text.
func (r *reader) noteComplaint(text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if text == "" || len(r.complaints) == maxComplaints || slices.Contains(r.complaints, text) {
		return
	}
	r.complaints = append(r.complaints, text)
	r.logger.Warn("a price source has refused a request", "source", r.name, "says", text)
}

func (r *reader) poll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, MaxAge/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.URL, nil)
	if err != nil {
		return err
	}
	if request.Close = time.Now().After(r.keepsUntil); request.Close { // Another may reach a server that works.
		r.keepsUntil = time.Now().Add(MaxAge)
	}
	response, err := outside.Client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s", response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
	if err != nil {
		return err
	}
	ok, err := r.take(body)
	if r.hasFreshQuote() {
		r.keepsUntil = time.Now().Add(MaxAge)
	}
	if ok || err != nil {
		return err
	}
	return errors.New("its answer has no price for any market")
}

// stream reads until the connection fails, or has brought no fresh price for MaxAge.
func (r *reader) stream(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(MaxAge, func() { cancel(fmt.Errorf("it sent no fresh price for %v", MaxAge)) })
	defer silence.Stop()

	conn, _, err := websocket.Dial(ctx, r.URL, &websocket.DialOptions{HTTPClient: outside.Client})
	if err != nil {
		return err
	}
	defer conn.CloseNow()
	r.streamed = map[string]bool{}
	conn.SetReadLimit(maxMessageBytes)
	go func() { // apart from the reading, since it takes seconds
		if err := r.subscribe(ctx, conn); err != nil {
			cancel(err)
		}
	}()
	for {
		_, message, err := conn.Read(ctx)
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		if ok, _ := r.take(message); ok && r.hasFreshQuote() { // a stream may mix in text that is not JSON
			silence.Reset(MaxAge)
		}
	}
}

func (r *reader) hasFreshQuote() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, q := range r.quotes {
		if r.now().Sub(q.at).Abs() <= MaxAge {
			return true
		}
	}
	return false
}

func (r *reader) subscribe(ctx context.Context, conn *websocket.Conn) error {
	pace := rate.NewLimiter(subscriptionsPerSecond, 1)
	for _, message := range r.subscriptions() {
		if err := pace.Wait(ctx); err != nil {
			return err
		}
		if err := conn.Write(ctx, websocket.MessageText, []byte(message)); err != nil {
			return err
		}
	}
	return nil
}
