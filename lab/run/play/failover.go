package play

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// watchInterval is how often accounts are checked for a reason to move, and so how
// late a failover can be.
const watchInterval = 20 * time.Millisecond

// maxLateness is how far behind its schedule the player may be, and still blame a validator for a silence.
const maxLateness = 500 * time.Millisecond

// A waitingTaker is a crossing IOC with no fill, outcome or refusal yet.
type waitingTaker struct {
	id      unit.ID
	request *request
	since   time.Time // when it was last sent
}

func (p *Player) watch() {
	for tick := 0; watch.Sleep(p.ctx, watchInterval) == nil; tick++ {
		p.locked(func() {
			if p.ctx.Err() != nil {
				return // lines that Close took down are nobody's failure
			}
			now := time.Now()
			for _, a := range p.accounts {
				p.tend(a, now)
			}
			p.subscribe(fillFeed)
			p.subscribe(outcomeFeed)
			if tick%visitorTicks == 0 {
				p.dismissVisitors()
				p.seekHomes(now)
				p.subscribeVisitors(fillFeed)
				p.subscribeVisitors(outcomeFeed)
			}
		})
	}
}

// mayMove is false for a flooder, and for everyone in the preload, so that the run starts
// with each account where the workload put it.
func (p *Player) mayMove(a *account) bool { return p.progress.Running && a.Role != workload.Flooder }

func (p *Player) tend(a *account, now time.Time) {
	down := slices.ContainsFunc(a.lines, (*line).down)
	if !p.mayMove(a) {
		if down && now.Sub(a.heard) >= retryDelay {
			if !p.progress.Running {
				p.progress.Failure = a.failure()
			}
			p.reconnect(a, a.Validators, now, now)
		}
		return
	}
	if !down && !p.isLate() {
		p.offerDoubtsElsewhere(a, now)
	}
	switch limit := p.Workload.Clients.Failover; {
	case down:
		p.failOver(a, record.ConnectionFailed, a.faultOfLine(), now, now)
	case now.Before(a.excusedUntil), p.isLate():
	case len(a.takers) > 0 && now.Sub(a.takers[0].since) >= limit:
		p.tendTakers(a, now)
	case p.reads(a) && now.Sub(a.heard) >= limit:
		height, _ := p.prover.head()
		if chainIsSlow := height < a.places[fillFeed].next; !chainIsSlow || !p.excuse(a, now) {
			p.failOver(a, record.NoBlocks, homing.Failed, a.heard.Add(limit), now)
		}
	}
}

// tendTakers follows the shipped clients when an account's oldest taker is overdue. It moves at once from a validator that does
// not answer, or whose prompt blocks lack an order that it has received. Otherwise every validator may be as busy, so its moves are paced.
func (p *Player) tendTakers(a *account, now time.Time) {
	limit, oldest := p.Workload.Clients.Failover, a.takers[0]
	_, cut := p.prover.head()
	isUnanswered := func(t waitingTaker) bool {
		return now.Sub(t.since) >= limit && !t.request.refused && t.request.receivedOn == nil
	}
	wasLeftOut := !oldest.request.refused && a.places[outcomeFeed].readTo.Clock().Sub(oldest.since) > limit/2
	fault := homing.Failed
	if !oldest.request.refused && oldest.request.receivedOn != nil {
		fault = homing.Mishandled
	}
	switch {
	case !cut.Clock().After(oldest.since) && p.excuse(a, now):
	case p.Workload.Clients.Restless, wasLeftOut, slices.ContainsFunc(a.takers, isUnanswered), a.mayLeaveBusy(now):
		p.failOver(a, record.TakerUnanswered, fault, oldest.since.Add(limit), now)
	default:
		p.offerTakersElsewhere(a, now)
	}
}

// mayLeaveBusy allows promptMoves at once, and earns one more in each client.SlowPause.
func (a *account) mayLeaveBusy(now time.Time) bool {
	const promptMoves = 3
	if a.movesEarnedAt.Sub(now) > (promptMoves-1)*client.SlowPause {
		return false
	}
	if a.movesEarnedAt.Before(now) {
		a.movesEarnedAt = now
	}
	a.movesEarnedAt = a.movesEarnedAt.Add(client.SlowPause)
	return true
}

