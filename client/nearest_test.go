package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// A farNode answers calls for its status late.
type farNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	delay time.Duration
}

func (n farNode) GetStatus(context.Context, *connect.Request[halyardv1.GetStatusRequest]) (*connect.Response[halyardv1.GetStatusResponse], error) {
	time.Sleep(n.delay)
	return connect.NewResponse(new(halyardv1.GetStatusResponse)), nil
}

func TestNearestFirstPutsTheSilentLast(t *testing.T) {
	serve := func(delay time.Duration) string {
		_, handler := halyardv1connect.NewExchangeHandler(farNode{delay: delay})
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		return server.URL
	}
	far, near := serve(DefaultPatience/2), serve(0)
	require.Equal(t, []string{near, far, "nonsense"}, NearestFirst(t.Context(), []string{far, "nonsense", near}))
}
