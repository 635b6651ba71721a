package gate

import (
	"context"
	"testing"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// A lateValidator is not current.
type lateValidator struct {
	*validator
	halted bool
}

func (lateValidator) CatchingUp() bool { return true }
func (v lateValidator) KeepsUp() bool  { return v.halted }

func TestAValidatorThatIsNotCurrentTakesCancelsAndNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		halted        bool
		cancel, mixed string
	}{
		"in a halt":        {true, "received", "placements_shed"},
		"behind the chain": {false, "unknown_outcome", "unknown_outcome"},
	} {
		t.Run(name, func(t *testing.T) {
			v := newValidator(traders())
			g, from := New(lateValidator{v, c.halted}), connection(t)
			equal(t, "an order", admit(from, g, v.sign("ana", buy).Raw), "catching_up")
			equal(t, "an account that its ledger lacks", admit(from, g, v.sign("newcomer", cancelAll).Raw), "catching_up")
			equal(t, "a cancel", admit(from, g, v.sign("ana", cancelAll).Raw), c.cancel)
			equal(t, "a cancel with an order", admit(from, g, signManyFor(v, "ana", []envelope.Action{cancelAll, buy}).Raw), c.mixed)
			equal(t, "envelopes in the lane", len(v.lane), 2)
			for _, e := range v.lane {
				equal(t, "only its cancels are carried", e.OnlyCancels(), true)
			}
		})
	}
}

// A sheddingValidator has room only for cancels.
type sheddingValidator struct{ *validator }

func (sheddingValidator) Publish(e *envelope.Envelope) error {
	if e.OnlyCancels() {
		return nil
	}
	return admission.ErrPlacementsShed
}

// An envelope that was shed is not remembered, and its cancels are in the gossip for anyone to copy.
func TestCopiesOfAShedEnvelopeDoNotSpendAnAccountsAllowance(t *testing.T) {
	v := newValidator(traders())
	g, from := New(sheddingValidator{v}), connection(t)
	cancels := make([]envelope.Action, 64)
	for i := range cancels {
		cancels[i] = envelope.Action{Kind: envelope.Cancel, Target: 1}
	}
	seen := signManyFor(v, "poor", append(cancels, buy))
	for range 200 {
		admit(from, g, seen.Raw)
	}
	equal(t, "the owner's own cancels", admit(connection(t), g, signManyFor(v, "poor", cancels).Raw), "received")
}

// A restartedValidator is current, but its lane may wait behind its earlier runs.
type restartedValidator struct {
	*validator
	waits      bool
	isReadSoon bool // a block reads the lane while the gate waits
}

func (v *restartedValidator) AwaitThisRun(context.Context) { v.waits = !v.isReadSoon }

func (v *restartedValidator) WaitsBehindRestarts() bool { return v.waits }

func TestCancelsThatWaitBehindRestartsAreCarriedButNotCalledReceived(t *testing.T) {
	v := &restartedValidator{validator: newValidator(traders()), waits: true}
	g, from := New(v), connection(t)
	cancel := v.sign("ana", cancelAll).Raw
	mixed := signManyFor(v.validator, "ana", []envelope.Action{cancelAll, buy}).Raw
	equal(t, "a cancel", admit(from, g, cancel), "unknown_outcome")
	equal(t, "a copy of it", admit(from, g, cancel), "unknown_outcome")
	equal(t, "a cancel with an order", admit(from, g, mixed), "unknown_outcome")
	equal(t, "an order", admit(from, g, v.sign("ana", buy).Raw), "received")
	equal(t, "envelopes in the lane", len(v.lane), 3)

	v.waits = false
	equal(t, "a cancel once the wait is over", admit(from, g, v.sign("ana", cancelAll).Raw), "received")
}

func TestACancelJustAfterAnOrdinaryStartIsReceived(t *testing.T) {
	v := &restartedValidator{validator: newValidator(traders()), waits: true, isReadSoon: true}
	equal(t, "a cancel", admit(connection(t), New(v), v.sign("ana", cancelAll).Raw), "received")
}
