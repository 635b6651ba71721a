package follow

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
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
