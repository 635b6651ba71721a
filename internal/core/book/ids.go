package book

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An idList is an account's open orders and recently used IDs, sorted by ID. It
// finds an order, refuses a replay, measures the message rate and lists the open
// orders.
//
// IDs are clock readings, so a new one nearly always goes at the end or near it. The list is cut into runs so that
// a backdated ID moves few others, and so that a change copies little of a list that a checkpoint is reading.
type idList struct {
	runs      []idRun
	last      unit.ID // no entry is above it
	finger    spot    // where the next search should begin: any spot is safe
	len       int
	compactAt int
	isLent    bool // a checkpoint may be reading runs
}

type entry struct {
	id     unit.ID
	order  ref // zero unless open
	market unit.Market
}

// An idRun holds the IDs above the run before it, up to its bound. That of the last run is noBound.
// Only a run with room to spare is changed in place: one that is full may be a checkpoint's too.
type idRun struct {
	bound   unit.ID
	entries []entry
}

const noBound = math.MaxUint64

// A spot is a run of a list, and an index in that run.
type spot struct{ run, at int32 }

const (
	// A block uses its cancels' IDs first, and then its orders' IDs in between. So a run is begun anew well before it is too long.
	appendedRun = 31
	longestRun  = 71

	// A search first tries so many entries on each side of the spot at which it begins.
	nearby = 7
)

// runOf is the run to which id belongs.
func (l *idList) runOf(id unit.ID) int {
	low := 0
	for n := len(l.runs); n > 1; n -= n / 2 {
		low += n / 2 & allIfBelow(l.runs[low+n/2-1].bound, id)
	}
	return low
}

// guess returns a spot near an ID that is at most l.last. It reads no entry. IDs are spread about evenly in time, so it interpolates.
func (l *idList) guess(id unit.ID) spot {
	i := l.runOf(id)
	run := &l.runs[i]
	if i == 0 {
		return spot{0, int32(len(run.entries) / 2)}
	}
	below := l.runs[i-1].bound
	high, low := bits.Mul64(uint64(id-below-1), uint64(len(run.entries)))
	at, _ := bits.Div64(high, low, uint64(min(run.bound, l.last)-below))
	return spot{int32(i), int32(at)}
}

// locate finds where an ID that is at most l.last is or belongs. It is quick if that is near the given spot.
func (l *idList) locate(id unit.ID, near spot) (_ spot, found bool) {
	i := int(near.run)
	if i >= len(l.runs) || id > l.runs[i].bound || i > 0 && id <= l.runs[i-1].bound {
		near = l.guess(id)
	}
	run := l.runs[near.run].entries
	at := min(int(near.at), len(run))
	if !belongsIn(run, id, at, at) {
		first, end := max(at-nearby, 0), min(at+nearby, len(run))
		if !belongsIn(run, id, first, end) {
			first, end = 0, len(run)
		}
		at = first + countBelow(run[first:end], id)
	}
	return spot{near.run, int32(at)}, at < len(run) && run[at].id == id
}

// belongsIn reports whether the index at which an ID is or belongs is from first to last.
func belongsIn(run []entry, id unit.ID, first, last int) bool {
	return (first == 0 || run[first-1].id < id) && (last == len(run) || run[last].id >= id)
}

// countBelow is how many of some entries are below id.
func countBelow(entries []entry, id unit.ID) (low int) {
	for n := len(entries) + 1; n > 1; n -= n / 2 {
		low += n / 2 & allIfBelow(entries[low+n/2-1].id, id)
	}
	return low
}

// allIfBelow has all bits set if x is below y, and otherwise none. With it a bisection has no branch, which could not be predicted.
func allIfBelow(x, y unit.ID) int {
	_, borrow := bits.Sub64(uint64(x), uint64(y), 0)
	return -int(borrow)
}

// mayHave is false for an ID that is above all entries.
func (l *idList) mayHave(id unit.ID) bool { return id <= l.last && l.len > 0 }

// get writes nothing, so that several goroutines may call it.
func (l *idList) get(id unit.ID) (entry, bool) {
	if l.mayHave(id) {
		if s, found := l.locate(id, l.finger); found {
			return l.runs[s.run].entries[s.at], true
		}
	}
	return entry{}, false
}

// seek reports whether the list has an ID, and prepares for setting it.
func (l *idList) seek(id unit.ID) (found bool) {
	if l.mayHave(id) {
		l.finger, found = l.locate(id, l.finger)
	}
	return found
}

