package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// commitPeakOutcomes commits a block with a quarter of a second of the design peak: 30,000 outcomes of 10,000 accounts.
func commitPeakOutcomes(v *validator) {
	const accounts, each = 10_000, 3
	statements := make([]block.Statement, accounts)
	for i := range statements {
		s := &statements[i]
		binary.BigEndian.PutUint32(s.Account[:], uint32(i+1))
		s.First = uint32(i * each)
		for j := range each {
			s.Outcomes = append(s.Outcomes, block.Outcome{ID: unit.ID(1e15 + j), Status: block.Cancelled})
		}
	}
	slices.SortFunc(statements, func(a, b block.Statement) int { return bytes.Compare(a.Account[:], b.Account[:]) })
	terms := slices.Repeat([]match.Terms{{Known: true, Price: 100_000, Size: 1}}, accounts*each)
	state, height := v.Ledger()
	r := &ledger.Result{State: state}
	r.Header = block.Header{
		Height: height + 1, Body: unit.Sum(r.Body.Append(nil)),
		Fills: block.ListOf(merkle.Of([]block.Fill(nil))), Statements: block.ListOf(merkle.Of(statements)),
	}
	v.Archive.PublishBook(v.Apply(r), statements, terms, nil)
}

func liveHeapBytes() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// internal/orders/admission/doc.go: "Callers' memory is bounded", and a slow subscriber "holds only a cursor".
// One address may have 4,096 calls, and here one connection has 200, none of which is read.
func TestStreamsThatAreNotReadDoNotEachHoldAnOldBlock(t *testing.T) {
	const streams, blocks, oldBlocks = 200, 24, 8
	oneAccount := []string{unit.Address{19: 1}.String()}
	old := func(stream int) uint64 { return uint64(1 + stream%oldBlocks) }
	for name, ask := range map[string]struct {
		heightOf func(stream int) uint64
		accounts []string
	}{
		"control, of the newest block":  {func(int) uint64 { return blocks }, oneAccount},
		"of one account in old blocks":  {old, oneAccount},
		"of all accounts in old blocks": {old, nil},
	} {
		t.Run(name, func(t *testing.T) {
			v := start(t, func(x *exchange, _ *http.Server) { x.stallTimeout = 5 * time.Minute }) // however slow the machine
			for range blocks {
				commitPeakOutcomes(v)
			}
			time.Sleep(time.Second) // for the archive to write them

			transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
			transport.Protocols.SetUnencryptedHTTP2(true)
			c := halyardv1connect.NewExchangeClient(&http.Client{Transport: transport}, v.url, connect.WithGRPC())
			ctx, hangUp := context.WithCancel(t.Context())
			defer hangUp()

			before := liveHeapBytes()
			for i := range streams {
				request := &pb.OutcomesRequest{
					From: &pb.Cursor{Height: ask.heightOf(i)}, Accounts: ask.accounts,
					Format: pb.Format_FORMAT_PROVED, Complete: true,
				}
				if stream, err := c.StreamOutcomes(ctx, connect.NewRequest(request)); err == nil { // a refusal would be fine
					stream.ResponseHeader()
				}
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(2 * time.Second)
			held := liveHeapBytes() - before

			t.Logf("%d streams hold %d MiB, or %d KiB each", streams, held>>20, held/streams>>10)
			if allowed := int64(2 * maxHeldBytes); held > allowed {
				t.Errorf("%d unread streams hold %d MiB, which is over twice the whole port's budget of %d", streams, held>>20, maxHeldBytes>>20)
			}
		})
	}
}
