package gate

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// observer forwards to an upstream that gives whatever verdict the test sets.
type observer struct {
	*validator
	verdict         error
	forwarded       int
	behind, keepsUp bool
}

func (o *observer) CatchingUp() bool { return o.behind }
func (o *observer) KeepsUp() bool    { return o.keepsUp }

func (o *observer) Forward(envelopes []*envelope.Envelope) func() []error {
	var verdicts []error
	for range envelopes {
		o.forwarded++
		verdicts = append(verdicts, o.verdict)
	}
	return func() []error { return verdicts }
}

func TestAnObserverPassesVerdictsBackAndRemembersOnlyWhatALaneTook(t *testing.T) {
	const inSignature = 60
	o := &observer{validator: newValidator(traders()), verdict: refusal.Errorf(refusal.Overloaded, "no room")}
	g, from := New(o), connection(t)
	cancel := o.sign("ana", cancelAll).Raw
	equal(t, "with no room upstream", admit(from, g, cancel), "overloaded")
	o.verdict = ErrInDoubt
	equal(t, "with no answer from upstream", admit(from, g, cancel), "unknown_outcome")
	o.verdict = nil
	equal(t, "sent again", admit(from, g, cancel), "received")
	equal(t, "and once more", admit(from, g, cancel), "replayed")

	forged := o.sign("ana", cancelAll).Raw
	forged[inSignature]++
	equal(t, "a forgery", admit(from, g, forged), "bad_signature")
	equal(t, "envelopes forwarded", o.forwarded, 3)

	o.behind = true
	equal(t, "a cancel while it is behind", admit(from, g, o.sign("ana", cancelAll).Raw), "unknown_outcome")
	equal(t, "envelopes forwarded", o.forwarded, 4)
	o.keepsUp = true
	equal(t, "while the chain is halted", admit(from, g, o.sign("ana", cancelAll).Raw), "received")
}
