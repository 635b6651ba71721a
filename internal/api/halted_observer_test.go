package api

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/gate"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// A haltedObserver has no upstream that answers, so each lot that it forwards takes long.
type haltedObserver struct {
	*validator
	lots atomic.Int64
}

func (o *haltedObserver) Forward(envelopes []*envelope.Envelope) func() []error {
	o.lots.Add(1)
	return func() []error {
		time.Sleep(300 * time.Millisecond)
		return make([]error, len(envelopes))
	}
}

// Until its stream ends, the client takes it that its cancels are being served, and those behind them wait.
func TestAnObserverThatIsBehindDoesNotForwardAStreamsCancelsOneAtATime(t *testing.T) {
	t.Parallel()
	observer := new(haltedObserver)
	v := start(t, func(x *exchange, _ *http.Server) {
		observer.validator = x.node.(*validator)
		x.gate = gate.New(observer)
	})
	v.Behind.Store(true)
	stream := v.client().SubmitStream(t.Context())
	for range 10 {
		_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
	}
	_, err := stream.Receive()
	equal(t, "the stream's end", refusalIn(err).GetCode(), "catching_up")
	if lots := observer.lots.Load(); lots < 1 || lots > 2 {
		t.Errorf("the stream waited for %d lots to be forwarded, one after another", lots)
	}
}
