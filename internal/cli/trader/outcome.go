package trader

import (
	"context"
	"encoding/hex"
	"fmt"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/explain"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lookups are the commands that show the figure behind a refusal.
var lookups = map[refusal.Code]string{
	refusal.InsufficientMargin: "account",
	refusal.InsufficientFunds:  "account",
	refusal.TooManyOrders:      "account",
	refusal.KeyNotAllowed:      "account",
	refusal.OutsideBand:        "markets",
	refusal.StalePrices:        "markets",
	refusal.WouldCross:         "book",
	refusal.NoLiquidity:        "book",
	refusal.OrderClosed:        "orders",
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

func (s *session) explain(a *envelope.Action, code refusal.Code) string {
	text := explain.Refusal(s.client.Genesis(), a, code)
	if command, ok := lookups[code]; ok {
		text += " (see `halyard " + command + "`)"
	}
	return text
}

// failure is the error that a committed no amounts to.
func (s *session) failure(a *envelope.Action, r client.Result, what string) error {
	code := r.Reason
	if r.Status == block.Expired {
		code = refusal.Expired
	}
	return refusal.Errorf(code, "%s was %v at height %d: %s", what, r.Status, r.Height, s.explain(a, code))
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
		err = s.failure(&action, result, "it")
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