// set writes an entry, making room if its ID is new.
func (l *idList) set(e entry) {
	l.own()
	if e.id > l.last || len(l.runs) == 0 {
		l.push(e)
		return
	}
	s, found := l.locate(e.id, l.finger)
	l.finger = s
	switch run := &l.runs[s.run]; {
	case found:
		run.own(0)
		run.entries[s.at] = e
	case len(run.entries) >= longestRun:
		l.split(int(s.run))
		l.set(e)
	default:
		run.own(1)
		run.entries = run.entries[:len(run.entries)+1]
		copy(run.entries[s.at+1:], run.entries[s.at:])
		run.entries[s.at] = e
		l.len++
	}
}

// own makes a run safe to write, with room for so many more entries. A run that has to grow doubles.
func (r *idRun) own(added int) {
	if n := len(r.entries); n+added >= cap(r.entries) {
		r.entries = append(make([]entry, 0, min(n+1+added*(n+2), longestRun+1)), r.entries...)
	}
}

// split cuts a run in two.
func (l *idList) split(i int) {
	entries := l.runs[i].entries
	half := len(entries) / 2
	l.runs[i].entries = entries[half:]
	l.runs = slices.Insert(l.runs, i, idRun{entries[half-1].id, entries[:half:half]})
}

// push adds an entry above all others.
func (l *idList) push(e entry) {
	switch n := len(l.runs); {
	case n == 0:
		l.runs = []idRun{{bound: noBound}}
	case len(l.runs[n-1].entries) >= appendedRun:
		l.runs[n-1].bound = l.last
		l.runs = append(l.runs, idRun{noBound, make([]entry, 0, appendedRun+1)})
	}
	run := &l.runs[len(l.runs)-1]
	run.own(1)
	run.entries = append(run.entries, e)
	l.last = e.id
	l.len++
}

// delete removes an entry that is there.
func (l *idList) delete(id unit.ID) {
	l.own()
	l.seek(id)
	run := &l.runs[l.finger.run]
	run.own(0)
	run.entries = slices.Delete(run.entries, int(l.finger.at), int(l.finger.at)+1)
	l.len--
}

// from yields the entries from a spot on. The list must not change meanwhile.
func (l *idList) from(s spot) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for i, at := int(s.run), s.at; i < len(l.runs); i, at = i+1, 0 {
			for _, e := range l.runs[i].entries[at:] {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// start is the spot of the first entry at or above id.
func (l *idList) start(id unit.ID) spot {
	if !l.mayHave(id) {
		return spot{run: int32(len(l.runs))}
	}
	s, _ := l.locate(id, l.guess(id))
	return s
}

// countFrom counts the entries at or above id.
func (l *idList) countFrom(id unit.ID) int {
	s := l.start(id)
	n := -int(s.at)
	for i := int(s.run); i < len(l.runs); i++ {
		n += len(l.runs[i].entries)
	}
	return n
}

// compact forgets closed IDs below horizon. It is due again when the list has
// grown by a quarter, so its cost for each ID used is constant.
func (l *idList) compact(horizon unit.ID) {
	if len(l.runs) == 0 {
		return
	}
	l.own()
	old := l.runOf(horizon) + 1 // runs that may have such IDs
	packed := l.runs[:0]
	var room [longestRun]entry
	kept := room[:0]
	pack := func(bound unit.ID) {
		packed = append(packed, idRun{bound, append(make([]entry, 0, len(kept)+1), kept...)})
		kept = kept[:0]
	}
	for i, run := range l.runs[:old] {
		l.prefetchRun(min(i+runsAhead, old-1))
		for _, e := range run.entries {
			if e.order == 0 && e.id < horizon {
				l.len--
				continue
			}
			if len(kept) == longestRun { // which takes more than one run, so no run is overwritten before it is read
				pack(kept[len(kept)-1].id)
			}
			kept = append(kept, e)
		}
		if i == old-1 {
			pack(run.bound)
		}
	}
	packed = append(packed, l.runs[old:]...)
	clear(l.runs[len(packed):])
	l.runs, l.compactAt = packed, l.len+l.len/4+8
}

// own makes the list of runs safe to write.
func (l *idList) own() {
	if l.isLent {
		l.runs, l.isLent = slices.Clone(l.runs), false
		for i := range l.runs {
			l.runs[i].entries = slices.Clip(l.runs[i].entries)
		}
	}
}
