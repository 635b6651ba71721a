package follow

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func answerWith(verdict error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		all := verdicts{verdict}
		w.Write(all.Append(nil))
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

// forwardThrough sends one order through two upstreams, the first of which is tried first. Nil is one that is not listening.
func forwardThrough(t *testing.T, first, second http.HandlerFunc) error {
	var addresses []Address
	var clients []*http.Client
	for _, handler := range []http.HandlerFunc{first, second} {
		server := httptest.NewTLSServer(handler)
		defer server.Close()
		addresses = append(addresses, Address{HostPort: server.Listener.Addr().String()})
		clients = append(clients, server.Client())
		if handler == nil {
			server.Close()
		}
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
	return f.Forward([]*envelope.Envelope{parcelOf(1, placement).Envelope})()[0]
}

// A trader who is refused may sign the same order again, and would then trade twice.
func TestAnOrderThatMayHaveArrivedIsNeverRefused(t *testing.T) {
	noRoom := refusal.Errorf(refusal.Overloaded, "no room")
	replayed := refusal.Errorf(refusal.Replayed, "it has been received")
	for name, c := range map[string]struct {
		second http.HandlerFunc
		want   error
	}{
		"the second hangs up too":     {hangUp, gate.ErrInDoubt},
		"the second is not listening": {nil, gate.ErrInDoubt},
		"the second has no room":      {answerWith(noRoom), gate.ErrInDoubt},
		"the second has heard it":     {answerWith(replayed), nil},
		"the second takes it":         {answerWith(nil), nil},
	} {
		if got := forwardThrough(t, hangUp, c.second); !errors.Is(got, c.want) {
			t.Errorf("%s: the verdict is %v, want %v", name, got, c.want)
		}
	}
}

func TestAnOrderThatCannotHaveArrivedIsRefused(t *testing.T) {
	if got := forwardThrough(t, nil, nil); refusal.CodeOf(got) != refusal.CatchingUp {
		t.Errorf("with nobody listening, the verdict is %v", got)
	}
}

// An upstream that lies can refuse an order and carry it all the same.
func TestAnUpstreamsRefusalIsOnlyQuoted(t *testing.T) {
	noRoom := refusal.Errorf(refusal.Overloaded, "no room")
	got := forwardThrough(t, answerWith(gate.ErrCatchingUp), answerWith(noRoom))
	if refusal.CodeOf(got) != refusal.UnknownOutcome || !strings.Contains(got.Error(), noRoom.Error()) {
		t.Errorf("after two refusals, the verdict is %v", got)
	}
}
