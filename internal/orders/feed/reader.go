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
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

const (
	// maxMessageBytes has room for a large exchange's whole list of tickers.
	maxMessageBytes = 8 << 20
	// maxRetryWait is where the doubling wait after each failure levels off.
	maxRetryWait = 5 * time.Second
)

// A reader follows one source.
type reader struct {
	*format
	interval time.Duration
	logger   *slog.Logger
	stop     context.CancelFunc

	failures int // since the last quote; only run's goroutine uses it

	mu      sync.Mutex
	quotes  map[string]quote
	failure error
}

func newReader(f *format, interval time.Duration, logger *slog.Logger) *reader {
	return &reader{
		format: f, interval: interval, logger: logger,
		quotes: map[string]quote{}, failure: errors.New("it has sent no quote yet"),
	}
}

func (r *reader) heard() Heard {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Heard{Name: r.name, Failure: r.failure, inUSDT: r.inUSDT(), quotes: maps.Clone(r.quotes)}
}

func (r *reader) run(ctx context.Context) {
	read := r.poll
	if r.streams {
		read = r.stream
	}
	for {
		err := read(ctx)
		if ctx.Err() != nil {
			return
		}
		wait := r.interval
		if err != nil {
			wait = max(wait, min(wait<<min(r.failures, 10), maxRetryWait))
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
	r.failures++
	if r.failures == 1 {
		r.logger.Warn("a price source is failing", "source", r.name, "err", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = err
}

// take keeps the quotes in a message and reports whether there were any.
func (r *reader) take(message []byte) (bool, error) {
	quotes, err := r.parse(message)
	if len(quotes) == 0 {
		return false, err
	}
	if r.failures > 0 {
		r.logger.Info("a price source is back", "source", r.name)
	}
	r.failures = 0
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.Copy(r.quotes, quotes)
	r.failure = nil
	return true, nil
}

func (r *reader) poll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, MaxAge/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.URL, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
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
	if ok, err := r.take(body); ok || err != nil {
		return err
	}
	return errors.New("its answer has no price for any market")
}

// stream reads until the connection fails, or has brought no price for MaxAge.
func (r *reader) stream(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(MaxAge, func() { cancel(fmt.Errorf("it sent no price for %v", MaxAge)) })
	defer silence.Stop()

	conn, _, err := websocket.Dial(ctx, r.URL, nil)
	if err != nil {
		return err
	}
	defer conn.CloseNow()
	conn.SetReadLimit(maxMessageBytes)
	for _, message := range r.subscriptions() {
		if err := conn.Write(ctx, websocket.MessageText, []byte(message)); err != nil {
			return err
		}
	}
	for {
		_, message, err := conn.Read(ctx)
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		if ok, _ := r.take(message); ok { // a stream may mix in text that is not JSON
			silence.Reset(MaxAge)
		}
	}
}
