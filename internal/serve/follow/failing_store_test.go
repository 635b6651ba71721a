package follow

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnObserverAsksForTheLedgerIfItsNextBlockIsInAFailingStore(t *testing.T) {
	t.Parallel()
	for height, wantsLedger := range map[uint64]bool{100: true, 2: false} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var calls atomic.Int32
		var askedForLedger atomic.Bool
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/ledger" {
				askedForLedger.Store(true)
			}
			if calls.Add(1) == 6 {
				stop()
			}
			why := whyNotSent(coldstore.ErrUnavailable)
			w.Header().Set(versionHeader, protocolVersion)
			http.Error(w, why.Error(), statusOf(why))
		}))
		var err error
		server.TLS, err = tlsConfig(testkit.Key("upstream"), func(unit.Key) error { return nil })
		require.NoError(t, err)
		server.StartTLS()
		defer server.Close()

		g, logger := testkit.Genesis(1, 1), slog.New(slog.DiscardHandler)
		ups, err := NewUpstreams(g, testkit.Key("observer"), []Address{{HostPort: server.Listener.Addr().String()}}, logger)
		require.NoError(t, err)
		ups.all[0].height.Store(height)
		f := NewFollower(FollowerConfig{Genesis: g, Upstreams: ups, Head: watch.New(voter.Head{State: ledger.New(g)}), JumpAfter: 1 << 20, Logger: logger})
		_, err = f.Run(ctx)
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, wantsLedger, askedForLedger.Load(), "with an upstream at height %d", height)
	}
}
