package api

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator binds its port before it reads its disk, so traders can send for seconds before anything is read.
// It is not current when it begins to serve. Here more is waiting by then than a stream reads ahead.
func TestAValidatorThatHasJustStartedTakesTheCancelsThatWaitedInItsSockets(t *testing.T) {
	t.Parallel()
	const cancels, ordersEach = 40, 100
	v := start(t, nil)
	_ = v.server.Close()
	v.Behind.Store(true)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	v.url = "http://" + listener.Addr().String()

	// Refused orders lie between the cancels. They must not slow the stream down either.
	var requests []*pb.SubmitRequest
	for range cancels {
		refused := v.sign("ben", order(unit.Buy, 1, 100_000)).Raw
		for range ordersEach {
			requests = append(requests, &pb.SubmitRequest{Envelopes: [][]byte{refused}})
		}
		requests = append(requests, &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
	}
	stream := v.client().SubmitStream(t.Context())
	go func() {
		for _, request := range requests {
			_ = stream.Send(request) // Receive says why it failed.
		}
		_ = stream.CloseRequest()
	}()

	x := newExchange(v, v.Archive)
	x.patience.backlogUntil = x.patience.backlogUntil.Add(time.Hour) // However slow the machine is, the validator has only just started.
	server := NewServer(x.handler(slog.New(slog.DiscardHandler)))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	var receipts strings.Builder
	for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
		receipts.WriteString(verdicts(response))
	}
	equal(t, "cancels in the lane", len(v.TakeLane()), cancels)
	equal(t, "cancels that were answered", strings.Count(receipts.String(), "unknown_outcome"), cancels)
	equal(t, "orders that were refused", strings.Count(receipts.String(), "catching_up"), cancels*ordersEach)
}

func TestAValidatorThatIsStillBehindOnceItHasReadItsBacklogTurnsStreamsAwayAtOnce(t *testing.T) {
	var p patience
	started := time.Now()
	p.exhaust(started)
	for elapsed := time.Duration(0); elapsed < 2*backlogTime; elapsed += time.Second {
		now := started.Add(elapsed)
		equal(t, "streams wait", p.lasts(now), false)
		equal(t, "streams are read on", p.mayHaveBacklog(now), elapsed < backlogTime)
	}
}
