package rota

import "time"

// An Activity is what a validator is doing while it waits for a round's block.
type Activity int

const (
	// Idle means that it could witness a cut at once.
	Idle Activity = iota
	// Matching means that it is matching the cut of the round's proposer.
	Matching
	// Unable means that it could witness no cut just now: none is due yet, or it has fallen behind or restarted.
	Unable
)

// A Wait is one validator's clock for one round. The engine and the simulator both use it.
//
// The clock stops while the validator is Matching. No round is given up until a quorum is done waiting, so a slow block
// gets as long as its witnesses need, and an idle liar gets nothing.
//
// A validator that is Unable cannot tell whether the proposer is late, so its clock stops too. That excuse lasts for at
// most MaxUnable, and is void once over a third of the power is done waiting, since one of those is honest.
type Wait struct {
	Timeout   time.Duration
	MaxUnable time.Duration

	idle, unable time.Duration
}

// Pass notes that the validator has spent so much more time in an activity.
func (w *Wait) Pass(elapsed time.Duration, doing Activity) {
	switch doing {
	case Idle:
		w.idle += elapsed
	case Unable:
		w.unable += elapsed
	}
}

// Left is the time on the clock. At 0, the validator is done waiting.
func (w *Wait) Left(overAThirdIsDone bool) time.Duration {
	excused := min(w.unable, w.MaxUnable)
	if overAThirdIsDone {
		excused = 0
	}
	return max(w.Timeout+excused-w.idle-w.unable, 0)
}
