package volume

// This file tells a store that is busy from one that says so of one file for good, as a server does of a bad disk.

import "time"

// A store is no longer believed to be busy once leastMisses surveys in a row, over busyFor, have missed some of a volume
// while they got something else.
const (
	leastMisses = 3
	busyFor     = 30 * time.Second
)

// A doubt is what a busy store has left open about a volume. It is zero if that is nothing.
type doubt struct {
	part      ref // a value for which the next survey must ask
	misses    int
	firstMiss time.Time
	isOverdue bool // Every failure counts, until the store has given all that it was known to lack.
}

// excuses reports whether a failure says nothing of the volume.
func (d doubt) excuses(err error) bool { return isBusy(err) && !d.isOverdue }

// HasDoubts reports whether the store was too busy for a read, so that a survey is due.
func (s *Set) HasDoubts() bool {
	return len(s.sorted(func(v *volume) bool { return v.doubt != doubt{} && !v.isReplaced })) > 0
}

// noteDoubt follows a read for which the store was too busy.
func (s *Set) noteDoubt(r ref) {
	s.change(r.volume, func(v *volume) {
		if v.doubt.part == (ref{}) {
			v.doubt.part = r
		}
	})
}

// weighDoubt takes the result of the survey of a volume, which was as given when that began.
func (s *Set) weighDoubt(before volume, err error) {
	s.change(before.id, func(v *volume) {
		switch d := &v.doubt; {
		case d.isOverdue && (err != nil || v.loss != loss{}):
		case isBusy(err):
			if d.misses++; d.misses == 1 {
				d.firstMiss = time.Now()
			}
			d.isOverdue = d.misses >= leastMisses && time.Since(d.firstMiss) >= busyFor
		case err != nil || d.part != before.doubt.part: // The store is down, or the value has not been asked for.
			*d = doubt{part: d.part}
		default:
			*d = doubt{}
		}
	})
}
