package play

// This file takes accounts back to nearer validators, by the rule that the shipped clients use.

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A seeker is an account that has asked a nearer validator for its status.
type seeker struct {
	*account
	from *line
}

// seekHomes asks each validator that some accounts are due to look at. Those of one line share the question.
func (p *Player) seekHomes(now time.Time) {
	if p.Workload.Clients.Restless {
		return
	}
	seekers := map[*line][]seeker{}
	for _, a := range p.accounts {
		if !a.hasMoved() || !p.mayMove(a) || now.Before(a.luredUntil) {
			continue
		}
		if place, isDue := a.route.Look(p.placeOf(a), now); isDue {
			l := p.lineTo(a, a.servers[place])
			seekers[l] = append(seekers[l], seeker{a, a.lines[0]})
		}
	}
	for l, all := range seekers {
		p.workers.Go(func() {
			if p.isReady(l) {
				p.locked(func() { p.goBack(all, l, now) })
			}
		})
	}
}

func (p *Player) isReady(l *line) bool {
	ctx, cancel := context.WithTimeout(l.ctx, p.Workload.Clients.Failover)
	defer cancel()
	proved, _ := p.prover.head()
	status, err := l.api.GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{}))
	return err == nil && homing.IsReady(status.Msg, proved)
}

// goBack moves the seekers that have had no trouble since they looked. Each first sends there all that has had no outcome,
// so that nothing later can overtake it.
func (p *Player) goBack(seekers []seeker, to *line, looked time.Time) {
	now := time.Now()
	for _, s := range seekers {
		a := s.account
		if to.down() || a.lines[0] != s.from || !a.route.IsCalm(looked) || now.Before(a.luredUntil) || p.reads(a) && p.trailsInOutcomes(a) {
			continue
		}
		p.connect(a, putFirst(int(to.validator), a.validators()), now)
		move := &record.Failover{At: unit.TimeOf(now), Account: uint32(a.Number), From: s.from.validator, To: to.validator, Cause: record.Returned}
		for _, r := range a.recent {
			if r.firstID > a.answeredUpTo && !r.isSettled && !r.refused {
				to.enqueue(r, false)
				move.Resent++
			}
		}
		p.Record.Add(move)
	}
}

// putFirst has a validator take the first place, and keeps the number of them.
func putFirst(validator int, validators []int) []int {
	if i := slices.Index(validators, validator); i >= 0 {
		validators[i] = validators[0]
	}
	validators[0] = validator
	return validators
}
