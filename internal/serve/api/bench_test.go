//go:build unix

package api

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A hot validator at peak, and a peak block at two blocks a second.
const (
	hotRate      = 15_000
	hotAccounts  = 3_000
	peakOutcomes = 60_000
	peakAccounts = 10_000
)

// BenchmarkHotValidator offers envelopes of one order each at hotRate, open loop.
// Run it with -benchtime 45000x.
func BenchmarkHotValidator(b *testing.B) {
	traders := make([]string, hotAccounts)
	for i := range traders {
		traders[i] = fmt.Sprint("trader ", i)
	}
	// open returns a function that sends one envelope, and calls answered with its response.
	run := func(name string, open func(*validator, func(*pb.SubmitResponse)) func(*pb.SubmitRequest)) {
		b.Run(name, func(b *testing.B) {
			g := testkit.Genesis(1, 1, traders...)
			g.Rules.NonceBehind = 3600 * unit.Second
			v := startFrom(b, g, nil)
			requests := make([]*pb.SubmitRequest, b.N)
			for i := range requests {
				requests[i] = &pb.SubmitRequest{Envelopes: [][]byte{v.sign(traders[i%hotAccounts], order(unit.Buy, 1, 100_000)).Raw}}
			}
			var unanswered sync.WaitGroup
			unanswered.Add(b.N)
			send := open(v, func(response *pb.SubmitResponse) {
				equal(b, "the receipt", response.Receipts[0].Received, true)
				unanswered.Done()
			})
			b.ResetTimer()
			began, before := time.Now(), cputime.Used()
			for i, request := range requests {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / hotRate)))
				send(request)
			}
			unanswered.Wait()
			b.ReportMetric(float64((cputime.Used()-before).Microseconds())/float64(b.N), "cpu-µs/envelope")
		})
	}
	run("unary", func(v *validator, answered func(*pb.SubmitResponse)) func(*pb.SubmitRequest) {
		c := v.client()
		call(v.t, c.GetStatus, &pb.GetStatusRequest{}) // connects
		return func(request *pb.SubmitRequest) {
			go func() { answered(must(c.Submit(v.t.Context(), connect.NewRequest(request))).Msg) }()
		}
	})
	run("stream", func(v *validator, answered func(*pb.SubmitResponse)) func(*pb.SubmitRequest) {
		stream := v.client().SubmitStream(v.t.Context())
		go func() {
			for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
				answered(response)
			}
		}()
		return func(request *pb.SubmitRequest) { equal(v.t, "sending", stream.Send(request), nil) }
	})
}

// BenchmarkOutcomeFormats encodes all the outcomes of a peak block.
func BenchmarkOutcomeFormats(b *testing.B) {
	h := newHistory(start(b, nil))
	h.add(peakOutcomes-peakAccounts, peakAccounts)
	for format := range pb.Format(len(pb.Format_name)) {
		b.Run(format.String(), func(b *testing.B) {
			x, size := newExchange(h, h.Archive), 0
			ctx, answer := withLease(b.Context(), x.answers, math.MaxInt64)
			s := must(x.subscribe(ctx, nil, nil, format))
			for b.Loop() {
				for at := (cursor{height: 1}); at.height == 1; answer.release() {
					page := must(s.outcomePage(at))
					size += len(must(proto.Marshal(page)))
					at = placeInHeight(page, at, true)
				}
			}
			b.ReportMetric(float64(size/b.N), "B/block")
		})
	}
}

// BenchmarkFanOut sends a peak block's proved outcomes to hotAccounts streams of
// one account each, over 30 connections. Run it with -benchtime 10x.
func BenchmarkFanOut(b *testing.B) {
	h := newHistory(start(b, nil))
	h.add(peakOutcomes-peakAccounts, peakAccounts)
	statements := must(h.Archive.Book(must(h.Archive.Block(1)))).Statements
	var unread sync.WaitGroup
	c := h.client()
	for i := range hotAccounts {
		if i%100 == 0 {
			c = h.client()
		}
		request := &pb.OutcomesRequest{From: &pb.Cursor{Height: 2}, Accounts: names(2 * i), Format: pb.Format_FORMAT_PROVED, Complete: true}
		stream := must(c.StreamOutcomes(b.Context(), connect.NewRequest(request)))
		stream.ResponseHeader()
		go func() {
			for stream.Receive() {
				unread.Done()
			}
		}()
	}
	before := cputime.Used()
	for b.Loop() {
		unread.Add(hotAccounts)
		h.invent(nil, statements, nil)
		unread.Wait()
	}
	b.ReportMetric(float64((cputime.Used()-before).Milliseconds())/float64(b.N), "cpu-ms/block")
}

// BenchmarkOldOutcomes proves one account's outcomes in a peak block that must be read from the disk.
func BenchmarkOldOutcomes(b *testing.B) {
	h := newHistory(start(b, nil))
	h.add(peakOutcomes-peakAccounts, peakAccounts)
	statements := must(h.Archive.Book(must(h.Archive.Block(1)))).Statements
	const old = 2 * archive.RereadRecords
	for range old + 4*recentHeights {
		h.invent(nil, statements, nil)
	}
	if err := h.Archive.SyncBooks(); err != nil {
		b.Fatal(err)
	}
	x := newExchange(h, h.Archive)
	ctx, _ := withLease(b.Context(), x.answers, math.MaxInt64)
	s := must(x.subscribe(ctx, names(2), nil, pb.Format_FORMAT_PROVED))
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		must(s.outcomePage(cursor{height: unit.Height(1 + i%old)}))
	}
}
