package node

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/node/config"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// requireServingWithin fails unless an observer answers about the present at some time within that long.
func requireServingWithin(t *testing.T, n *observedNetwork, observer halyardv1connect.ExchangeClient, patience time.Duration) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		_, err := observer.GetMarkets(t.Context(), connect.NewRequest(&pb.GetMarketsRequest{}))
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			own := await(t, "its status", observer.GetStatus, &pb.GetStatusRequest{}, nil)
			chain := await(t, "the chain's", n.api.GetStatus, &pb.GetStatusRequest{}, nil)
			_, refused := n.trade(t.Context(), observer)
			t.Fatalf("with an honest upstream up, the observer has not served for %v: it is at block %d of %d, and to cancels it says: %.100v",
				patience, own.Height, chain.Height, refused)
		}
	}
}

// internal/serve/follow/doc.go: "One liar among several can delay blocks by just under 600 ms". Both liars here send only true
// blocks, at about three quarters of the chain's pace. One does so evenly, and the other in bursts.
func TestAnUpstreamThatSendsBlocksInBurstsCannotHoldAnObserverBack(t *testing.T) {
	n := newObservedNetwork(t)
	for name, inBursts := range map[string]bool{"control: evenly": false, "in bursts": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lying atomic.Bool
			var began time.Time // the observer's window of 2 s, which the liar knows, since its blocks end it
			var first unit.Time // of the first block in that window
			var slowed bool     // in this window
			var last unit.Time
			pace := func(txs [][]byte) ([][]byte, error) {
				sleepUntil := func(d time.Duration) { _ = watch.Sleep(t.Context(), time.Until(began.Add(d))) }
				at := headerOf(txs).Time
				if !inBursts {
					if lying.Load() {
						_ = watch.Sleep(t.Context(), (at-last).Duration()*4/3)
					}
					last = at
					return txs, nil
				}
				if began.IsZero() {
					began = time.Now()
				}
				if first == 0 {
					if first, slowed = at, lying.Load(); slowed {
						sleepUntil(1250 * time.Millisecond) // so that the window begins with a very late block,
					}
				} else if slowed && at-first >= 1550*unit.Millisecond || !slowed && time.Since(began) > 1700*time.Millisecond {
					sleepUntil(2150 * time.Millisecond) // and ends with one that is less so
					began, first = time.Now(), 0
				}
				return txs, nil
			}
			observer, _ := n.observe(t, &liar{txs: pace}, 1<<20)
			n.goesOn(t, observer)
			lying.Store(true)
			time.Sleep(25 * time.Second)
			requireServingWithin(t, n, observer, 15*time.Second)
		})
	}
}

// An observer that starts far behind asks its first upstream for a ledger. That one sends a true block, 100 MiB
// at once, and then nothing. Each MiB buys it a second, up to 512, for which the observer asks nobody else.
func TestAnUpstreamThatPadsItsLedgerCannotKeepAnObserverFromStarting(t *testing.T) {
	n := newObservedNetwork(t)
	n.awaitHeight(t, n.api, 40)
	for name, padding := range map[string]int{"control: it only falls silent": 0, "it pads first": 100 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key := config.NewKey()
			template := &x509.Certificate{SerialNumber: big.NewInt(1)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
			if err != nil {
				t.Fatal(err)
			}
			identity := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, InsecureSkipVerify: true}
			honest := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: n.honest})
			honest.Transport, honest.FlushInterval = &http.Transport{TLSClientConfig: identity}, -1
			honest.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				honest.ServeHTTP(w, r)
				if r.URL.Path == "/ledger" {
					_, _ = io.CopyN(w, rand.Reader, int64(padding))
					<-r.Context().Done()
				}
			}))
			server.TLS = identity
			server.StartTLS()
			t.Cleanup(server.Close)

			cfg, _ := n.observerConfig(t, "any@"+server.Listener.Addr().String(), n.honest)
			cfg.Settings.StateSyncAfter = 16
			observer, _ := launch(t, cfg)
			requireServingWithin(t, n, observer, 40*time.Second)
		})
	}
}
