package client

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// ErrUnknownOutcome is wrapped by every [UnknownError].
var ErrUnknownOutcome = errors.New("unknown_outcome")

// UnknownError says that an action may have left this machine, and that nothing has yet proved what
// became of it. It may have taken effect, or may yet, so signing it again could double it. Its Ticket will tell.
type UnknownError struct {
	Ticket *Ticket
	// Cause is why the wait ended. If it is a refusal, it is only a validator's word: a liar may refuse an
	// envelope and pass it on all the same, and honest validators then refuse it because it has acted.
	Cause error
}

// TurnedAway reports whether the cause is a validator's refusal.
func (e *UnknownError) TurnedAway() bool { return refusal.CodeOf(e.Cause) != refusal.None }

func (e *UnknownError) Error() string {
	doubt := fmt.Sprintf("%v: action %d may have taken effect, or may yet", ErrUnknownOutcome, e.Ticket.ID)
	if e.TurnedAway() {
		return fmt.Sprintf("%s; a validator said %v", doubt, e.Cause)
	}
	return fmt.Sprintf("%s: %v", doubt, e.Cause)
}

// Unwrap leaves a refusal out, so that refusal.CodeOf never passes one validator's word off as a verdict.
func (e *UnknownError) Unwrap() []error {
	if e.TurnedAway() {
		return []error{ErrUnknownOutcome}
	}
	return []error{ErrUnknownOutcome, e.Cause}
}

// A RefusedDeposit ends the ticket of a deposit that a block has refused for a reason that can pass.
// The refusal is proved, but the deposit may yet be credited, so it wraps ErrNoOutcome.
type RefusedDeposit struct {
	Reason refusal.Code
	doubt  error
}

func (e *RefusedDeposit) Error() string { return e.doubt.Error() }

func (e *RefusedDeposit) Unwrap() error { return e.doubt }
