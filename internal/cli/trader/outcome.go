package trader

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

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
	_ = s.learnTerms() // If that fails, the limits that it gives are those of the genesis.
	text := explain.Refusal(s.genesis, a, code)
	if command, ok := lookups[code]; ok {
		text += " (see `halyard " + command + "`)"
	}
	return text
}

// failure is the error that a committed no amounts to.
func (s *session) failure(a *envelope.Action, r client.Result, what string) error {
	err := s.ownFailure(a, r, what)
	cameTooLate := r.Reason == refusal.OrderClosed && !r.MayHaveCancelled
	if old := a.Order.Replaces; a.Kind == envelope.Place && old != 0 && !cameTooLate {
		return doneInPart(fmt.Errorf("%w\nIt may have cancelled order %d all the same, or may yet: see `halyard orders`", err, old))
	}
	return err
}

// ownFailure is failure with no word of any order that the action was to replace.
func (s *session) ownFailure(a *envelope.Action, r client.Result, what string) error {
	code := r.Reason
	if r.Status == block.Expired {
		code = refusal.Expired
	}
	if r.Status == block.Cancelled && code == refusal.None { // Its own account cancelled it, so there is no reason to explain.
		return fmt.Errorf("%s was cancelled at height %d", what, r.Height)
	}
	return refusal.Errorf(code, "%s was %v at height %d: %s", what, r.Status, r.Height, s.explain(a, code))
}

// ErrDoneInPart is wrapped by the failure of a command that has changed something, or may have. To repeat it could do that twice.
var ErrDoneInPart = errors.New("done in part")

// doneInPart marks an error, if there is one, and leaves its words as they are.
func doneInPart(err error) error {
	if err == nil {
		return nil
	}
	return partError{err}
}

type partError struct{ error }

func (e partError) Unwrap() []error { return []error{e.error, ErrDoneInPart} }

// await gives the next outcome of a ticket, and makes plain that giving up is not a no.
func await(ctx context.Context, t *client.Ticket, next func(context.Context) (client.Result, error)) (client.Result, error) {
	result, err := next(ctx)
	if err != nil {
		return result, &client.UnknownError{Ticket: t, Cause: err}
	}
	return result, nil
}

// sendAll sends actions. It fails only if nothing was sent: otherwise their tickets will tell.
func (s *session) sendAll(ctx context.Context, actions ...envelope.Action) ([]*client.Ticket, error) {
	tickets, err := s.client.Send(ctx, actions...)
	if len(tickets) == 0 {
		return nil, err
	}
	return tickets, nil
}

// turnedAway waits for a ticket's receipt, and gives the refusal that came in its place, if one did.
func turnedAway(ctx context.Context, t *client.Ticket) error {
	if err := t.Received(ctx); refusal.CodeOf(err) != refusal.None {
		return err
	}
	return nil
}

// awaitFirst gives the first outcome of a ticket. If validators turn the action away, it does not wait
// out the nonce window for proof of that: it says at once what they said, and that the outcome is unknown.
func awaitFirst(ctx context.Context, t *client.Ticket) (client.Result, error) {
	if word := turnedAway(ctx, t); word != nil {
		return client.Result{}, &client.UnknownError{Ticket: t, Cause: word}
	}
	return await(ctx, t, t.First)
}

