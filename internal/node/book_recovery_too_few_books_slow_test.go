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

// One validator of four is down, which is within f. Others restart on their own disks, and nobody lies. Blocks with a cut
// must come again, whether the books are copied from the one that is left or are reset.
func TestTradingResumesWithOneValidatorDownAfterOthersRestart(t *testing.T) {
	withAndWithoutSavedBooks(t, restartBesideOneDown)
}

func restartBesideOneDown(t *testing.T, fate booksFate) {
	const validators, down = 4, 3
	for name, restarted := range map[string][]int{
		"one restarts":  {2},       // a control: two books can vouch for a checkpoint
		"three restart": {0, 1, 2}, // a control: a quorum has no book, and resets it
		"two restart":   {1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			request := &pb.SubmitRequest{Envelopes: [][]byte{testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), quote).Raw}}
			await(t, "a receipt", apis[0].Submit, request, func(r *pb.SubmitResponse) bool { return isReceived(r.Receipts[0]) })
			for _, api := range apis {
				await(t, "the quote", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.BookOrders == 1 && s.Height > 30 })
			}

			stops[down]()
			for _, v := range restarted {
				stops[v]()
				fate.befall(t, configs[v])
			}
			for _, v := range restarted {
				apis[v], _ = launch(t, configs[v])
			}
			back := time.Now()
			first := await(t, "a quorum", apis[2].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Voting })
			last := first
			for ; time.Since(back) < 40*time.Second; time.Sleep(100 * time.Millisecond) {
				if s, err := apis[2].GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{})); err == nil {
					last = s.Msg
				}
				if last.HasBook && unit.Time(last.Time).Clock().After(back.Add(time.Second)) {
					return
				}
			}
			t.Errorf("with three of four up for 40 s, blocks %d to %d were all empty, and a restarted validator has a book: %v",
				first.Height+1, last.Height, last.HasBook)
		})
	}
}
