package follow

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A currentNode is a Source that only says that it is current.
type currentNode struct{ Source }

func (currentNode) Status() Status { return Status{Current: true} }

// A patientRecorder ignores the deadlines that a Server sets.
type patientRecorder struct{ *httptest.ResponseRecorder }

func (patientRecorder) SetWriteDeadline(time.Time) error { return nil }

// A statusLink has a Server answer every call with its status.
type statusLink struct{ server *Server }

func (l statusLink) RoundTrip(r *http.Request) (*http.Response, error) {
	w := patientRecorder{httptest.NewRecorder()}
	err := l.server.serveStatus(&call{ctx: r.Context(), from: newDownstream(unit.Key{}, true), w: w})
	return w.Result(), err
}

// restart puts a new Server behind an upstream.
func restart(u *upstream) {
	server := NewServer(ServerConfig{Genesis: testkit.Genesis(1, 1), Source: currentNode{}})
	u.client = &http.Client{Transport: statusLink{server}}
}

// Bug 255.
func TestAnOrderIsSentAgainIfItsUpstreamIsRestartedBetweenTwoPolls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, nonces := receivedByFirst(t, 2, 1, placement)
		first := f.ups.all[0]
		restart(first)
		for range 2 {
			f.ups.poll(t.Context(), first)
			if len(f.tracker.sweep(time.Now())) > 0 {
				t.Fatal("the order is sent again while its upstream is up")
			}
		}

		restart(first)
		f.ups.poll(t.Context(), first)
		if got := noncesOf(f.tracker.sweep(time.Now())); !slices.Equal(got, nonces) {
			t.Errorf("the upstream has lost %v, and %v are sent again", nonces, got)
		}
		f.ups.poll(t.Context(), first)
		if first.standing() == down {
			t.Errorf("the upstream is still taken to be down: %v", first.trouble)
		}
	})
}

// An admittingNode is a current Source that receives every envelope, and reports each one's nonce.
type admittingNode struct {
	currentNode
	admitted chan unit.ID
}

func (n admittingNode) Admit(_ context.Context, lot []gate.Forwarded) (all []error) {
	for _, forwarded := range lot {
		e, err := envelope.Decode(forwarded.Raw)
		if err == nil {
			n.admitted <- e.Nonce
		}
		all = append(all, err)
	}
	return all
}

// An ordersLink is a statusLink that also carries orders.
type ordersLink struct{ statusLink }

func (l ordersLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/orders" {
		return l.statusLink.RoundTrip(r)
	}
	request, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	w := patientRecorder{httptest.NewRecorder()}
	err = l.server.takeOrders(&call{ctx: r.Context(), from: newDownstream(unit.Key{}, true), request: request, w: w})
	return w.Result(), err
}

func TestANewOrderDoesNotOvertakeOneThatARestartedUpstreamHasLost(t *testing.T) {
	if knownbug.Open(t, 257, "is first given the order 2000") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		f, lost := receivedByFirst(t, 1, 1, placement)
		only := f.ups.all[0]
		restart(only)
		f.ups.poll(t.Context(), only)

		node := admittingNode{admitted: make(chan unit.ID, 100)}
		server := NewServer(ServerConfig{Genesis: testkit.Genesis(1, 1), Source: node})
		only.client = &http.Client{Transport: ordersLink{statusLink{server}}}
		go f.Run(t.Context())
		f.Forward([]*envelope.Envelope{parcelOf(2000, placement).Envelope})
		for range 4 {
			time.Sleep(statusEvery)
			f.ups.poll(t.Context(), only)
		}
		if first := <-node.admitted; first != lost[0] {
			t.Errorf("the upstream has lost the order %v, and is first given the order %v", lost[0], first)
		}
	})
}
