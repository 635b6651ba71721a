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

// Measures are how long a validator has itself needed for the things that a proposer must do too.
//
// None of them includes a timeout, so a round that liars waste cannot lengthen the next.
type Measures struct {
	// Signing is how long its last prevote and its last precommit took to sign and record. A proposal needs as many syncs.
	Signing time.Duration
	// Crossing is how long after this validator a quorum was seen to leave the round before.
	Crossing time.Duration
	// Match is how long it has spent matching and saving the proposer's first cut, even before the round began.
	Match time.Duration
}

// A Wait is one validator's clock for one round. The engine, the simulator and the rota's model all use it.
//
// The clock stops while the validator is Matching, and the proposer gets as long again: its host may be slower, and it must
// also make and send the block. So a large block gets the time that it needs, and an idle liar gets nothing.
//
// A validator that is Unable cannot tell whether the proposer is late, so its clock stops too. That excuse lasts for at
// most MaxUnable, and is void once over a third of the power is done waiting, since one of those is honest.
type Wait struct {
	// Least is the rota's Timeout. Most is the operator's limit on all but the time for the match.
	Least, Most time.Duration
	MaxUnable   time.Duration
	Measures

	idle, unable time.Duration
}

// Timeout is how long the clock runs for a proposer that has named no cut.
// Its disk and links may be a quarter slower than this validator's.
func (w *Wait) Timeout() time.Duration {
	measured := (w.Signing + w.Crossing) * 5 / 4
	return min(max(w.Least, measured), w.Most)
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

// Left is the time on the clock. At 0, the validator is done waiting. A cut that comes late can put time back on it.
func (w *Wait) Left(overAThirdIsDone bool) time.Duration {
	excused := min(w.unable, w.MaxUnable)
	if overAThirdIsDone {
		excused = 0
	}
	return max(w.Timeout()+w.Match+excused-w.idle-w.unable, 0)
}
