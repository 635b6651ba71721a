package trader

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// explanations put words to the codes of committed outcomes, which have none.
var explanations = map[refusal.Code]string{
	refusal.Replayed:           "it was already done",
	refusal.NonceTooOld:        "no block took it in time, and none can now; check this machine's clock",
	refusal.NonceTooNew:        "its ID is in the future; check it, and this machine's clock",
	refusal.UnknownAccount:     "there is no such account",
	refusal.KeyNotAllowed:      "this key may not do that for the account",
	refusal.BelowMinimum:       "it would leave the account with less than the minimum deposit; move all or less",
	refusal.Expired:            "it had expired",
	refusal.InsufficientMargin: "the account has too little free margin; see `halyard account`",
	refusal.OutsideBand:        "the price is too far from the index; see `halyard markets`",
	refusal.WouldCross:         "it is post-only and would have traded at once; see `halyard book`",
	refusal.NoLiquidity:        "too little is on offer within its price; see `halyard book`",
	refusal.PositionClosed:     "it is reduce-only, and its position has been closed or turned round",
	refusal.SiblingFilled:      "the other exit of its bracket has filled",
	refusal.EntryUnfilled:      "the order that it was attached to has ended without filling, or was cancelled",
	refusal.ExitRefused:        "one of the exits that were attached to it could not be placed",
	refusal.NothingToReduce:    "it is reduce-only, and there is no position for it to reduce",
	refusal.SelfTrade:          "a newer order of the same account would have traded with it",
	refusal.TooManyOrders:      "the account has all the open orders that its equity allows",
	refusal.RateLimited:        "the account is sending faster than it may",
	refusal.BlockFull:          "the block was full; send it again",
	refusal.OrderClosed:        "that order is not open; see `halyard orders`",
	refusal.Replaced:           "another order replaced it",
	refusal.DeadMan:            "the dead-man switch went off",
	refusal.StalePrices:        "index prices are stale, so positions can only be reduced and no money can leave; try again when `halyard markets` shows them fresh",
	refusal.InsufficientFunds:  "that is more than the account can spare; see `halyard account`",
	refusal.BadAmount:          "an account cannot pay itself, and an empty one takes at least the minimum deposit",
	refusal.BadLeverage:        "close the position before changing between cross and isolated",
	refusal.BadDeposit:         "too few custodians attest exactly this deposit",
	refusal.TooManyKeys:        "the account has all the keys that it may; revoke one",
	refusal.BookReset:          "the book was reset, and every earlier order with it",
	refusal.MatchLimit:         "it met as many resting orders as one order may; send the rest again",
	refusal.OpenInterestCap:    "the market's open interest is at its cap; orders that reduce a position still fill",
	refusal.WithdrawalsPaused:  "withdrawals pause for a few minutes after a large bankruptcy or a leap of an index; try again later",
	refusal.WithdrawalLimit:    "that is more than may leave the exchange just now; withdraw less, or wait",
	refusal.CancelOnly:         "its block was cancel-only, so that makers' cancels could catch up; send it again",
	refusal.PlacementsShed:     "the exchange was busy, so it cancelled the old order and had no room for the new; place that again",
	refusal.Settling:           "the exchange was closing bankrupt accounts, and no money could move; send it again",
}

const tooPoor = "the account is all but empty; deposit first"

// specialExplanations are for codes that mean something else for one kind of action.
var specialExplanations = map[envelope.Kind]map[refusal.Code]string{
	envelope.Place:          {refusal.BelowMinimum: "it is worth less than the smallest order"},
	envelope.GrantKey:       {refusal.InsufficientFunds: tooPoor},
	envelope.SetLeverage:    {refusal.InsufficientFunds: tooPoor},
	envelope.MoveMargin:     {refusal.BadAmount: "there is no isolated position in that market"},
	envelope.RevokeKey:      {refusal.KeyNotAllowed: "the account has no such API key; see `halyard account`"},
	envelope.OpenSubaccount: {refusal.KeyNotAllowed: "a subaccount cannot have subaccounts"},
	envelope.CancelAfter:    {refusal.ExpiryTooFar: "the deadline is further off than any order can live"},
}

// outcomeView is a result as --json prints it.
type outcomeView struct {
	Account  unit.Address `json:"account"`
	ID       unit.ID      `json:"id,string"`
	Height   unit.Height  `json:"height,string"`
	Sequence uint32       `json:"sequence"`
	Status   string       `json:"status"`
	Reason   string       `json:"reason"`
	ClientID string       `json:"clientId,omitempty"`
	Inferred bool         `json:"inferred,omitempty"`
}

func viewOutcome(r client.Result) outcomeView {
	return outcomeView{
		r.Account, r.ID, r.Height, r.Sequence, r.Status.String(), r.Reason.String(),
		when(r.ClientID != unit.ClientID{}, hex.EncodeToString(r.ClientID[:])), r.Inferred,
	}
}

func explain(kind envelope.Kind, code refusal.Code) string {
	return cmp.Or(specialExplanations[kind][code], explanations[code], "docs/protocol.md explains this code")
}

// failure is the error that a committed no amounts to.
func failure(kind envelope.Kind, r client.Result, what string) error {
	code := r.Reason
	if r.Status == block.Expired {
		code = refusal.Expired
	}
	return refusal.Errorf(code, "%s was %v at height %d: %s", what, r.Status, r.Height, explain(kind, code))
}

// await gives the next outcome of a ticket, and makes plain that giving up is not a no.
func await(ctx context.Context, t *client.Ticket, next func(context.Context) (client.Result, error)) (client.Result, error) {
	result, err := next(ctx)
	if err != nil {
		return result, fmt.Errorf("%w\nAction %d was sent, and may have taken effect or may yet: check before you repeat it", err, t.ID)
	}
	return result, nil
}

// sendAll sends actions. It fails only if they were not sent or were refused: otherwise their tickets will tell.
func (s *session) sendAll(ctx context.Context, actions ...envelope.Action) ([]*client.Ticket, error) {
	tickets, err := s.client.Send(ctx, actions...)
	for _, t := range tickets {
		if err == nil {
			err = t.Received(ctx) // Send does not wait for validators that are busy
		}
	}
	if err != nil && (len(tickets) == 0 || refusal.CodeOf(err) != refusal.None) {
		return nil, err
	}
	return tickets, nil
}

// send sends one action, and gives its ticket and first outcome.
func (s *session) send(ctx context.Context, action envelope.Action) (*client.Ticket, client.Result, error) {
	tickets, err := s.sendAll(ctx, action)
	if err != nil {
		return nil, client.Result{}, err
	}
	result, err := await(ctx, tickets[0], tickets[0].First)
	return tickets[0], result, err
}

// perform sends an action that is Done or Refused, and makes a refusal an error.
func (s *session) perform(ctx context.Context, action envelope.Action) (client.Result, error) {
	_, result, err := s.send(ctx, action)
	if err == nil && result.Status != block.Done {
		err = failure(action.Kind, result, "it")
	}
	return result, err
}

// announce performs an action and says what it did.
func (s *session) announce(ctx context.Context, action envelope.Action, format string, args ...any) error {
	result, err := s.perform(ctx, action)
	if err != nil {
		return err
	}
	return s.report(viewOutcome(result), "%s (height %d).", fmt.Sprintf(format, args...), result.Height)
}