// offerTakersElsewhere sends the overdue takers alone to another validator, and gives up those that are stale.
func (p *Player) offerTakersElsewhere(a *account, now time.Time) {
	for len(a.takers) > 0 && now.Sub(a.takers[0].since) >= p.Workload.Clients.Failover {
		t := a.takers[0]
		a.takers = a.takers[1:]
		if r := t.request; now.Sub(r.sent) < client.DefaultStaleAfter {
			p.otherLine(a, now).enqueue(r, r.isOnItsWay())
			a.takers = append(a.takers, waitingTaker{t.id, r, now})
		}
	}
}

// isLate reports whether the player itself is so far behind that a silence may be its own. A move or a copy would then only add
// to its work, and a player that was short of cores would never catch up.
func (p *Player) isLate() bool { return time.Duration(p.lateness.Load()) > maxLateness }

// excuse keeps an account with its validator for a while, since no other is known to have done better. The shipped clients
// do so once they have asked another. Here one account in each failover_ms is not excused, and its move stands for those questions.
func (p *Player) excuse(a *account, now time.Time) bool {
	limit := p.Workload.Clients.Failover
	if p.Workload.Clients.Restless || now.Sub(p.scouted) >= limit {
		p.scouted = now
		return false
	}
	a.excusedUntil = now.Add(limit / 2)
	return true
}

// failure says why a line of a is down. One must be.
func (a *account) failure() string {
	l := a.lines[slices.IndexFunc(a.lines, (*line).down)]
	return fmt.Sprintf("validator %d: %v", l.validator, context.Cause(l.ctx))
}

// faultOfLine is that of a's validator, when some line of a is down.
func (a *account) faultOfLine() homing.Fault {
	if errors.Is(context.Cause(a.lines[0].ctx), errUnproved) {
		return homing.Lied
	}
	return homing.Failed
}

func (p *Player) failOver(a *account, cause record.Cause, fault homing.Fault, due, now time.Time) {
	move := &record.Failover{At: unit.TimeOf(now), Account: uint32(a.Number), From: a.lines[0].validator, Cause: cause}
	if i := slices.IndexFunc(a.lines, (*line).down); i >= 0 {
		move.Detail = context.Cause(a.lines[i].ctx).Error()
	}
	move.Resent = uint32(p.reconnect(a, p.leave(a, fault, now), due, now) + p.carryDoubts(a, now))
	move.To = a.lines[0].validator
	p.Record.Add(move)
	p.progress.Failovers++
}

// reconnect moves an account and resends its requests of the last failover_ms. That is
// counted back from when the move fell due, not from when it was noticed, so that a
// taker whose silence caused the move is itself sent again. It also resends all of the preload that has had no answer.
func (p *Player) reconnect(a *account, validators []int, due, now time.Time) (resent int) {
	p.connect(a, validators, now)
	oldest := due.Add(-p.Workload.Clients.Failover)
	for _, r := range a.recent {
		if !r.sent.Before(oldest) || p.preloadAwaits(r) {
			p.resend(a, r)
			resent++
		}
	}
	a.takers = slices.DeleteFunc(a.takers, func(t waitingTaker) bool { return t.request.sent.Before(oldest) })
	for i := range a.takers {
		a.takers[i].since = now
	}
	return resent
}

// preloadAwaits reports whether the preload cannot end unless r reaches a validator.
func (p *Player) preloadAwaits(r *request) bool {
	return !p.progress.Running && r.receivedOn == nil && !r.refused
}

// remember keeps r for resending, and forgets what the shipped clients would call stale.
func (p *Player) remember(r *request) {
	const noticedWithin = time.Second
	a, oldest := r.account, r.sent.Add(-max(p.Workload.Clients.Failover+noticedWithin, client.DefaultStaleAfter))
	for len(a.recent) > 0 && a.recent[0].sent.Before(oldest) && !p.preloadAwaits(a.recent[0]) {
		a.recent = a.recent[1:]
	}
	a.recent = append(a.recent, r)
}

// answer notes that a has heard of an order, and returns the request of a waiting taker.
func (a *account) answer(id unit.ID) *request {
	i := slices.IndexFunc(a.takers, func(t waitingTaker) bool { return t.id == id })
	if i < 0 {
		return nil
	}
	r := a.takers[i].request
	a.takers = slices.Delete(a.takers, i, i+1)
	return r
}