// awaitOrder is awaitFirst for an order, whose refusal it makes definite. A cancel that comes before its order ends that for good,
// and the next block proves it. A replacement is left in doubt, since a cancel of it would end its old order too.
// A cancel of an edit would not. No block up to `before` has the order.
func (s *session) awaitOrder(ctx context.Context, t *client.Ticket, options envelope.Options, before unit.Height) (client.Result, error) {
	word := turnedAway(ctx, t)
	if o := &t.Action.Order; word == nil || o.Replaces != 0 && !t.IsEdit || o.Link == envelope.PositionExit {
		return awaitFirst(ctx, t)
	}
	inDoubt := &client.UnknownError{Ticket: t, Cause: word}
	cancels, err := s.sendAll(ctx, client.Cancel(t.ID))
	if err != nil || turnedAway(ctx, cancels[0]) != nil {
		return client.Result{}, inDoubt
	}
	result, err := t.Wait(ctx)
	if err != nil {
		return result, inDoubt
	}
	if result.Filled > 0 || result.MayHaveFilledMore || result.Status != block.Cancelled && !result.Inferred {
		return result, nil
	}
	notTaken := fmt.Errorf("%w: as of height %d, order %d has not traded, and never can; a validator said %v", errNotTaken, result.Height, t.ID, word)
	if result.Inferred {
		return result, notTaken
	}
	// The cancel may have come after the order, and the ticket lacks its first outcome if that block was said to be lost.
	outcomes, err := s.wholeOutcomes(ctx, min(before+1, result.Height), result.Height, result.Account)
	if err != nil {
		return result, &client.UnknownError{Ticket: t, Cause: fmt.Errorf("it is cancelled with nothing filled, but may have ended another order first: %v", err)}
	}
	placed := slices.IndexFunc(outcomes, func(o client.Outcome) bool { return o.ID == t.ID && !o.Status.Ends() })
	if placed < 0 {
		return result, notTaken
	}
	first := client.Result{Outcome: outcomes[placed]}
	cancelled := fmt.Errorf("order %d was placed at height %d, though a validator said %v\nIt was therefore cancelled at height %d, with nothing filled",
		t.ID, first.Height, word, result.Height)
	if t.IsEdit {
		cancelled = doneInPart(fmt.Errorf("%w. It had ended order %d, so neither is open", cancelled, t.Action.Order.Replaces))
	}
	return result, errors.Join(cancelled, s.checkSelfTrades(ctx, &t.Action.Order, options, first, result))
}

// awaitPayment is awaitFirst for an action that must not be repeated in doubt. It shows a refusal
// at once, but goes on until a block proves that the action was done, or that it never can be.
func (s *session) awaitPayment(ctx context.Context, t *client.Ticket) (client.Result, error) {
	word := turnedAway(ctx, t)
	if word == nil {
		return await(ctx, t, t.First)
	}
	if t.Action.Kind == envelope.Deposit && refusal.CodeOf(word) == refusal.Replayed {
		if proved := s.provedReplay(ctx, t); proved != nil {
			return client.Result{}, proved
		}
	}
	window := s.genesis.Rules.NonceBehind.Duration()
	fmt.Fprintf(s.cmd.ErrOrStderr(), "A validator said %v\nThat is only its word, and action %d may yet take effect. Waiting about %v for proof.\n",
		Printable(word.Error()), t.ID, window)
	result, err := t.First(ctx)
	if errors.Is(err, client.ErrNoOutcome) {
		return result, &client.UnknownError{Ticket: t, Cause: fmt.Errorf("%w; a validator said %v", err, word)}
	}
	if err != nil {
		return result, &client.UnknownError{Ticket: t, Cause: word}
	}
	if result.Inferred {
		return result, fmt.Errorf("%w: as of height %d, action %d has not taken effect, and never can; a validator said %v",
			errNotTaken, result.Height, t.ID, word)
	}
	return result, nil
}

// movesMoney reports whether an action that is repeated would move the money again, or leave a custodian in doubt.
func movesMoney(kind envelope.Kind) bool {
	switch kind {
	case envelope.Deposit, envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount, envelope.MoveMargin,
		envelope.OpenVault, envelope.VaultDeposit, envelope.VaultWithdraw, envelope.VaultDistribute:
		return true
	}
	return false
}

// send sends one action, and gives its first outcome.
func (s *session) send(ctx context.Context, action envelope.Action) (client.Result, error) {
	if err := action.CheckArguments(); err != nil {
		return client.Result{}, err
	}
	tickets, err := s.sendAll(ctx, action)
	if err != nil {
		return client.Result{}, err
	}
	if !movesMoney(action.Kind) {
		return awaitFirst(ctx, tickets[0])
	}
	ctx, cancel := s.longer(ctx, s.genesis.Rules.NonceBehind.Duration())
	defer cancel()
	return s.awaitPayment(ctx, tickets[0])
}

// perform sends an action that is Done or Refused, and makes a refusal an error.
func (s *session) perform(ctx context.Context, action envelope.Action) (client.Result, error) {
	result, err := s.send(ctx, action)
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
	return doneInPart(s.report(viewOutcome(result), "%s (height %d).", fmt.Sprintf(format, args...), result.Height))
}
