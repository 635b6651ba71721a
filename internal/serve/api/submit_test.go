package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// inSignature is an offset inside the signature of an envelope signed for its key's own account.
const inSignature = 60

func TestBadEnvelopesAreRefusedAndChangeNothing(t *testing.T) {
	v := start(t, nil)
	v.Commit()
	c, ana, buy := v.client(), testkit.Key("ana"), order(unit.Buy, 1, 100_000)
	now := unit.ID(time.Now().UnixMicro())
	changed := func(change func(*envelope.Order)) []byte {
		action := buy
		change(&action.Order)
		return v.sign("ana", action).Raw
	}
	good := v.sign("ana", buy).Raw
	cases := []struct {
		raw  []byte
		want refusal.Code
	}{
		{nil, refusal.Malformed},
		{good[:len(good)-1], refusal.Malformed},
		{append(slices.Clone(good), 0), refusal.Malformed},
		{make([]byte, envelope.MaxBytes+1), refusal.TooLarge},
		{flip(good, inSignature), refusal.BadSignature},
		{flip(good, len(good)-1), refusal.BadSignature},
		{must(envelope.Sign("another-chain", ana, testkit.Address("ana"), now, buy)).Raw, refusal.BadSignature},
		{testkit.Sign(ana, now-unit.ID(7200*unit.Second), buy).Raw, refusal.NonceTooOld},
		{testkit.Sign(ana, now+unit.ID(7200*unit.Second), buy).Raw, refusal.NonceTooNew},
		{v.sign("nobody", buy).Raw, refusal.UnknownAccount},
		{testkit.SignFor(ana, testkit.Address("ben"), now, cancelAll).Raw, refusal.KeyNotAllowed},
		{changed(func(o *envelope.Order) { o.Market = 3 }), refusal.UnknownMarket},
		{changed(func(o *envelope.Order) { o.Price = 0 }), refusal.BadPrice},
		{changed(func(o *envelope.Order) { o.Size = 0 }), refusal.BadSize},
		{changed(func(o *envelope.Order) { o.Size = 1<<63 - 1 }), refusal.BadSize},
		{changed(func(o *envelope.Order) { o.Price = 1 }), refusal.BelowMinimum},
		{changed(func(o *envelope.Order) { o.Expiry = 1 }), refusal.Expired},
		{changed(func(o *envelope.Order) { o.Expiry = 1 << 60 }), refusal.ExpiryTooFar},
		{v.sign("poor", order(unit.Buy, 10_000, 100_000)).Raw, refusal.InsufficientMargin},
	}
	var all [][]byte
	var want []string
	for _, bad := range cases {
		equal(t, "alone", submit(t, c, bad.raw), bad.want.String())
		all, want = append(all, bad.raw), append(want, bad.want.String())
	}
	equal(t, "envelopes in the lane", len(v.TakeLane()), 0)
	equal(t, "with a good one", submit(t, c, append(all, good)...), strings.Join(append(want, "received"), " "))
	equal(t, "envelopes in the lane", len(v.TakeLane()), 1)
}

func TestAResendIsAReplayOnlyIfTheFirstWasReceived(t *testing.T) {
	v := start(t, nil)
	c, raw := v.client(), v.sign("ana", cancelAll).Raw
	v.Behind.Store(true)
	equal(t, "while behind", submit(t, c, raw), "unknown_outcome")
	v.Behind.Store(false)
	v.LaneFull.Store(true)
	equal(t, "with the lane full", submit(t, c, raw, raw), "overloaded overloaded")
	v.LaneFull.Store(false)
	equal(t, "twice in a request", submit(t, c, raw, raw), "received replayed")
	equal(t, "again", submit(t, c, raw), "replayed")

	// An order that has had its chance must not be reported as never taken.
	short := order(unit.Buy, 1, 100_000)
	short.Order.Expiry = 1
	raw = v.sign("ana", short).Raw
	equal(t, "a short-lived order", submit(t, c, raw), "received")
	v.Commit()
	equal(t, "its resend after expiry", submit(t, c, raw), "replayed")
}

