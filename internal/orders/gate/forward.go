package gate

// This file has both ends of the way from an observer's gate to a validator's.

import (
	"context"
	"errors"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrInDoubt is a Forwarder's verdict on an envelope that may or may not reach a lane. The trader learns the rest from blocks.
var ErrInDoubt = refusal.Errorf(refusal.UnknownOutcome, "no upstream has confirmed the envelope, but it may yet take effect; send the same bytes to another node")

// InDoubtAfter is ErrInDoubt for an envelope that an upstream has been given, and says that it has refused.
// An upstream that lies can carry the envelope all the same, so its refusal is only quoted.
func InDoubtAfter(refused error) error {
	const text = "the envelope may yet take effect, although an upstream says: %v"
	return errors.Join(refusal.Errorf(refusal.UnknownOutcome, text, refused), ErrInDoubt)
}

// A Forwarder is a Node that has no lane of its own, and so passes envelopes to a node that does.
// Its Publish only says whether it is willing to.
type Forwarder interface {
	// Forward puts verified envelopes in line to be sent on, those with a cancel ahead of the others. It waits only
	// where one of the others would otherwise overtake an earlier one of its account, as when an upstream fails.
	// For each, await returns nil if an upstream says that it has it, ErrInDoubt if it may have reached one,
	// and otherwise why it was sent to none.
	Forward([]*envelope.Envelope) (await func() []error)
}

// An Inquirer is a Forwarder that asks its upstreams about the orders that wait there.
type Inquirer interface {
	// Entry is Pending while an upstream that has an envelope has yet to say that its orders are in a lane, and then Assured.
	// It is Doubtful for one that has not had to wait. The channel is closed when it may have changed.
	Entry(unit.Fingerprint) (admission.Standing, <-chan struct{})
}

func (g *Gate) waitsUpstream(envelope unit.Fingerprint) bool {
	if g.inquirer == nil {
		return false
	}
	entry, _ := g.inquirer.Entry(envelope)
	return entry == admission.Pending
}

// forward gives the Forwarder the candidates that passed this gate, and await replaces their verdicts by its own.
// Both do nothing on a validator.
func (g *Gate) forward(candidates []candidate) (await func()) {
	if g.forwarder == nil {
		return func() {}
	}
	var passed []candidate
	var envelopes []*envelope.Envelope
	places := map[fingerprint]int{} // in envelopes, where copies share one place
	for _, c := range candidates {
		if !TookCancels(*c.verdict) {
			continue
		}
		if c.refused() {
			c.Envelope = c.WithoutPlacements()
		}
		passed = append(passed, c)
		if _, isCopy := places[c.key()]; !isCopy {
			places[c.key()] = len(envelopes)
			envelopes = append(envelopes, c.Envelope)
		}
	}
	if len(passed) == 0 {
		return func() {}
	}
	awaitVerdicts := g.forwarder.Forward(envelopes)
	return func() {
		verdicts := awaitVerdicts()
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, c := range passed {
			if verdict := verdicts[places[c.key()]]; verdict != nil {
				*c.verdict = verdict
			}
			// An envelope is remembered only once a lane has all of it, so that any other can be sent again.
			if !c.refused() && !c.IsBackup && !g.waitsUpstream(c.Fingerprint) {
				g.recent.add(c.fingerprint)
			}
		}
	}
}

// WithFullCredit is WithCaller for an observer that the operator has admitted. Thousands of accounts may move
// to its connection at once, and must not wait for it to earn credit. It still loses credit for each forgery.
func WithFullCredit(ctx context.Context) context.Context {
	ctx = WithCaller(ctx, nil)
	callerOf(ctx).earned.Store(maxCredit)
	return ctx
}
