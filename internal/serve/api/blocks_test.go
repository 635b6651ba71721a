package api

import (
	"context"
	"net/http"
	"net/netip"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func allocatedBytes() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

// No turn is free, so no stream may read its old block yet. The test counts the whole process's bytes, and so is not parallel.
func TestStreamsOfOutcomesAndDepthDecodeNoOldBlockOutOfTurn(t *testing.T) {
	const streams, fills, blocksInMemory = 24, 10_000, 32
	var x *exchange
	v := start(t, func(served *exchange, server *http.Server) {
		x = served
		x.replayWait = time.Hour // however slow the machine
		port := server.Handler
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // as loopback has no line
			stranger := context.WithValue(r.Context(), visitorKey{}, netip.MustParseAddr("192.0.2.1"))
			port.ServeHTTP(w, r.WithContext(stranger))
		})
	})
	for range streams { // each has a block of its own, since readers of one would share it
		state, height := v.Ledger()
		busy := &ledger.Result{State: state, Fills: make([]block.Fill, fills)}
		busy.Header = block.Header{Height: height + 1, Body: unit.Sum(busy.Body.Append(nil)), Fills: block.ListOf(merkle.Of(busy.Fills))}
		v.Archive.PublishBook(v.Apply(busy), nil, nil, nil)
	}
	lastBusy := v.Archive.Height()
	for range blocksInMemory {
		v.Apply(nil)
	}
	if !x.replays.running.TryAcquire(maxReplays) {
		t.Fatal("a turn is taken")
	}
	defer x.replays.running.Release(maxReplays)
	inLine := func() (tasks int) {
		x.replays.mu.Lock()
		defer x.replays.mu.Unlock()
		for _, l := range x.replays.byAddress {
			tasks += l.length
		}
		return tasks
	}

	before := allocatedBytes()
	c := v.client()
	for i := range uint64(streams) {
		var err error
		if from := (&pb.Cursor{Height: uint64(lastBusy) - i}); i%2 == 0 {
			_, err = c.StreamOutcomes(t.Context(), connect.NewRequest(&pb.OutcomesRequest{From: from}))
		} else {
			_, err = c.StreamDepth(t.Context(), connect.NewRequest(&pb.DepthRequest{From: from}))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for deadline := time.Now().Add(time.Minute); inLine() < streams; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d streams wait for a turn", inLine())
		}
	}
	blocksWorth := (allocatedBytes() - before) / (fills * uint64(unsafe.Sizeof(block.Fill{})))
	if blocksWorth > streams/2 {
		t.Errorf("%d streams that have had no turn took the memory of %d blocks", streams, blocksWorth)
	}
}
