package restart

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/mailbox"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

// Bug 2661. The validator falls into doubt just after its report, and would then take any go-ahead.
func TestNoGoAheadIsSentWithoutASearch(t *testing.T) {
	report := health.Report{Started: true, Ledger: health.Ledger{Height: 16, Root: "ab"}}
	admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(report) }))
	defer admin.Close()
	v := Validator{
		Admin: strings.TrimPrefix(admin.URL, "http://"), Data: t.TempDir(),
		Copies: func() []string { return []string{t.TempDir()} }, // It is empty, so a search would refuse.
		Store:  func() (coldstore.Backend, error) { return nil, nil },
	}
	var isTaken atomic.Bool
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() {
		served <- mailbox.Serve(ctx, v.Data, func(r Request) (any, error) { isTaken.Store(r.GoAhead != nil); return nil, nil })
	}()
	defer func() { stop(); <-served }()

	require.ErrorContains(t, v.Give(t.Context(), GoAhead{Height: 16, Root: "ab"}), "needs no go-ahead")
	require.False(t, isTaken.Load())
}