func TestConcurrentCopiesEnterTheLaneOnce(t *testing.T) {
	v := start(t, nil)
	const count = 263 // over two of the gate's pools
	var raws [][]byte
	for range count {
		raw := v.sign("ana", cancelAll).Raw
		raws = append(raws, flip(raw, inSignature), raw)
	}
	responses := make([]*connect.Response[pb.SubmitResponse], 4)
	var senders sync.WaitGroup
	for i := range responses {
		senders.Go(func() {
			responses[i] = must(v.client().Submit(t.Context(), connect.NewRequest(&pb.SubmitRequest{Envelopes: raws})))
		})
	}
	senders.Wait()
	var all string
	for _, response := range responses {
		all += verdicts(response.Msg)
	}
	equal(t, "received", strings.Count(all, "received"), count)
	equal(t, "replayed", strings.Count(all, "replayed"), 3*count)
	equal(t, "bad signatures", strings.Count(all, "bad_signature"), 4*count)
	equal(t, "envelopes in the lane", len(v.TakeLane()), count)
}

func TestAFloodIsLimitedButItsCancelsAndOthersPass(t *testing.T) {
	v := start(t, nil)
	c, bids := v.client(), slices.Repeat([]envelope.Action{order(unit.Buy, 1, 100_000)}, envelope.MaxActions)
	for range 5 { // forgeries must not spend the account's allowance
		equal(t, "a forgery", submit(t, c, flip(v.sign("poor", bids...).Raw, inSignature)), "bad_signature")
	}
	got := submit(t, c, v.sign("poor", bids...).Raw, v.sign("poor", bids...).Raw, v.sign("poor", cancelAll).Raw, v.sign("ana", bids...).Raw)
	equal(t, "the flood", got, "received rate_limited received received")
}

func TestSubmitStreamEndsWhileCatchingUp(t *testing.T) {
	t.Parallel()
	v := start(t, nil)
	v.Behind.Store(true)
	timeToEnd := func() time.Duration {
		began := time.Now()
		stream := v.client().SubmitStream(t.Context())
		_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
		_, err := stream.Receive()
		equal(t, "the stream's end", refusalIn(err).GetCode(), "catching_up")
		return time.Since(began)
	}
	timeToEnd()
	if took := timeToEnd(); took >= catchUpPatience {
		t.Errorf("a validator that had long been behind held a stream for %v", took)
	}
}

func TestAValidatorThatHasJustStartedSendsTradersToAnotherAtOnce(t *testing.T) {
	t.Parallel()
	v := start(t, nil)
	_ = v.server.Close()
	v.Behind.Store(true)
	v.boot()
	began := time.Now()
	stream := v.client().SubmitStream(t.Context())
	_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
	equal(t, "the receipt", verdicts(must(stream.Receive())), "unknown_outcome")
	if took := time.Since(began); took >= catchUpPatience {
		t.Errorf("it held the cancel for %v", took)
	}

	var err error
	for isOverdue := false; err == nil && !isOverdue; {
		time.Sleep(backlogTime / 50)
		isOverdue = time.Since(began) > backlogTime // The stream must then end with this request.
		_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
		_, err = stream.Receive()
	}
	equal(t, "the stream's end", refusalIn(err).GetCode(), "catching_up")
}

// A validator may get no stream between its start and a freeze that comes much later.
func TestPatienceIsRenewedWithoutAStreamHavingFoundTheValidatorCurrent(t *testing.T) {
	var p patience
	started := time.Now()
	p.exhaust(started)
	if p.lasts(started.Add(time.Second)) || !p.lasts(started.Add(time.Minute)) {
		t.Error("streams should wait after the freeze, and not after the start")
	}
}

// Traders who fail over in a halt open their streams while the validator is frozen. It finds
// those as it wakes, a moment before it has learned that it is still current.
func TestANewStreamWaitsForAValidatorThatHasJustWoken(t *testing.T) {
	v := start(t, nil)
	v.Behind.Store(true)
	stream := v.client().SubmitStream(t.Context())
	_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
	time.AfterFunc(catchUpPatience/10, func() { v.Behind.Store(false) })
	response, err := stream.Receive()
	if err != nil {
		t.Fatalf("the cancel was thrown away: %v", err)
	}
	equal(t, "the receipt", verdicts(response), "received")
}

