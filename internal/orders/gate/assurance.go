package gate

// This file keeps a cancel from being called received on the word of one process.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errNotAssured = refusal.Errorf(refusal.UnknownOutcome,
	"this node has taken the cancels, but cannot tell that a block will carry them all out in time, so send the same bytes to another too")

var errKeyIsEnding = refusal.Errorf(refusal.UnknownOutcome,
	"this node has taken the cancels, but their key has been revoked or is about to expire, so a block may not heed them; cancel with another key too")

// An Assurer is a Node that finds out what becomes of the cancels that it has taken.
type Assurer interface {
	// Standing is that of the cancels in an envelope. The channel is closed when it may have changed.
	Standing(unit.Fingerprint) (admission.Standing, <-chan struct{})
	// LaneIsLate reports whether a wait for new cancels to be assured would most likely be in vain.
	LaneIsLate() bool
}

// An Assurance is what a verdict must wait for before a trader is given it. The zero Assurance waits for nothing.
type Assurance struct {
	from     *Gate
	envelope unit.Fingerprint
	until    time.Time

	account, signer unit.Address
}

// IsNeeded reports whether the verdict says that cancels were taken.
func (a Assurance) IsNeeded() bool { return a.from != nil }

// Qualify returns the verdict to give the trader: the gate's own once its cancels are assured, and otherwise a doubt.
// It waits until admission.AssuranceWait after they were taken, or until ctx ends. They are carried in either case.
func (a Assurance) Qualify(ctx context.Context, verdict error) error {
	if !a.IsNeeded() {
		return verdict
	}
	return a.qualifyBy(awaitStanding(ctx, a.from.assurer, a.envelope, a.until), verdict)
}

func (a Assurance) qualifyBy(standing admission.Standing, verdict error) error {
	switch {
	case standing != admission.Assured:
		return errNotAssured
	case a.keyIsEnding():
		return errKeyIsEnding
	}
	return verdict
}

// keyIsEnding reports whether the signer has lost its key since the envelope came, or will before a block is sure to take it.
func (a Assurance) keyIsEnding() bool {
	if a.signer == a.account {
		return false
	}
	state, _ := a.from.node.Ledger()
	return !state.MayTrade(a.account, a.signer, unit.TimeOf(time.Now().Add(admission.AssuranceWait)))
}

// awaitStanding returns an envelope's standing once that is not Pending, or the time is up.
func awaitStanding(ctx context.Context, from Assurer, envelope unit.Fingerprint, until time.Time) admission.Standing {
	for {
		standing, changed := from.Standing(envelope)
		left := time.Until(until)
		if standing != admission.Pending || left <= 0 || ctx.Err() != nil {
			return standing
		}
		select {
		case <-changed:
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
}

// assuranceOf returns what a candidate's verdict must wait for.
func (g *Gate) assuranceOf(c candidate, v view) Assurance {
	if g.assurer == nil || v.closed || !c.EndsOrders() || !nodeHasCancels(*c.verdict) { // A closed gate doubts every cancel.
		return Assurance{}
	}
	a := Assurance{from: g, envelope: c.Fingerprint, account: c.Account, signer: c.Signer}
	if !v.laneIsLate { // Otherwise a wait would be in vain, so its time is up.
		a.until = time.Now().Add(admission.AssuranceWait)
	}
	return a
}

// qualifyAtOnce changes the candidates' verdicts, and clears their assurances, when a wait would be in vain.
func (g *Gate) qualifyAtOnce(candidates []candidate, assurances []Assurance) {
	standingOf := g.assurer.Standing
	if g.lane != nil {
		standingOf = g.lane.Standing
	}
	g.atLane(candidates, func(c *candidate) {
		if a := assurances[c.index]; a.IsNeeded() {
			standing, _ := standingOf(a.envelope)
			*c.verdict, assurances[c.index] = a.qualifyBy(standing, *c.verdict), Assurance{}
		}
	})
}

// Standings tells an observer of the cancels that it has forwarded. It waits up to that long while the first is Pending.
func (g *Gate) Standings(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	standings := make([]admission.Standing, len(envelopes))
	if g.assurer == nil || len(envelopes) == 0 {
		return standings
	}
	awaitStanding(ctx, g.assurer, envelopes[0], time.Now().Add(wait))
	for i, envelope := range envelopes {
		standings[i], _ = g.assurer.Standing(envelope)
	}
	return standings
}
