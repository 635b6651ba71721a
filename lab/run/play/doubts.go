package play

// A cancel that was answered unknown_outcome, or not at all before its account moved, may go down with its validator. So, as in the shipped clients, it follows
// its account to each new validator, and goes to one more after each failover_ms, until it is received or has an outcome.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// doubtLife is how long a cancel that had no receipt is kept. The shipped clients would then sign it again.
const doubtLife = 15 * time.Second

// A cancel has its outcome under its own ID if it fails, and otherwise under its target's.
type cancel struct{ id, target unit.ID }

// firstCancel stands for all the cancels of a draft, since a block takes them together.
func (d *draft) firstCancel() cancel {
	i := slices.IndexFunc(d.actions, func(a envelope.Action) bool { return a.Kind == envelope.Cancel })
	if i < 0 {
		return cancel{}
	}
	return cancel{d.nonce + unit.ID(i), d.actions[i].Target}
}

// doubts are an account's requests whose cancels no validator has vouched for.
type doubts struct {
	queue []doubt              // soonest first
	byID  map[unit.ID]*request // under both IDs of the first cancel, until one has its outcome

	other *line     // where they are offered, for one failover_ms: a draw for each would take all the player's time
	drawn time.Time // when that began
}

type doubt struct {
	*request
	resendAt time.Time
}

func (d *doubts) add(r *request, resendAt time.Time) {
	if d.byID[r.cancel.id] == r {
		return
	}
	if d.byID == nil {
		d.byID = map[unit.ID]*request{}
	}
	d.byID[r.cancel.id], d.byID[r.cancel.target] = r, r
	d.queue = append(d.queue, doubt{r, resendAt})
}

func (d *doubts) noteOutcome(o *block.Outcome) {
	if r := d.byID[o.ID]; r != nil && (o.ID == r.cancel.id || o.Status == block.Cancelled) {
		r.hasOutcome = true
	}
}

// takeDue returns the requests that are still in doubt and whose time has come, and makes them due again at next.
func (d *doubts) takeDue(dueBy, now, next time.Time) (due []*request) {
	for len(d.queue) > 0 && !d.queue[0].resendAt.After(dueBy) {
		r := d.queue[0].request
		d.queue = d.queue[1:]
		if r.hasOutcome || r.receivedOn != nil || now.Sub(r.sent) > doubtLife {
			delete(d.byID, r.cancel.id)
			delete(d.byID, r.cancel.target)
			continue
		}
		due = append(due, r)
	}
	for _, r := range due {
		d.queue = append(d.queue, doubt{r, next})
	}
	return due
}

func (p *Player) noteDoubt(r *request, now time.Time) {
	if r.account.bot == nil && !p.Workload.Clients.Restless {
		r.account.doubts.add(r, now.Add(p.Workload.Clients.Failover))
	}
}

// offerDoubtsElsewhere sends the cancels that have waited long enough to a validator other than the account's.
func (p *Player) offerDoubtsElsewhere(a *account, now time.Time) {
	for _, r := range a.doubts.takeDue(now, now, now.Add(p.Workload.Clients.Failover)) {
		p.otherLine(a, now).enqueue(r, true)
	}
}

// otherLine is where an account sends what it has waited for in vain, while it stays with its own validator.
func (p *Player) otherLine(a *account, now time.Time) *line {
	d := &a.doubts
	if d.other == nil || d.other.down() || d.other == a.lines[0] || now.Sub(d.drawn) >= p.Workload.Clients.Failover {
		d.other, d.drawn = p.lineTo(a, p.drawValidators(a, now)[0]), now
	}
	return d.other
}

// carryDoubts sends them all to the validators that the account has just moved to.
func (p *Player) carryDoubts(a *account, now time.Time) (resent int) {
	next := now.Add(p.Workload.Clients.Failover)
	due := a.doubts.takeDue(next, now, next)
	for _, r := range due {
		p.resend(a, r)
	}
	return len(due)
}

// doubtUnanswered follows a move. A validator that has stalled or crashed may have lost more than the move sends again.
func (p *Player) doubtUnanswered(a *account, now time.Time) {
	for _, r := range a.recent {
		if r.cancel != (cancel{}) && r.receivedOn == nil && !r.refused {
			p.noteDoubt(r, now)
		}
	}
}
