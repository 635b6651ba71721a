package play

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// BenchmarkOverload plays a third of the accounts at five times the peak, as the client machine of
// a busy region does. The validators refuse everything and commit nothing, so every account
// also fails over and resends. The cores include the small cost of refusing.
func BenchmarkOverload(b *testing.B) {
	const file = "book.resting_orders = 1\nphase = [{duration_s = 15, rate = 600000}]"
	playAgainst(b, file, sink{receipt: &halyardv1.Receipt{Refusal: &halyardv1.Refusal{Code: "overloaded"}}}, 3)
}

// BenchmarkOneMachine plays all the accounts at five times the peak, against validators that take everything.
func BenchmarkOneMachine(b *testing.B) {
	const file = "book.resting_orders = 1\nclients.failover_ms = 60000\nphase = [{duration_s = 10, rate = 600000}]"
	playAgainst(b, file, sink{receipt: &halyardv1.Receipt{Received: true}}, 1)
}

// playAgainst plays one account in so many.
func playAgainst(b *testing.B, file string, validator sink, oneIn int) {
	w := must(workload.Parse([]byte(file), workload.Overrides{}))
	g := must(network.Genesis(w, time.Now()))
	_, handler := halyardv1connect.NewExchangeHandler(validator)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	defer CollectSeldom()()
	for b.Loop() {
		log := must(record.Create(b.TempDir(), w, g))
		p := New(Config{
			Workload: w, Genesis: g, Record: log,
			Endpoint: func(int, int) string { return server.URL },
			Plays:    func(a *workload.Account) bool { return a.Number%oneIn == 0 },
		})
		for r := range p.stream.Preload() {
			p.gather(r, time.Now(), 0)
		}
		ctx, cancel := context.WithTimeout(b.Context(), w.Duration())
		before := cputime.Used()
		_ = p.Run(ctx, time.Now()) // it ends with ctx, since no block will come to end it
		cancel()
		b.ReportMetric((cputime.Used()-before).Seconds()/w.Duration().Seconds(), "cores")
		b.ReportMetric(float64(p.Progress().Lateness.Milliseconds()), "ms-late")
		b.ReportMetric(float64(p.Progress().Sent)/w.Duration().Seconds(), "messages/s")
		p.Close()
		if err := log.Close(); err != nil {
			b.Fatal(err)
		}
	}
}

// A sink gives one receipt for every envelope, and commits nothing.
type sink struct {
	receipt *halyardv1.Receipt
	halyardv1connect.UnimplementedExchangeHandler
}

func (s sink) SubmitStream(
	_ context.Context, stream *connect.BidiStream[halyardv1.SubmitRequest, halyardv1.SubmitResponse],
) error {
	for {
		submission, err := stream.Receive()
		if err != nil {
			return err
		}
		answer := new(halyardv1.SubmitResponse)
		for range submission.Envelopes {
			answer.Receipts = append(answer.Receipts, s.receipt)
		}
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}

func (sink) StreamFills(
	ctx context.Context, _ *connect.Request[halyardv1.FillsRequest], _ *connect.ServerStream[halyardv1.FillsPage],
) error {
	<-ctx.Done()
	return nil
}

func (sink) StreamOutcomes(
	ctx context.Context, _ *connect.Request[halyardv1.OutcomesRequest], _ *connect.ServerStream[halyardv1.OutcomesPage],
) error {
	<-ctx.Done()
	return nil
}
