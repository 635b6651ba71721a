package play

// A cancel is in doubt until a block gives it an outcome. As in the shipped clients, it goes to one more validator after each
// failover_ms, and follows its account to each new one unless it has been received. That time runs from the answer to its last offer,
// if there is one. In an overload answers are slow too, and to count from the offer would send most cancels twice.

import (
	"math/bits"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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

// doubts are an account's requests whose cancels have had no outcome.
type doubts struct {
	queue []doubt              // soonest first; one that has been put off is there twice
	byID  map[unit.ID]*request // under both IDs of the first cancel, until one has its outcome

	unseen map[unit.ID]struct{} // the orders that may rest, and have had no outcome

	other *line     // where they are offered, for one failover_ms: a draw for each would take all the player's time
	drawn time.Time // when that began
}

type doubt struct {
	*request
	at time.Time // its resendAt, unless that has been put off since
}

func (d *doubts) add(r *request, resendAt time.Time) {
	if d.byID[r.cancel.id] == r {
		return
	}
	if d.byID == nil {
		d.byID = map[unit.ID]*request{}
	}
	d.byID[r.cancel.id], d.byID[r.cancel.target] = r, r
	d.schedule(r, resendAt)
}

func (d *doubts) schedule(r *request, at time.Time) {
	r.resendAt = at
	d.queue = append(d.queue, doubt{r, at})
}

// noteAnswer puts off the next offer of a request in doubt, if a validator has or may well have its cancels.
func (p *Player) noteAnswer(r *request, answer record.Receipt, now time.Time) {
	hasCancels := !isRefusal(answer) || answer.Refusal == refusal.UnknownOutcome || answer.Refusal == refusal.PlacementsShed
	if at := now.Add(p.Workload.Clients.Failover); hasCancels && !r.resendAt.IsZero() && !r.isSettled && at.After(r.resendAt) {
		r.account.doubts.schedule(r, at)
	}
}

func (d *doubts) noteOutcome(o *block.Outcome) {
	delete(d.unseen, o.ID)
	if r := d.byID[o.ID]; r != nil && (o.ID == r.cancel.id || o.Status == block.Cancelled) {
		r.isSettled = true
	}
}

// takeDue returns the requests that are still in doubt and whose time has come, and makes them due again at next.
func (d *doubts) takeDue(dueBy, next time.Time) (due []*request) {
	for len(d.queue) > 0 && !d.queue[0].at.After(dueBy) {
		r, at := d.queue[0].request, d.queue[0].at
		switch d.queue = d.queue[1:]; {
		case !at.Equal(r.resendAt):
		case r.isSettled:
			d.forget(r)
		default:
			due = append(due, r)
		}
	}
	for _, r := range due {
		d.schedule(r, next)
	}
	return due
}

// forget leaves an order's entry alone if a later request has cancelled it again.
func (d *doubts) forget(r *request) {
	delete(d.byID, r.cancel.id)
	if d.byID[r.cancel.target] == r {
		delete(d.byID, r.cancel.target)
	}
}

// noteSent begins the doubt over a request's cancels, if it has any.
func (p *Player) noteSent(r *request, nonce unit.ID, actions []envelope.Action) {
	a := r.account
	if a.bot != nil || p.Workload.Clients.Restless || !p.mayMove(a) || !p.reads(a) {
		return
	}
	if a.doubts.unseen == nil {
		a.doubts.unseen = map[unit.ID]struct{}{}
	}
	for i := range actions {
		switch x := &actions[i]; {
		case x.Kind == envelope.Cancel:
			r.targets = append(r.targets, x.Target)
		case x.Kind == envelope.Place && x.Order.TimeInForce.Rests() && !a.Wallet:
			a.doubts.unseen[nonce+unit.ID(i)] = struct{}{}
		}
	}
	if r.cancel != (cancel{}) {
		a.doubts.add(r, r.sent.Add(p.Workload.Clients.Failover))
	}
}

// rests reports whether a request in doubt skips this turn. One that cancels only orders that no block has taken goes ever more
// seldom, as in the shipped clients, and no more once no block can take those.
func (p *Player) rests(r *request) bool {
	unseen := r.account.doubts.unseen
	mayRest := func(order unit.ID) bool { _, isUnseen := unseen[order]; return !isUnseen }
	if len(r.targets) == 0 || slices.ContainsFunc(r.targets, mayRest) {
		return false
	}
	if readTo := r.account.places[outcomeFeed].readTo; readTo > slices.Max(r.targets).Time()+p.Genesis.Rules.NonceBehind {
		for _, order := range r.targets {
			delete(unseen, order)
		}
		r.isSettled = true
		return true
	}
	if _, cut := p.prover.head(); now()-cut >= p.Genesis.Rules.HaltGap || !r.refused && r.receivedOn == nil {
		return false // Nobody may have it.
	}
	turns := time.Since(slices.Max(r.targets).Time().Clock()) / p.Workload.Clients.Failover
	return bits.OnesCount64(uint64(turns)) > 1
}

// offerDoubtsElsewhere sends the cancels that have waited long enough to a validator other than the account's.
func (p *Player) offerDoubtsElsewhere(a *account, now time.Time) {
	for _, r := range a.doubts.takeDue(now, now.Add(p.Workload.Clients.Failover)) {
		if mayHaveOutcome := r.receivedOn != nil && p.trailsInOutcomes(a); !mayHaveOutcome && !p.rests(r) && !p.signsAgain(r, now) {
			p.otherLine(a, now).enqueue(r, true)
		}
	}
}

// trailsInOutcomes reports whether an account has yet to hear the outcomes of blocks that others have had for a while.
// A shipped client would have moved to a validator that has them.
func (p *Player) trailsInOutcomes(a *account) bool {
	_, cut := p.prover.head()
	return (cut - a.places[outcomeFeed].readTo).Duration() > p.Workload.Clients.Failover
}

// otherLine is where an account sends what it has waited for in vain, while it stays with its own validator.
func (p *Player) otherLine(a *account, now time.Time) *line {
	d := &a.doubts
	if d.other == nil || d.other.down() || d.other == a.lines[0] || now.Sub(d.drawn) >= p.Workload.Clients.Failover {
		d.other, d.drawn = p.lineTo(a, p.drawValidators(a, now)[0]), now
	}
	return d.other
}

// carryDoubts sends those that no validator has received to the ones that the account has just moved to.
func (p *Player) carryDoubts(a *account, now time.Time) (resent int) {
	next := now.Add(p.Workload.Clients.Failover)
	for _, r := range a.doubts.takeDue(next, next) {
		if !r.isOnItsWay() && !p.rests(r) && !p.signsAgain(r, now) {
			p.resend(a, r)
			resent++
		}
	}
	return resent
}
