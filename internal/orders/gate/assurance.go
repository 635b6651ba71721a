package gate

// This file keeps a cancel or a payment from being called received on the word of one process,
// and an order while the lane may still drop it.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errNotAssured = refusal.Errorf(refusal.UnknownOutcome,
	"this node has taken the cancels or account actions, but cannot tell that a block will carry them all out in time, "+
		"so send the same bytes to another too")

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

	awaitsStanding bool
	hasStanding    bool // AwaitStandings has found it
	standing       admission.Standing
	fate           error // of its orders, unless they were in a lane when the verdict was given

	account, signer unit.Address // if it has a cancel
}

// IsNeeded reports whether the verdict says more than the node can yet vouch for.
func (a Assurance) IsNeeded() bool { return a.from != nil }

// Qualify returns the verdict to give the trader: the gate's own once the envelope is assured and in a lane, and otherwise a doubt
// or the news of its drop. It waits until admission.AssuranceWait after the envelope was taken, or until ctx ends.
func (a Assurance) Qualify(ctx context.Context, verdict error) error {
	if a.lacksStanding() {
		a.await(ctx)
	}
	if a.awaitsStanding {
		verdict = a.qualifyBy(a.standing, verdict)
	}
	if a.fate == nil || !nodeHasCancels(verdict) {
		return verdict
	}
	if a.from.inquirer != nil { // An upstream that says that it has dropped an order may be lying.
		if awaitStanding(ctx, a.from.inquirer.Entry, a.envelope, a.until) == admission.Assured {
			return verdict
		}
		return ErrInDoubt
	}
	ctx, cancel := context.WithDeadline(ctx, a.until)
	defer cancel()
	return cmp.Or(a.from.awaitEntry(ctx, a.envelope), verdict)
}

func (a *Assurance) lacksStanding() bool { return a.awaitsStanding && !a.hasStanding }

func (a *Assurance) await(ctx context.Context) {
	a.standing, a.hasStanding = awaitStanding(ctx, a.from.assurer.Standing, a.envelope, a.until), true
}

// AwaitStandings does that part of Qualify for many assurances of one gate, oldest first. A batch assures
// hundreds at a time, and they then share one wait for the lane's lock.
func AwaitStandings(ctx context.Context, all []*Assurance) {
	all = slices.DeleteFunc(all, func(a *Assurance) bool { return !a.lacksStanding() })
	for len(all) > 0 {
		first := all[0]
		first.await(ctx)
		all = all[1+first.from.takeStandings(ctx, all[1:min(len(all), 1+heldAtOnce)]):]
	}
}

// takeStandings gives the assurances their standings, up to the first that must wait for its own. It returns how many have one.
func (g *Gate) takeStandings(ctx context.Context, all []*Assurance) int {
	if g.lane == nil || len(all) == 0 {
		return 0
	}
	g.lockLane()
	defer g.unlockLane()
	now, hasEnded := time.Now(), ctx.Err() != nil
	for i, a := range all {
		standing, _ := g.lane.Standing(a.envelope)
		if standing == admission.Pending && now.Before(a.until) && !hasEnded {
			return i
		}
		a.standing, a.hasStanding = standing, true
	}
	return len(all)
}

// qualifyForObserver does not wait, and leaves it to the observer to ask again about an order that only waits for its turn.
func (a Assurance) qualifyForObserver(verdict error) error {
	if !nodeHasCancels(verdict) {
		return verdict
	}
	if a.fate == error(admission.ErrWaiting) {
		return a.fate
	}
	if a.fate != nil && a.awaitsStanding { // This tells it that the cancels are held. It gives no trader an upstream's refusal.
		return admission.ErrPlacementsShed
	}
	return cmp.Or(a.fate, verdict)
}

