package follow

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The first upstream hangs up and loses the cancel, and the second fails once too. The trader is told "received", so it
// is for the observer to send the cancel again (docs/internals/following.md, "When an upstream fails").
func TestACancelInDoubtIsSentAgainHoweverTheSecondUpstreamFailed(t *testing.T) {
	for name, failure := range map[string]http.HandlerFunc{
		"it hung up":     hangUp, // the control
		"it had no room": answerWith(refusal.Errorf(refusal.Overloaded, "no room")),
	} {
		t.Run(name, func(t *testing.T) {
			var delivered atomic.Bool
			failsOnce := func(failure http.HandlerFunc) http.HandlerFunc {
				var calls atomic.Int32
				return func(w http.ResponseWriter, r *http.Request) {
					if calls.Add(1) == 1 {
						failure(w, r)
						return
					}
					delivered.Store(true)
					answerWith(nil)(w, r)
				}
			}
			var addresses []Address
			var clients []*http.Client
			for _, handler := range []http.HandlerFunc{failsOnce(hangUp), failsOnce(failure)} {
				server := httptest.NewTLSServer(handler)
				defer server.Close()
				addresses = append(addresses, Address{HostPort: server.Listener.Addr().String()})
				clients = append(clients, server.Client())
			}
			ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			for i, u := range ups.all {
				u.client = clients[i]
			}
			ups.all[0].setTrouble(nil)
			f := NewForwarder(ups)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go f.Run(ctx)

			verdict := f.Forward([]*envelope.Envelope{parcelOf(1, cancelAll).Envelope})()[0]
			if verdict != nil && !errors.Is(verdict, gate.ErrInDoubt) {
				t.Fatalf("a cancel that may have arrived is refused: %v", verdict)
			}
			// From here on both upstreams are well, and blocks come that do not have the cancel.
			ups.all[0].setTrouble(nil)
			ups.all[1].setTrouble(nil)
			for deadline := time.Now().Add(4 * time.Second); !delivered.Load(); time.Sleep(250 * time.Millisecond) {
				f.Took(unit.TimeOf(time.Now()), nil)
				if time.Now().After(deadline) {
					t.Fatal("the trader was told that its cancel was received, but no upstream has it, and it was not sent again")
				}
			}
		})
	}
}
