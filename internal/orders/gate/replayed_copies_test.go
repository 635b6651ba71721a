package gate

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// observerOfAReplay is an observer whose upstream has every envelope already.
type observerOfAReplay struct {
	*validator
	replayed *envelope.Envelope
}

func (observerOfAReplay) KeepsUp() bool { return true }

func (o observerOfAReplay) Forward(envelopes []*envelope.Envelope) func() []error {
	verdicts := make([]error, len(envelopes))
	for i, e := range envelopes {
		if e.Fingerprint == o.replayed.Fingerprint {
			verdicts[i] = refusal.Errorf(refusal.Replayed, "a committed block has already taken that very envelope")
		}
	}
	return func() []error { return verdicts }
}

// A stranger who has seen one of an account's envelopes sends it many times in one request. That must not cost the account its cancels.
func TestCopiesOfOneEnvelopeDoNotSpendAnAccountsAllowance(t *testing.T) {
	for _, name := range []string{"control: a validator", "an observer"} {
		t.Run(name, func(t *testing.T) {
			v := newValidator(traders())
			many := slices.Repeat([]envelope.Action{{Kind: envelope.Cancel, Target: 1}}, 64)
			seen := signManyFor(v, "poor", many)
			var node Node = v
			if name == "an observer" {
				node = observerOfAReplay{v, seen}
			}
			g := New(node)
			admit(connection(t), g, slices.Repeat([][]byte{seen.Raw}, 200)...)
			equal(t, "the owner's own cancels", admit(connection(t), g, signManyFor(v, "poor", many).Raw), "received")
		})
	}
}

func signManyFor(v *validator, name string, actions []envelope.Action) *envelope.Envelope {
	v.nonce += envelope.MaxActions
	return testkit.Sign(testkit.Key(name), v.nonce, actions...)
}
