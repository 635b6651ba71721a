package trader

import (
	"cmp"
	"context"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestGiftsCannotHideADepositInItsPayeesHistory(t *testing.T) {
	gifts := 200_000
	history := func(_ context.Context, _ unit.Address, r *halyardv1.Range) (*halyardv1.ListTransfersResponse, error) {
		gifts -= int(cmp.Or(r.Limit, 100))
		if gifts >= 0 {
			return &halyardv1.ListTransfersResponse{Coverage: &halyardv1.Coverage{Next: []byte("more")}}, nil
		}
		return &halyardv1.ListTransfersResponse{Transfers: []*halyardv1.Transfer{{Kind: "deposit", Number: 7, Height: 12}}}, nil
	}
	if height := creditedAt(t.Context(), history, &envelope.AccountAction{Number: 7}); height != 12 {
		t.Errorf("the deposit was found at height %d, want 12", height)
	}
}
