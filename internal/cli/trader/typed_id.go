package trader

// A block takes a recent ID that it does not know for an order on its way, so a cancel or a shrink of it succeeds.
// An ID that was typed is more likely to be another account's, or wrong.

import (
	"context"
	"fmt"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// checkOrderWasFound follows an action that has succeeded on an order, and fails if the account has had no such order.
// If no validator can tell, it gives a sentence that says so.
func (s *session) checkOrderWasFound(ctx context.Context, order, action unit.ID, r client.Result) (doubt string, err error) {
	rules := &s.genesis.Rules
	isTooOldToArrive := order.Time() < action.Time()-rules.NonceAhead-rules.NonceBehind
	if isTooOldToArrive || r.Filled > 0 || r.ClientID != (unit.ClientID{}) {
		return "", nil
	}
	found, err := s.client.FindOrder(ctx, &halyardv1.GetOrderRequest{Account: r.Account.String(), Id: uint64(order)})
	if err != nil {
		return fmt.Sprintf(" No validator could say whether account %v has had such an order. If it is another account's, it is unchanged.", r.Account), nil
	}
	if found.GetMarket() != "" {
		return "", nil
	}
	const text = "account %v has had no order %d: check the ID, --key and --account. Only if it is still on its way to this account does this apply to it (height %d)"
	return "", doneInPart(refusal.Errorf(refusal.OrderUnseen, text, r.Account, order, r.Height))
}
