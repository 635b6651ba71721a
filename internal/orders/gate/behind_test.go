package gate

import (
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
