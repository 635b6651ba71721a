package node

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every validator crashes a dozen blocks after a reset of the book, before its ledger has next been written.
// Three of the four come back. They must trade again, after another reset if their saved books are gone.
func TestTradingResumesAfterACrashOfAllJustAfterAReset(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { stopAllJustAfterAReset(t, true, fate) })
}

// This is the control: they stop in good order, which writes the ledger.
func TestTradingResumesAfterAStopOfAllJustAfterAReset(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { stopAllJustAfterAReset(t, false, fate) })
}

// ledgerLostInACrash leaves on disk what a crash would: the engine's blocks, and the ledger from before the reset.
// The ledger is written once in 16 blocks, so a crash can always cost it that many.
type ledgerLostInACrash struct {
	engine.App
	parts   Parts
	crashes bool
	resetAt *atomic.Uint64
}

func (a ledgerLostInACrash) Commit() error {
	if head := a.parts.Head.Load(); replica.StartsEmpty(head.State) {
		a.resetAt.CompareAndSwap(0, uint64(head.Height))
	}
	if a.crashes && a.resetAt.Load() != 0 {
		return nil
	}
	return a.App.Commit()
}

func stopAllJustAfterAReset(t *testing.T, crashes bool, fate booksFate) {
	const validators, patience = 4, 45 * time.Second
	configs := localNetwork(t, validators)
	apis := make([]halyardv1connect.ExchangeClient, validators)
	stops := make([]func(), validators)
	start := func(count int, wrap func(engine.App, Parts) engine.App) time.Time {
		for v, cfg := range configs[:count] {
			cfg.Logger = slog.New(slog.DiscardHandler)
			cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
				go reportPrice(t.Context(), parts, 100_000)
				return wrap(app, parts)
			}
			apis[v], stops[v] = launch(t, cfg)
		}
		return time.Now()
	}
	stopAll := func() {
		done := make(chan struct{})
		for _, stop := range stops {
			go func() { stop(); done <- struct{}{} }()
		}
		for range stops {
			<-done
		}
	}
	unchanged := func(app engine.App, _ Parts) engine.App { return app }
	cutAfter := func(s *pb.GetStatusResponse, moment time.Time) bool {
		return unit.Time(s.GetTime()).Clock().After(moment)
	}

	began := start(validators, unchanged)
	await(t, "trading", apis[0].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 10 && cutAfter(s, began) })
	stopAll()
	booksRemoved.befall(t, configs...)

	var resetAt atomic.Uint64
	start(validators, func(app engine.App, parts Parts) engine.App { return ledgerLostInACrash{app, parts, crashes, &resetAt} })
	await(t, "twelve blocks after the reset", apis[0].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool {
		return resetAt.Load() != 0 && s.BookHeight >= resetAt.Load()+12
	})
	stopAll()
	fate.befall(t, configs...)

	restarted := start(validators-1, unchanged)
	var last *pb.GetStatusResponse
	for time.Since(restarted) < patience {
		time.Sleep(100 * time.Millisecond)
		answer, err := apis[0].GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{}))
		if err != nil {
			continue
		}
		if last = answer.Msg; cutAfter(last, restarted) {
			t.Logf("trading resumed after %v", time.Since(restarted).Round(time.Second))
			return
		}
	}
	t.Fatalf("three of four validators have been up for %v, and no block has had a cut; the chain is at height %d, has_book is %v, and that book is at height %d, where the reset was at %d",
		patience, last.GetHeight(), last.GetHasBook(), last.GetBookHeight(), resetAt.Load())
}
