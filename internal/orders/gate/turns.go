package gate

// This file takes one call's envelopes through the checks: first the cheap ones, and then by turns those of signatures.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// admitInTurns counts towards a turn only what needs a signature check. On a starved host each turn is a long wait
// whatever its size, so a sender's cancels would otherwise queue for all that is shed among them.
func (g *Gate) admitInTurns(ctx context.Context, arrivals []Arrival, v view) (await func() Verdicts) {
	verdicts := make([]error, len(arrivals))
	all := make([]candidate, 0, len(arrivals))
	var forwards []func()
	size := g.verifier.turnSize()
	for next := 0; next < len(arrivals); {
		var turn []candidate
		for ; next < len(arrivals) && len(turn) < size; next += size {
			for _, part := range g.screenInParts(ctx, arrivals[:min(next+size, len(arrivals))], next, verdicts, v) {
				all, turn = append(all, part.decoded...), append(turn, part.passed...)
			}
		}
		for len(turn) > 0 {
			var staked []candidate
			staked, turn = g.stake(ctx, callerOf(ctx), turn)
			forwards = append(forwards, g.checkAndPublish(ctx, staked, v))
		}
	}
	return func() Verdicts {
		for _, awaitUpstreams := range forwards {
			awaitUpstreams()
		}
		assurances := make([]Assurance, len(arrivals))
		for _, c := range all {
			assurances[c.index] = g.assuranceOf(c, v)
		}
		if v.laneIsLate {
			g.qualifyAtOnce(all, assurances)
		}
		g.noteWaitingOrders(all, assurances)
		for i, verdict := range verdicts {
			verdicts[i] = v.qualify(verdict)
		}
		countVerdicts(verdicts...)
		return Verdicts{Errors: verdicts, Assurances: assurances, Height: v.height}
	}
}

// A screenedPart is the candidates of some arrivals, and those of them whose signatures are worth checking.
type screenedPart struct {
	decoded, passed []candidate
	panicked        error
}

// screenInParts decodes and screens the arrivals from the first on, side by side if they are many. Only publishing
// needs their order. One goroutine would hold a busy gateway's stream to half of what the validator can take.
func (g *Gate) screenInParts(ctx context.Context, arrivals []Arrival, first int, verdicts []error, v view) []screenedPart {
	parts := make([]screenedPart, (len(arrivals)-first+heldAtOnce-1)/heldAtOnce)
	screenPart := func(i int) {
		from, p := first+i*heldAtOnce, &parts[i]
		p.panicked = contain.Panics(func() error {
			p.decoded = v.decode(arrivals[:min(from+heldAtOnce, len(arrivals))], from, verdicts)
			p.passed = g.screen(ctx, slices.Clone(p.decoded), v)
			return nil
		})
	}
	var others sync.WaitGroup
	for i := 1; i < len(parts); i++ {
		others.Go(func() { screenPart(i) })
	}
	screenPart(0)
	others.Wait()
	for _, p := range parts {
		if p.panicked != nil {
			panic(p.panicked) // on the call's own goroutine, where it ends only the call
		}
	}
	return parts
}

// decode makes candidates of the arrivals from the first on, and gives a verdict to those that make none.
func (v view) decode(arrivals []Arrival, first int, verdicts []error) []candidate {
	now := time.Now()
	candidates := make([]candidate, 0, len(arrivals)-first)
	for offset, e := range decodeAll(arrivals[first:], verdicts[first:]) {
		if e == nil {
			continue
		}
		i := first + offset
		c, err := v.narrow(newCandidate(e, v.state, unit.TimeOf(now), &verdicts[i]))
		if err != nil {
			verdicts[i] = err
			continue
		}
		c.index = i
		c.isBacklog = arrivals[i].isBacklog(now)
		candidates = append(candidates, c)
	}
	return candidates
}

// An Expecter is a Node that can fetch ahead the memory that its verdict on an envelope will read.
type Expecter interface {
	Expect(*envelope.Envelope)
}

