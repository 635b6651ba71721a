package hlapi

import (
	"context"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An endedStop is a trigger order that ended with the API wallet that had signed it.
type endedStop struct {
	User unit.Address `json:"user"` // the owner, one of its subaccounts, or a vault that it leads
	order
}

// nameEndedStops adds the stops that lost their key in the reply's block, in every account that the owner's wallets can trade.
func (s *Server) nameEndedStops(ctx context.Context, owner unit.Address, reply *success) {
	updates, err := s.History.Updates(ctx, unit.Height(reply.Height))
	if err != nil {
		reply.Note = "Any stops of a wallet that this replaced have ended, and this validator cannot list them: read your open orders."
		return
	}
	state, _ := s.Node.Ledger()
	for _, account := range updates.AccountsWith(refusal.KeyNotAllowed) {
		if view, _ := state.View(account); account != owner && view.Owner != owner {
			continue
		}
		for _, o := range updates.Orders(account) {
			if o.Reason == refusal.KeyNotAllowed && o.Trigger.IsPrice() {
				reply.EndedStops = append(reply.EndedStops, endedStop{account, s.describeOrder(&o)})
				reply.Note = "The stops and take-profits in endedStops have ended with the wallet that signed them. Place them again."
			}
		}
	}
}
