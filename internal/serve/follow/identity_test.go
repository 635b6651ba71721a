package follow

import (
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnUpstreamWithNoKeyMustBeAValidator(t *testing.T) {
	stranger := testkit.Key("stranger")
	for _, c := range []struct {
		prefix              string
		isValidator, isUsed bool
	}{{"", true, true}, {"", false, false}, {"any@", false, true}, {signature.KeyOf(stranger).String() + "@", false, true}, {signature.KeyOf(stranger).String() + "@", true, false}} {
		key := stranger
		if c.isValidator {
			key = testkit.ValidatorKey(0)
		}
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		var err error
		server.TLS, err = tlsConfig(key, func(unit.Key) error { return nil })
		require.NoError(t, err)
		server.StartTLS()
		defer server.Close()

		address, err := ParseAddress(c.prefix + server.Listener.Addr().String())
		require.NoError(t, err)
		ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), []Address{address}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		response, err := ups.all[0].client.Get(server.URL)
		if require.Equal(t, c.isUsed, err == nil, "%+v: %v", c, err); err == nil {
			response.Body.Close()
		}
	}
}

func TestARetiredSeatsKeyIsSentNoOrder(t *testing.T) {
	for _, hasRetired := range []bool{false, true} {
		var sawOrders atomic.Bool
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sawOrders.CompareAndSwap(false, r.URL.Path == "/orders")
			_, _ = w.Write((&Status{Current: true}).Append(nil))
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		var err error
		server.TLS, err = tlsConfig(testkit.ValidatorKey(0), func(unit.Key) error { return nil })
		require.NoError(t, err)
		server.StartTLS()

		g, address := testkit.Genesis(2, 1), Address{HostPort: server.Listener.Addr().String(), IsValidator: true}
		ups, err := NewUpstreams(g, testkit.Key("observer"), []Address{address}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		decreed := slices.Clone(g.Validators) // The seat still sits through the decree's notice: bug 4241.
		decreed[0].Power = 0
		ups.Seats = func() genesis.Validators { return decreed }
		if hasRetired {
			g.Validators[0].Power = 0
		}
		require.Eventually(t, func() bool { return ups.poll(t.Context(), ups.all[0]) != nil }, time.Minute, time.Millisecond)
		require.Equal(t, hasRetired, ups.TakeNoOrders())
		_, _ = askVerdicts(t.Context(), ups.all[0], nil) // The answer is no list of verdicts.
		server.Close()
		require.Equal(t, !hasRetired, sawOrders.Load())
	}
}