// fetchAhead has the candidates' places in large tables fetched side by side, and not one by one under the locks.
func (g *Gate) fetchAhead(candidates []candidate) {
	for i := range candidates {
		c := &candidates[i]
		g.recent.fetch(c.fingerprint)
		g.charged.fetch(c.fingerprint)
		if c.allowance != nil {
			prefetch.Of(c.allowance)
		}
		if g.expecter != nil {
			g.expecter.Expect(c.Envelope)
		}
	}
}

// screen makes the cheap checks, and returns the candidates whose signatures are worth checking.
func (g *Gate) screen(ctx context.Context, candidates []candidate, v view) []candidate {
	// Replays come before the ledger's checks, which a first copy that has since
	// filled might fail: its sender must not be told that it came to nothing.
	candidates = g.siftReplays(candidates)
	candidates = shedBacklog(candidates)
	candidates = v.siftByLedger(candidates, false)
	return g.siftByRoom(callerOf(ctx), candidates, v.state)
}

// recall finds what the gate remembers of the candidates and their accounts, and reports whether it has taken any before.
func (g *Gate) recall(candidates []candidate) (hasReplay bool) {
	for i := range candidates {
		g.recent.fetch(candidates[i].fingerprint)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range candidates {
		c := &candidates[i]
		c.allowance, _ = g.limiter.accounts.Peek(c.Account)
		c.isRecent = g.recent.has(c.fingerprint)
		hasReplay = hasReplay || c.isRecent
	}
	return hasReplay
}

// siftReplays takes the lane's lock only if there is one.
func (g *Gate) siftReplays(candidates []candidate) []candidate {
	if !g.recall(candidates) {
		return candidates
	}
	g.atLane(candidates, func(c *candidate) {
		if c.isRecent {
			*c.verdict = g.checkNew(*c)
		}
	})
	return slices.DeleteFunc(candidates, candidate.refused)
}

// siftByRoom leaves out the candidates that the lane would refuse, and those that it keeps unchecked.
func (g *Gate) siftByRoom(from *caller, candidates []candidate, state *ledger.State) []candidate {
	g.fetchAhead(candidates)
	isTrusted, rest := from.isTrusted(), candidates[:0]
	g.atLane(candidates, func(c *candidate) {
		now := time.Now()
		if isTrusted && g.keep(c, now) {
			return
		}
		if *c.verdict = g.checkRoom(*c, state, now); !c.refused() {
			rest = append(rest, *c)
		}
	})
	return rest
}

// checkAndPublish checks the signatures of one turn, and for a deposit or a decree its custodians' or operators' too.
func (g *Gate) checkAndPublish(ctx context.Context, staked []candidate, v view) (awaitUpstreams func()) {
	candidates := g.verifier.sift(slices.Clone(staked))
	candidates = v.siftByLedger(candidates, true)
	g.publishAll(ctx, candidates, v)
	for _, c := range staked {
		g.settle(callerOf(ctx), c, 1)
	}
	return g.forward(staked)
}

// publishAll gives the lane candidates whose signatures are good. It does all that it can before it takes the lane's lock.
func (g *Gate) publishAll(ctx context.Context, candidates []candidate, v view) {
	g.fetchAhead(candidates) // again, since the check has taken long
	g.renewAllowances(candidates, v.state)
	g.atLane(candidates, func(c *candidate) { *c.verdict = g.publish(ctx, *c, v) })
}

func (g *Gate) renewAllowances(candidates []candidate, state *ledger.State) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	for i := range candidates {
		if c := &candidates[i]; !c.late {
			c.allowance, _ = g.allowanceFor(*c, state, now)
		}
	}
}

// siftByLedger gives the ledger's verdict to the candidates that are attested, or else to those that are not.
func (v view) siftByLedger(candidates []candidate, attested bool) []candidate {
	now := unit.TimeOf(time.Now())
	return sift(candidates, func(c candidate) error {
		if c.isAttested() != attested {
			return nil
		}
		// The ledger lets a cancel carry anything past it, but a forged deposit would void our batch.
		if attested && c.cancels > 0 && !c.DepositsAttested(v.state.Terms()) {
			return errForgedDeposit
		}
		return v.check(c, now)
	})
}
