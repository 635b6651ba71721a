package api

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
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

// A recoveringObserver becomes current while it forwards its first lot.
type recoveringObserver struct {
	*validator
	isForwarding, mayGoOn chan struct{}
	tookAnOrder           atomic.Bool
}

func (o *recoveringObserver) Forward(envelopes []*envelope.Envelope) func() []error {
	for _, e := range envelopes {
		if !e.HasCancel() {
			o.tookAnOrder.Store(true)
		}
	}
	if o.Behind.Load() {
		close(o.isForwarding)
		<-o.mayGoOn
		o.Behind.Store(false)
	}
	return func() []error { return make([]error, len(envelopes)) }
}

// A stream that ends with catching_up gives no receipt for what waited in it, so a trader may sign those orders again.
func TestAStreamThatIsTurnedAwayTakesNoOrder(t *testing.T) {
	t.Parallel()
	observer := &recoveringObserver{isForwarding: make(chan struct{}), mayGoOn: make(chan struct{})}
	var x *exchange
	v := start(t, func(started *exchange, _ *http.Server) {
		x = started
		observer.validator = x.node.(*validator)
		x.gate = gate.New(observer)
	})
	v.Behind.Store(true)
	requests := make(chan *pb.SubmitRequest)
	ended := make(chan error)
	go func() {
		ended <- x.admitAll(t.Context(), submitter{
			meter: new(meter), readAhead: readAheadMessages, stopReading: func() { close(requests) },
			receive: func() (*pb.SubmitRequest, error) {
				if request, isOpen := <-requests; isOpen {
					return request, nil
				}
				return nil, io.EOF
			},
			reply: func([]*pb.SubmitResponse) error { return errors.New("it gave a receipt") },
		})
	}()

	requests <- &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}}
	<-observer.isForwarding
	requests <- &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", order(unit.Buy, 100, 100_000)).Raw}}
	requests <- new(pb.SubmitRequest) // once this is read, the order is in the queue
	close(observer.mayGoOn)
	equal(t, "the stream's end", refusal.CodeOf(<-ended), refusal.CatchingUp)
	if observer.tookAnOrder.Load() {
		t.Error("the stream ended with catching_up, and its order was forwarded")
	}
}