// awaitEntry returns an envelope's fate once it no longer waits for the lane, or ctx has ended.
func (g *Gate) awaitEntry(ctx context.Context, envelope unit.Fingerprint) error {
	for g.lane != nil {
		g.lockLane()
		changed, fate := g.lane.Fate(envelope)
		g.unlockLane()
		if !errors.Is(fate, admission.ErrWaiting) || ctx.Err() != nil {
			return fate
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// wasDropped reports whether the lane has let go of an envelope that it took. It needs the lane's lock.
func (g *Gate) wasDropped(c candidate) bool {
	if g.lane == nil {
		return false
	}
	_, fate := g.lane.Fate(c.Fingerprint)
	return fate != nil && !errors.Is(fate, admission.ErrWaiting)
}

// noteWaitingOrders has the verdicts wait for the envelopes that were taken whole, and are in no lane yet.
func (g *Gate) noteWaitingOrders(candidates []candidate, assurances []Assurance) {
	isWhole := func(c candidate) bool {
		return !c.OnlyCancels() && (*c.verdict == nil || refusal.CodeOf(*c.verdict) == refusal.Replayed)
	}
	if !slices.ContainsFunc(candidates, isWhole) {
		return
	}
	until := time.Now().Add(admission.AssuranceWait)
	g.atLane(candidates, func(c *candidate) {
		if !isWhole(*c) || c.HasAccountAction() { // That is never dropped.
			return
		}
		if fate := g.fateOf(c.Fingerprint); fate != nil {
			a := &assurances[c.index]
			a.from, a.envelope, a.until, a.fate = g, c.Fingerprint, until, fate
		}
	})
}

// fateOf is the lane's Fate of an envelope, or as much of that as an upstream has told. It needs the lane's lock.
func (g *Gate) fateOf(envelope unit.Fingerprint) error {
	if g.lane != nil {
		_, fate := g.lane.Fate(envelope)
		return fate
	}
	if g.waitsUpstream(envelope) {
		return admission.ErrWaiting
	}
	return nil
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

// A standingFunc gives an envelope's standing, and a channel that is closed when that may have changed.
type standingFunc func(unit.Fingerprint) (admission.Standing, <-chan struct{})

// awaitStanding returns an envelope's standing once that is not Pending, or the time is up.
func awaitStanding(ctx context.Context, standingOf standingFunc, envelope unit.Fingerprint, until time.Time) admission.Standing {
	for {
		standing, changed := standingOf(envelope)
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
	if g.assurer == nil || v.closed || !admission.MustBeAssured(c.Envelope) || !nodeHasCancels(*c.verdict) { // A closed gate doubts every cancel.
		return Assurance{}
	}
	if !c.EndsOrders() && c.hasCreditedDeposit(v) { // Then replayed is the ledger's word, and no block is to come.
		return Assurance{}
	}
	a := Assurance{from: g, envelope: c.Fingerprint, awaitsStanding: true}
	if c.EndsOrders() {
		a.account, a.signer = c.Account, c.Signer
	}
	if !v.laneIsLate { // Otherwise a wait would be in vain, so its time is up.
		a.until = time.Now().Add(admission.AssuranceWait)
	}
	return a
}

func (c candidate) hasCreditedDeposit(v view) bool {
	return slices.ContainsFunc(c.Actions, func(a envelope.Action) bool {
		return a.Kind == envelope.Deposit && v.state.DepositCredited(a.Account.Number)
	})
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
	if g.assurer == nil {
		return make([]admission.Standing, len(envelopes))
	}
	return awaitFirst(ctx, g.assurer.Standing, envelopes, wait)
}

// Entries is Standings for the orders that had to wait. One is Assured once it is in a lane, and Doubtful once it has been dropped.
func (g *Gate) Entries(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	if g.inquirer != nil {
		return awaitFirst(ctx, g.inquirer.Entry, envelopes, wait)
	}
	if len(envelopes) > 0 {
		waiting, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		_ = g.awaitEntry(waiting, envelopes[0]) // It is read again below.
	}
	entries := make([]admission.Standing, 0, len(envelopes))
	for part := range slices.Chunk(envelopes, heldAtOnce) {
		g.lockLane()
		for _, envelope := range part {
			entries = append(entries, entryOf(g.fateOf(envelope)))
		}
		g.unlockLane()
	}
	return entries
}

func entryOf(fate error) admission.Standing {
	switch {
	case fate == nil:
		return admission.Assured
	case errors.Is(fate, admission.ErrWaiting):
		return admission.Pending
	default:
		return admission.Doubtful
	}
}

func awaitFirst(ctx context.Context, standingOf standingFunc, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	standings := make([]admission.Standing, len(envelopes))
	if len(envelopes) > 0 {
		awaitStanding(ctx, standingOf, envelopes[0], time.Now().Add(wait))
	}
	for i, envelope := range envelopes {
		standings[i], _ = standingOf(envelope)
	}
	return standings
}
