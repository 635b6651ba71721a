package node

import (
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Three of four validators restart while the fourth keeps the only book. Those that are up are then a quorum, so
// trading must go on, with that book or with a reset one.
func TestTradingResumesWithOneBookLeftAndOneValidatorDown(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { restartAroundTheOnlyBook(t, 2, fate) })
}

// This is the control: all three come back, and so they are a quorum without a book.
func TestTradingResumesWithOneBookLeftAndNoValidatorDown(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { restartAroundTheOnlyBook(t, 3, fate) })
}

func restartAroundTheOnlyBook(t *testing.T, returning int, fate booksFate) {
	const validators, keeper, patience = 4, 3, 45 * time.Second
	configs := localNetwork(t, validators)
	apis := make([]halyardv1connect.ExchangeClient, validators)
	stops := make([]func(), validators)
	for v := range configs {
		configs[v].Logger = slog.New(slog.DiscardHandler)
		configs[v].Taps.App = func(app engine.App, parts Parts) engine.App {
			go reportPrice(t.Context(), parts, 100_000)
			return app
		}
		apis[v], stops[v] = launch(t, configs[v])
	}
	quote := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, Expiry: 10_000})
	await(t, "prices", apis[keeper].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 10 })
	signed := testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), quote)
	await(t, "a receipt", apis[keeper].Submit, &pb.SubmitRequest{Envelopes: [][]byte{signed.Raw}},
		func(r *pb.SubmitResponse) bool { return r.Receipts[0].Received })
	for _, api := range apis {
		await(t, "the quote", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.BookOrders == 1 })
	}

	for v := range keeper {
		stops[v]()
	}
	fate.befall(t, configs[:keeper]...)
	for v := range returning {
		launch(t, configs[v])
	}
	restarted := time.Now()

	var last *pb.GetStatusResponse
	for time.Since(restarted) < patience {
		time.Sleep(100 * time.Millisecond)
		answer, err := apis[0].GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{}))
		if err != nil {
			continue
		}
		last = answer.Msg
		if last.HasBook && unit.Time(last.Time).Clock().After(restarted) { // Time is that of the last cut.
			t.Logf("trading resumed after %v", time.Since(restarted).Round(time.Second))
			return
		}
	}
	t.Fatalf("%d of %d validators have been up for %v, and no block has had a cut; the chain is at height %d, and has_book is %v",
		returning+1, validators, patience, last.GetHeight(), last.GetHasBook())
}
