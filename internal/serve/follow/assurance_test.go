package follow

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// forwardCancel has one upstream take a cancel. That upstream answers questions about it with standings.
func forwardCancel(t *testing.T, standings http.HandlerFunc) (*Forwarder, *envelope.Envelope) {
	mux := http.NewServeMux()
	mux.Handle("/orders", answerWith(nil))
	mux.Handle("/standings", standings)
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)
	addresses := []Address{{HostPort: server.Listener.Addr().String()}}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	ups.all[0].client = server.Client()

	f := NewForwarder(ups)
	go f.Run(t.Context())
	cancel := parcelOf(1, envelope.Action{Kind: envelope.CancelAll}).Envelope
	require.NoError(t, f.Forward([]*envelope.Envelope{cancel})()[0])
	return f, cancel
}

func TestAnObserverAsksUntilItsUpstreamSaysThatACancelIsAssured(t *testing.T) {
	answers := make(chan admission.Standing, 3)
	answers <- admission.Pending
	answers <- admission.Pending
	answers <- admission.Assured
	close(answers)
	f, cancel := forwardCancel(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Write((&cancelStandings{<-answers}).Append(nil))
	})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	for standing, changed := f.Standing(cancel.Fingerprint); standing != admission.Assured; standing, changed = f.Standing(cancel.Fingerprint) {
		select {
		case <-changed:
		case <-ctx.Done():
			t.Fatal("the cancel is never assured")
		}
	}
	require.Empty(t, answers, "it was assured before the upstream said so")
}

func TestOnlyABlockAssuresACancelIfTheUpstreamCannotSay(t *testing.T) {
	asked := make(chan struct{}, 16)
	f, cancel := forwardCancel(t, func(w http.ResponseWriter, r *http.Request) {
		http.NotFound(w, r)
		asked <- struct{}{}
	})
	select {
	case <-asked:
	case <-time.After(admission.AssuranceWait):
	}
	standing, changed := f.Standing(cancel.Fingerprint)
	require.Equal(t, admission.Pending, standing)
	f.Took(1, []*envelope.Envelope{cancel})
	<-changed
	standing, _ = f.Standing(cancel.Fingerprint)
	require.Equal(t, admission.Assured, standing)
}