func TestSubmitStreamAnswersAndPublishesInOrder(t *testing.T) {
	v := start(t, nil)
	stream := v.client().SubmitStream(t.Context())
	var want []string
	var sent []unit.ID
	for i := range 200 {
		request, codes := new(pb.SubmitRequest), []string(nil)
		for j := range i % 4 {
			if e := v.sign("ana", cancelAll); (i+j)%7 == 0 {
				request.Envelopes, codes = append(request.Envelopes, flip(e.Raw, inSignature)), append(codes, "bad_signature")
			} else {
				request.Envelopes, codes, sent = append(request.Envelopes, e.Raw), append(codes, "received"), append(sent, e.Nonce)
			}
		}
		if want = append(want, strings.Join(codes, " ")); stream.Send(request) != nil {
			t.Fatal("the stream broke")
		}
	}
	_ = stream.CloseRequest()
	for _, codes := range want {
		equal(t, "receipts", verdicts(must(stream.Receive())), codes)
	}
	if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
		t.Fatalf("the stream ended with %v", err)
	}
	if !slices.EqualFunc(v.TakeLane(), sent, func(e *envelope.Envelope, nonce unit.ID) bool { return e.Nonce == nonce }) {
		t.Error("the lane is not what was sent, in order")
	}
}

func TestOversizedRequestsAreRefusedWhole(t *testing.T) {
	v := start(t, nil)
	c, good := v.client(), v.sign("ana", cancelAll).Raw
	for _, envelopes := range [][][]byte{
		slices.Repeat([][]byte{good}, maxSubmitEnvelopes+1),
		{good, make([]byte, maxSubmitBytes)},
		{good, make([]byte, maxRequestBytes)},
	} {
		request := &pb.SubmitRequest{Envelopes: envelopes}
		equal(t, "a call", connect.CodeOf(failure(t, c.Submit, request)), connect.CodeResourceExhausted)
		stream := c.SubmitStream(t.Context())
		_ = errors.Join(stream.Send(request), stream.CloseRequest()) // Receive says why
		_, err := stream.Receive()
		equal(t, "a stream", refusalIn(err).GetCode(), "too_large")
	}
	equal(t, "envelopes in the lane", len(v.TakeLane()), 0)
}

func TestASenderThatNeverReadsItsReceiptsIsDropped(t *testing.T) {
	ended := make(chan struct{})
	v := start(t, func(x *exchange, server *http.Server) {
		x.stallTimeout, x.maxPause = 50*time.Millisecond, time.Millisecond
		server.Handler = then(server.Handler, func() { close(ended) })
	})
	stream := v.client().SubmitStream(t.Context())
	for stream.Send(&pb.SubmitRequest{Envelopes: make([][]byte, maxSubmitEnvelopes)}) == nil {
	}
	<-ended
}

func then(handler http.Handler, after func()) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer after()
		handler.ServeHTTP(w, r)
	})
}

type leavingValidator struct{ Node }

func (leavingValidator) IsLeaving() bool { return true }

func TestALeaverEndsAStreamAndTakesOnlyItsCancels(t *testing.T) {
	t.Parallel()
	v := start(t, func(x *exchange, _ *http.Server) { x.node = leavingValidator{x.node} })
	stream := v.client().SubmitStream(t.Context())
	_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw, v.sign("ben", order(unit.Buy, 1, 100_000)).Raw}})
	_, err := stream.Receive()
	equal(t, "the stream's end", refusalIn(err).GetCode(), "catching_up")
	equal(t, "envelopes in the lane", len(v.TakeLane()), 1)
}

type slowValidator struct{ Node }

func (slowValidator) IsSlow() bool             { return true }
func (slowValidator) TrailsFor() time.Duration { return time.Minute }

func TestASlowValidatorSaysSoAndStillTakesOrders(t *testing.T) {
	t.Parallel()
	v := start(t, func(x *exchange, _ *http.Server) { x.node = slowValidator{x.node} })
	request := &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ben", order(unit.Buy, 1, 100_000)).Raw}}
	same(t, call(t, v.client().Submit, request), &pb.SubmitResponse{Receipts: []*pb.Receipt{received}, Slow: true})
	equal(t, "envelopes in the lane", len(v.TakeLane()), 1)
}

func TestAValidatorThatHasLongTrailedHoldsNoNewStream(t *testing.T) {
	t.Parallel()
	v := start(t, func(x *exchange, _ *http.Server) {
		x.node = slowValidator{x.node}
		later := time.Now().Add(time.Hour)
		x.patience.until, x.patience.lastBehind = later, later
	})
	v.Behind.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream := v.client().SubmitStream(ctx)
	_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
	_, err := stream.Receive()
	equal(t, "the stream's end", refusalIn(err).GetCode(), "catching_up")
	equal(t, "cancels in the lane", len(v.TakeLane()), 1)
}
