package gate

// This file has both ends of the way from an observer's gate to a validator's.

import (
	"context"
	"errors"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// ErrInDoubt is a Forwarder's verdict on an envelope that may or may not have reached a lane.
// The trader is told that it was received, which promises nothing, and learns the rest from blocks.
var ErrInDoubt = errors.New("the envelope may or may not have been received")

// A Forwarder is a Node that has no lane of its own, and so passes envelopes to a node that does.
// Its Publish only says whether it is willing to.
type Forwarder interface {
	// Forward sends verified envelopes on, and waits for the other node's verdict on each.
	Forward(context.Context, []*envelope.Envelope) []error
	// KeepsUp reports whether an upstream is current and claims no later block, as in a halt. The observer
	// cannot prove that, so it answers no query about the present. But it must go on passing cancels.
	KeepsUp() bool
}

// Closed reports whether the gate refuses everything, with ErrCatchingUp.
func (g *Gate) Closed() bool {
	return g.node.CatchingUp() && (g.forwarder == nil || !g.forwarder.KeepsUp())
}

// forward replaces the verdicts of the candidates that passed this gate by those of the next one.
// It does nothing on a validator.
func (g *Gate) forward(ctx context.Context, candidates []candidate) {
	if g.forwarder == nil {
		return
	}
	var passed []candidate
	var envelopes []*envelope.Envelope
	for _, c := range candidates {
		if !TookCancels(*c.verdict) {
			continue
		}
		if c.refused() {
			c.Envelope = c.WithoutPlacements()
		}
		passed = append(passed, c)
		envelopes = append(envelopes, c.Envelope)
	}
	if len(passed) == 0 {
		return
	}
	verdicts := g.forwarder.Forward(ctx, envelopes)

	g.mu.Lock()
	defer g.mu.Unlock()
	for i, c := range passed {
		if errors.Is(verdicts[i], ErrInDoubt) {
			continue // It is not remembered, so a copy will be forwarded.
		}
		if verdicts[i] != nil {
			*c.verdict = verdicts[i]
		}
		// An envelope is remembered only once a lane has all of it, so that any other can be sent again.
		if !c.refused() || refusal.CodeOf(*c.verdict) == refusal.Replayed {
			g.recent.add(c.fingerprint)
		}
	}
}

// A Forwarded is an envelope as an observer passes it on.
type Forwarded struct {
	Raw         []byte
	CancelsOnly bool // the observer has refused its placements
}

func (f Forwarded) decode() (*envelope.Envelope, error) {
	e, err := envelope.Decode(f.Raw)
	if err != nil || !f.CancelsOnly {
		return e, err
	}
	if !e.HasCancel() {
		return nil, refusal.Errorf(refusal.Malformed, "only its cancels are forwarded, but it has none")
	}
	return e.WithoutPlacements(), nil
}

// WithFullCredit is WithCaller for an observer that the operator has admitted. Thousands of accounts may move
// to its connection at once, and must not wait for it to earn credit. It still loses credit for each forgery.
func WithFullCredit(ctx context.Context) context.Context {
	ctx = WithCaller(ctx, nil)
	callerOf(ctx).earned.Store(maxCredit)
	return ctx
}
