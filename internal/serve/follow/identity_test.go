package follow

import (
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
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
