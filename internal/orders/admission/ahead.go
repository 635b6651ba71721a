package admission

// A block does nothing for a cancel whose ID or target is too far ahead of its time. A gate whose clock is fast lets
// such cancels pass. This file sees that they do not count as committed, and has the lane carry them again once they can act.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// prematureCancels are those that this lane has carried too soon.
type prematureCancels struct {
	shelf
	cancels []prematureCancel
}

type prematureCancel struct {
	waiting
	heededFrom unit.Time
}

// HeededFrom is the earliest time of a block that finds no action of e too far ahead.
func HeededFrom(e *envelope.Envelope, rules *genesis.Rules) (from unit.Time) {
	for i := range e.Actions {
		target := max(e.Actions[i].Target, e.Actions[i].Order.Replaces)
		from = max(from, e.ID(i).Time()-rules.NonceAhead, target.Time()-rules.TargetAhead())
	}
	return from
}

// CommittedTooSoon follows Committed, for an envelope whose block was earlier than its HeededFrom.
func (q *Queue) CommittedTooSoon(e *envelope.Envelope, heededFrom unit.Time) {
	if !e.EndsOrders() {
		return
	}
	const steps = committed | carried
	wasCarried := q.copies.marksOf(e).any(carried)
	q.copies.unmark(e, steps|steps.ofWhole()|queued|assured)
	if w := (waiting{Envelope: e}); wasCarried && q.premature.hasRoom(w) {
		q.premature.add(w)
		q.premature.cancels = append(q.premature.cancels, prematureCancel{w, heededFrom})
	}
}

// reviewPremature carries again those that the next block will heed.
func (q *Queue) reviewPremature(now unit.Time) {
	q.premature.cancels = slices.DeleteFunc(q.premature.cancels, func(c prematureCancel) bool {
		isDue := c.heededFrom <= q.terms.CutTime
		if isDue {
			q.premature.remove(c.waiting)
			q.CarryAgain(q.CancelsOf([]*envelope.Envelope{c.Envelope}), now)
		}
		return isDue
	})
}
