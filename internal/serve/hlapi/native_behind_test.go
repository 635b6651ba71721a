package hlapi

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// These are of the native API, which this package's harness serves too.

func TestAValidatorThatIsBehindDoesNotCallItsLastBlockThePresent(t *testing.T) {
	v := newChain(t).serve()
	native, ctx := halyardv1connect.NewExchangeClient(http.DefaultClient, v.url), t.Context()
	for _, behind := range []bool{false, true} { // the first is the control
		v.Behind.Store(behind)
		fills, err := native.ListFills(ctx, connect.NewRequest(&pb.FillsRequest{From: &pb.Cursor{Height: 1}}))
		if done := err == nil && !fills.Msg.More; done == behind {
			t.Errorf("catching up: %v, and ListFills says that no committed block remains: %v", behind, done)
		}
		outcomes, err := native.ListOutcomes(ctx, connect.NewRequest(&pb.OutcomesRequest{From: &pb.Cursor{Height: 1}}))
		if done := err == nil && !outcomes.Msg.More; done == behind {
			t.Errorf("catching up: %v, and ListOutcomes says that no committed block remains: %v", behind, done)
		}
	}
}

func TestAStreamWithNoCursorDoesNotReplayWhatAValidatorCatchesUpOn(t *testing.T) {
	v := newChain(t).serve()
	v.Behind.Store(true)
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
	defer stop()
	replayed := make(chan struct{})
	go func() { // old blocks, which the validator applies while it is still behind
		defer close(replayed)
		time.Sleep(500 * time.Millisecond)
		v.rest(ana, sell(1, 1001))
		v.rest(ben, buy(1, 1001))
	}()
	stream, err := halyardv1connect.NewExchangeClient(http.DefaultClient, v.url).StreamFills(ctx, connect.NewRequest(&pb.FillsRequest{}))
	for err == nil && stream.Receive() {
		if page := stream.Msg(); len(page.Fills) > 0 {
			t.Errorf("a stream that was to start with the next block was sent the old fill of block %d", page.Height)
		}
	}
	<-replayed
}

func TestAPageThatEndsAfterTheValidatorsNewestBlockIsNotCalledWhole(t *testing.T) {
	v := newChain(t).serve()
	native := halyardv1connect.NewExchangeClient(http.DefaultClient, v.url)
	v.rest(ana, sell(1, 1001))
	state, _ := v.Ledger()
	// The chain has a block within this range already, but the validator was frozen or cut off a moment ago.
	request := &pb.AccountHistoryRequest{Account: ben.Address().String(), Range: &pb.Range{From: int64(state.Time()), To: int64(state.Time()) + 3_600_000_000}}
	first, err := native.ListAccountFills(t.Context(), connect.NewRequest(request))
	v.rest(ben, buy(1, 1001))
	second := must(native.ListAccountFills(t.Context(), connect.NewRequest(request)))
	if err == nil && len(first.Msg.Coverage.Gaps) == 0 && len(first.Msg.Fills) != len(second.Msg.Fills) {
		t.Errorf("one closed range was whole with %d fills, and then had %d", len(first.Msg.Fills), len(second.Msg.Fills))
	}
}
