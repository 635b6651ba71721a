// Package outside is how Halyard calls services that are not its own: EVM nodes, price sources and cold stores.
//
// A NAT or a balancer can lose a connection without a reset. Go's default transport then goes on using it: over HTTP/2
// a timeout ends only the one stream, and over HTTP/1 each idle connection costs another timeout.
package outside

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// An HTTP/2 connection that has been silent for pingAfter is sent a ping, and is closed unless it answers within pingPatience.
const pingAfter, pingPatience = 5 * time.Second, 5 * time.Second

// Client is http.DefaultClient, but for noticing dead connections. Each request still needs a deadline.
var Client = &http.Client{Transport: Watch(http.DefaultTransport.(*http.Transport).Clone())}

// Watch takes over a transport that has not been used, and makes it give up connections that have died.
func Watch(t *http.Transport) http.RoundTripper {
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingPatience}
	return watched{t}
}

type watched struct{ *http.Transport }

func (w watched) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := w.Transport.RoundTrip(request)
	if errors.Is(err, context.DeadlineExceeded) {
		w.CloseIdleConnections() // whatever lost this connection has probably lost those too
	}
	return response, err
}
