package play

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Some lies can be told only to a liar's own clients, and a liar may have none: accounts leave a
// validator that crashes or lies, and may not come back in time. So if no request has gone to the liars
// lureAfter into such a lie, the lab moves one account to them.
const lureAfter = time.Second

// A lure is a lie fault whose liars have not yet had a request.
type lure struct {
	from, until time.Time
	liars       []int
}

// ExpectLiars tells the player the run's time 0 and its fault order, before Run.
func (p *Player) ExpectLiars(zero time.Time, order []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range p.Workload.Faults {
		if f.From < f.To && slices.ContainsFunc(f.Behaviours, workload.Behaviour.NeedsClients) {
			p.lures = append(p.lures, lure{from: zero.Add(f.At), until: zero.Add(f.End()), liars: f.Slice(order)})
			p.liars = append(p.liars, f.Slice(order)...)
		}
	}
}

// lure is called before each of a's requests is sent, and moves a to a liar that still lacks a client.
func (p *Player) lure(a *account, now time.Time) {
	for i, l := range p.lures {
		if now.Before(l.from) || now.After(l.until) || !p.mayMove(a) {
			continue
		}
		current := a.lines[0].validator
		if !slices.Contains(l.liars, int(current)) {
			if now.Sub(l.from) < lureAfter {
				continue
			}
			liar := l.liars[p.random.IntN(len(l.liars))]
			move := &record.Failover{
				At: unit.TimeOf(now), Account: uint32(a.Number), From: current, To: unit.Validator(liar),
				Cause: record.Lured,
			}
			move.Resent = uint32(p.reconnect(a, []int{liar}, now, now))
			p.Record.Add(move)
			a.luredUntil = l.until
		}
		p.lures = slices.Delete(p.lures, i, i+1)
		return
	}
}
