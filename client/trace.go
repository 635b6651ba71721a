package client

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// Trace lets a caller watch what a Client does on its own, for metrics or for an audit trail.
// Any function may be nil. They are called from the Client's goroutines, some of them with its
// lock held, so they must return quickly and must not call the Client.
//
// An endpoint is given as its index in Config.Endpoints.
type Trace struct {
	// Signed reports an envelope of cancels that the Client has signed by itself, before it is sent.
	Signed func(*envelope.Envelope)
	// Answered reports a receipt, for which refused is nil, or a refusal.
	Answered func(endpoint int, e *envelope.Envelope, refused error)
	// Proved reports consecutive blocks, with the proofs that the Client checked. It also reports
	// the blocks that make the Client end with ErrFork, since they are the evidence.
	Proved func(endpoint int, blocks []Block, proofs []*halyardv1.BlockProof)
	// Settled reports each block's outcomes for the account, before its tickets learn of them.
	Settled func(endpoint int, outcomes *Outcomes)
	// Failed reports a call or a stream that went wrong.
	Failed func(endpoint int, reason error)
	// Moved reports that the Client now prefers another endpoint.
	Moved func(from, to int, reason error)
}

// withDefaults returns a Trace whose functions can all be called.
func (t Trace) withDefaults() Trace {
	if t.Signed == nil {
		t.Signed = func(*envelope.Envelope) {}
	}
	if t.Answered == nil {
		t.Answered = func(int, *envelope.Envelope, error) {}
	}
	if t.Proved == nil {
		t.Proved = func(int, []Block, []*halyardv1.BlockProof) {}
	}
	if t.Settled == nil {
		t.Settled = func(int, *Outcomes) {}
	}
	if t.Failed == nil {
		t.Failed = func(int, error) {}
	}
	if t.Moved == nil {
		t.Moved = func(int, int, error) {}
	}
	return t
}
