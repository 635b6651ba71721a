package volume

import (
	"bytes"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

func TestABusyBucketHasLostNothing(t *testing.T) {
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for name, c := range map[string]struct {
		fail http.HandlerFunc
		lost int
	}{
		"503":   {status(http.StatusServiceUnavailable), 0},
		"429":   {status(http.StatusTooManyRequests), 0},
		"403":   {status(http.StatusForbidden), 1},
		"reset": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, 0},
		"cut off": {func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", "10")
			w.WriteHeader(http.StatusPartialContent)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file, stored, start := storedInAFolder(t)
			s, whole := start(), must(os.ReadFile(file))
			var isWell atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if isWell.Load() || strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") {
					http.ServeContent(w, r, "", time.Now(), bytes.NewReader(whole))
				} else {
					c.fail(w, r)
				}
			}))
			defer server.Close()
			bucket := must(coldstore.NewBucket(coldstore.BucketConfig{URL: server.URL + "/bucket", AccessKey: "a", SecretKey: "b"}))
			s.Store = coldstore.New(bucket, slog.New(slog.DiscardHandler))

			_, err := s.Read(stored[2])
			require.ErrorIs(t, err, coldstore.ErrUnavailable)
			require.Equal(t, c.lost > 0, errors.Is(err, coldstore.ErrLost), "it is called lost")
			require.Equal(t, c.lost == 0, s.Survey(t.Context()) != nil, "the survey must be repeated")
			require.Equal(t, c.lost, s.Usage().Lost)
			isWell.Store(true)
			require.Eventually(t, func() bool { return s.Survey(t.Context()) == nil && s.Usage().Lost == 0 }, time.Minute, 10*time.Millisecond)
		})
	}
}
