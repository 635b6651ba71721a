package main

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A turnstile stands between the example desk and its validators. Each of the desk's rounds begins by
// asking for the newest block, so holding that call stops the desk between two rounds.
type turnstile struct {
	isClosed atomic.Bool
	passes   chan unit.Time // a call that is held offers the time since which it has been
	since    unit.Time      // that of the last one to pass
	passed   time.Time
}

// inFrontOf gives the URL of a proxy for each endpoint.
func (s *turnstile) inFrontOf(t *testing.T, endpoints []string) (urls []string) {
	var h2c http.Protocols
	h2c.SetUnencryptedHTTP2(true)
	both := h2c
	both.SetHTTP1(true)
	for _, endpoint := range endpoints {
		target, err := url.Parse(endpoint)
		must(t, err)
		sockets := httputil.NewSingleHostReverseProxy(target)
		sockets.ErrorLog = log.New(io.Discard, "", 0)
		calls := *sockets
		calls.Transport = &http.Transport{Protocols: &h2c}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s.isClosed.Load() && r.URL.Path == halyardv1connect.ExchangeGetBlockProcedure {
				s.hold(r.Context())
			}
			if r.ProtoMajor == 1 {
				sockets.ServeHTTP(w, r)
			} else {
				calls.ServeHTTP(w, r)
			}
		}))
		server.Config.Protocols = &both
		server.Start()
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return urls
}

func (s *turnstile) hold(ctx context.Context) {
	time.Sleep(50 * time.Millisecond) // The IDs of the round before may have run a little ahead of the clock.
	select {
	case s.passes <- unit.TimeOf(time.Now()):
	case <-ctx.Done():
	}
}

// allowOne closes the turnstile, and lets a round through unless it has just done so. Only the
// desk's last round can have orders as new as the time that it returns.
func (s *turnstile) allowOne(ctx context.Context) unit.Time {
	const timeToRest = 5 * time.Second
	s.isClosed.Store(true)
	if time.Since(s.passed) > timeToRest {
		select {
		case s.since = <-s.passes:
			s.passed = time.Now()
		case <-ctx.Done():
		}
	}
	return s.since
}
