package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheAdminPortServesTheExecutionTraceOfABusyNode(t *testing.T) {
	server := httptest.NewServer(AdminHandler(nil))
	defer server.Close()
	go func() {
		for t.Context().Err() == nil {
			runtime.Gosched() // Each is an event.
		}
	}()
	answer, err := http.Get(server.URL + "/debug/pprof/trace?seconds=0.2")
	require.NoError(t, err)
	defer answer.Body.Close()
	size, err := io.Copy(io.Discard, answer.Body)
	require.NoError(t, err)
	require.Greater(t, size, int64(freeBytes))
}
