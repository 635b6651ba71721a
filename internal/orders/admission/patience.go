package admission

// This file tells a burst from an overload. A lane whose traders outrun its share is given a larger one within a block
// or two, if the network has room. That happens when it inherits a failed validator's traders, and after a pause.
// To refuse them would only have them send again, so the lane lets them wait. In an overload a queue would make every
// order late, so there it refuses early. The difference is whether the queue lasts.

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// A lane is patient for longestBurst after it last owed nothing, unless the network has been full within calmTime.
	longestBurst = 8 * unit.Second
	calmTime     = 5 * unit.Second

	// burstDebt is how much of its share a patient lane may owe. It can carry that within MaxPlacementWait, even if the share stays as it is.
	burstDebt = 4 * unit.Second
)

type patience struct {
	lastClear unit.Time // when the lane last owed nothing
	lastFull  unit.Time // when the network last had no room
}

func (q *Queue) reviewPatience(now unit.Time) {
	// What waited through a hiccup comes all at once, and faster than the budget.
	if q.terms.windowIsFull() || q.pace.networkIsFull(q.terms) && !q.terms.InHiccup {
		q.patience.lastFull = now
	}
	if q.allowance.debt() <= 0 {
		q.patience.lastClear = now
	}
	if q.isPatient() {
		q.window.forgive() // The lane's part of the window goes by a share that is out of date.
	}
}

func (q *Queue) isPatient() bool {
	return q.lastTick-q.patience.lastFull > calmTime && q.lastTick-q.patience.lastClear < longestBurst
}

// hasRoomForBurst reports whether an envelope may wait, though the lane could not pay for it soon.
func (q *Queue) hasRoomForBurst() bool {
	return q.isPatient() && q.allowance.debt()+q.urgent.cost < costOfWork(q.terms.Rate.During(burstDebt))
}
