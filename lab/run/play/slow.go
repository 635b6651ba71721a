package play

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// leaveSlow follows receipts in which a validator says that it is slow. It moves the accounts that got them, by the rule of
// the shipped clients. So each learns only from a receipt of its own, and sends again only what has not been received.
func (p *Player) leaveSlow(l *line, batch []*request, receipts []record.Receipt) {
	if slices.Contains(p.liars, int(l.validator)) {
		return // The lab's liars have an honest node's API, but a real one would not send its victims away.
	}
	now := time.Now()
	for _, r := range batch {
		a := r.account
		if !p.heedsSlow(a, l, now) {
			continue
		}
		if a.leftAsSlow == nil {
			a.leftAsSlow = map[unit.Validator]time.Time{}
		}
		a.leftAsSlow[l.validator] = now
		p.connect(a, p.leave(a, homing.Failed, now), now)
		resends := a.notReceived(batch, receipts)
		for _, resend := range resends {
			p.resend(a, resend)
		}
		for i := range a.takers {
			if taker := &a.takers[i]; slices.Contains(resends, taker.request) {
				taker.since = now
			}
		}
		p.Record.Add(&record.Failover{
			At: unit.TimeOf(now), Account: uint32(a.Number), From: l.validator, To: a.lines[0].validator,
			Cause: record.Slow, Resent: uint32(len(resends) + p.carryDoubts(a, now)),
		})
		p.progress.Failovers++
	}
}

// heedsSlow reports whether an account would leave that line for being slow.
func (p *Player) heedsSlow(a *account, l *line, now time.Time) bool {
	isOnLine := a.bot == nil && len(a.lines) > 0 && a.lines[0] == l
	hasChoice := p.mayMove(a) && p.ctx.Err() == nil && len(p.Workload.Network.Servers()) > 1
	return isOnLine && hasChoice && now.Sub(a.leftAsSlow[l.validator]) >= client.SlowPause
}

// notReceived lists a's requests in an answered batch that another validator might take, and those that it has sent since.
func (a *account) notReceived(batch []*request, receipts []record.Receipt) (requests []*request) {
	var newest *request
	for i, r := range batch {
		if r.account != a {
			continue
		}
		newest = r
		if receipts[i].Refusal.Retryable() {
			requests = append(requests, r)
		}
	}
	return append(requests, a.recent[slices.Index(a.recent, newest)+1:]...)
}
