package admission

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// An early cancel is kept until the book has followed a cut that is earlyTime later.
	// That is longer than its order can wait in another validator's queue, on standby included.
	earlyTime = maxOverloadAge + hearWait + maxVerifyWait + maxPlacementWait + unit.Second

	// lookInterval is how often the order of an early cancel is looked for.
	lookInterval = 300 * unit.Millisecond

	// maxEarlyBytes bounds the early cancels that are kept. Beyond it they are refused.
	maxEarlyBytes = 16 << 20
)

// earlyCancels keeps the cancels for which the lane has no room, and whose orders are nowhere to be seen.
//
// Most of them name orders that were shed, and come to nothing. But an order may still be waiting
// at another validator, or be in a batch that this one has not read yet.
type earlyCancels struct {
	fifo[earlyCancel] // in the order of their next looks
	bytes             int
}

type earlyCancel struct {
	waiting
	lookAt unit.Time
}

func (c *earlyCancels) hasRoom() bool { return c.bytes < maxEarlyBytes }

func (c *earlyCancels) keep(w waiting, now unit.Time) {
	c.push(earlyCancel{waiting: w, lookAt: now + lookInterval})
	c.bytes += len(w.Raw)
}

// nextDue removes a cancel whose order should be looked for now. It returns false if there is none.
func (c *earlyCancels) nextDue(now unit.Time) (waiting, bool) {
	if c.empty() || c.front().lookAt > now {
		return waiting{}, false
	}
	w := c.pop().waiting
	c.bytes -= len(w.Raw)
	return w, true
}

// keepIfEarly keeps the cancels of an envelope that the lane will not carry, if it has any and there is room.
func (q *Queue) keepIfEarly(e *envelope.Envelope, now unit.Time) {
	if e.HasCancel() && q.early.hasRoom() {
		q.early.keep(waiting{e.WithoutPlacements(), now}, now)
	}
}

// reviewEarly makes urgent the early cancels whose orders have appeared, and forgets those that have waited long enough.
func (q *Queue) reviewEarly(now unit.Time) {
	for {
		w, due := q.early.nextDue(now)
		if !due {
			return
		}
		switch {
		case q.isUrgent(w.Envelope):
			q.enter(w.Envelope, urgent, now)
		case w.since+earlyTime > q.orders.knownUntil(q.terms.CutTime):
			q.early.keep(w, now)
		}
	}
}
