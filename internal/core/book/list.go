package book

import (
	"iter"
	"math/bits"
	"slices"
)

// A list maps keys to values, in order of key. A value of zero means nothing, so a removal moves no entry.
//
// Its keys come from clock readings, and a new one nearly always goes at the end. The list is cut into short runs so that
// a search waits for few cache lines, a backdated key moves few others, and a change copies little of what a checkpoint is reading.
type list struct {
	tail   []entry // the last run, which is empty only if the list is
	runs   []run   // the others
	finger spot    // where the next search begins: any spot is safe
	len    int32   // of entries, with those whose value is zero
	isLent bool    // a checkpoint may be reading tail and runs
}

type entry struct{ key, value uint64 }

// runLength is the most entries that a run has. They fill four cache lines.
const runLength = 16

// A run has the keys from its first to the next run's. The first run also has any below.
type run struct {
	first   uint64
	entries *[runLength]entry
	len     int16
	ones    int16 // how many bits are set in its values; only usedIDs keeps that up to date
	isLent  bool  // a checkpoint may be reading entries
}

// newRun makes one of entries that have room for runLength.
func newRun(entries []entry) run {
	return run{first: entries[0].key, entries: (*[runLength]entry)(entries[:runLength]), len: int16(len(entries)), ones: int16(countOnes(entries))}
}

func countOnes(entries []entry) (ones int) {
	for _, e := range entries {
		ones += bits.OnesCount64(e.value)
	}
	return ones
}

// A spot is a run of a list, and an index in that run. The tail has the number after the other runs'.
type spot struct{ run, at int32 }

func (l *list) entriesOf(i int) []entry {
	if i < len(l.runs) {
		return l.runs[i].entries[:l.runs[i].len]
	}
	return l.tail
}

// firstOf is the lowest key of a run.
func (l *list) firstOf(i int) uint64 {
	if i < len(l.runs) {
		return l.runs[i].first
	}
	return l.tail[0].key
}

// endsBelow reports whether a key is above all of the list's.
func (l *list) endsBelow(key uint64) bool { return len(l.tail) == 0 || l.tail[len(l.tail)-1].key < key }

// runOf is the run to which a key belongs, in a list that is not empty. It reads no run's entries but the tail's.
func (l *list) runOf(key uint64) int {
	s := l.searchFor(key)
	for s.n > 1 {
		s = s.halved(l.runs, key)
	}
	return s.low
}

// A runSearch has found that a key belongs to one of n runs.
type runSearch struct{ low, n int }

// recentRuns is how many at the end of a list are taken to be in the cache. Most keys are recent.
const recentRuns = 8

func (l *list) searchFor(key uint64) runSearch {
	runs := l.runs
	if len(runs) == 0 || key >= l.tail[0].key {
		return runSearch{len(runs), 1}
	}
	n := len(runs)
	for recent := recentRuns; recent < len(runs); recent *= 8 {
		if key >= runs[len(runs)-recent].first {
			return runSearch{len(runs) - recent, recent}
		}
		n = len(runs) - recent
	}
	return runSearch{0, n}
}

func (s runSearch) halved(runs []run, key uint64) runSearch {
	half := s.n >> 1
	return runSearch{s.low + half&^allIfBelow(key, runs[s.low+half].first), s.n - half}
}

// countBelow is how many of some entries are below a key.
func countBelow(entries []entry, key uint64) (low int) {
	for n := len(entries) + 1; n > 1; n -= n >> 1 {
		low += n >> 1 & allIfBelow(entries[low+n>>1-1].key, key)
	}
	return low
}

// allIfBelow has all bits set if x is below y, and otherwise none. With it a bisection has no branch, which could not be predicted.
func allIfBelow(x, y uint64) int {
	_, borrow := bits.Sub64(x, y, 0)
	return -int(borrow)
}

// locate finds where a key is or belongs, in a list that is not empty. It returns the key's entry too, or nil.
// It is quickest if that is at the given spot or the next, and quick if it is in the same run.
func (l *list) locate(key uint64, near spot) (spot, *entry) {
	i, at := int(near.run), int(near.at)
	if i >= len(l.runs) {
		i = len(l.runs)
		if key < l.tail[0].key {
			i = l.runOf(key)
		}
	} else if key < l.runs[i].first || key >= l.firstOf(i+1) {
		i = l.runOf(key)
	}
	entries := l.entriesOf(i)
	if at < len(entries) && entries[at].key < key {
		at++
	}
	if at >= len(entries) || entries[at].key != key {
		if at = countBelow(entries, key); at == len(entries) || entries[at].key != key {
			return spot{int32(i), int32(at)}, nil
		}
	}
	return spot{int32(i), int32(at)}, &entries[at]
}

// atFinger returns a key's entry if the finger is on it and it is safe to write, and otherwise nil. A search is nearly always followed by a change.
func (l *list) atFinger(key uint64) *entry {
	entries := l.tail
	if i := int(l.finger.run); i < len(l.runs) {
		if r := &l.runs[i]; !r.isLent {
			entries = r.entries[:r.len]
		} else {
			return nil
		}
	}
	if at := int(l.finger.at); at < len(entries) && entries[at].key == key && !l.isLent {
		return &entries[at]
	}
	return nil
}

// get returns a key's value. It writes nothing, so that several goroutines may call it.
func (l *list) get(key uint64) uint64 {
	if e := l.atFinger(key); e != nil {
		return e.value
	}
	if !l.endsBelow(key) {
		if _, e := l.locate(key, l.finger); e != nil {
			return e.value
		}
	}
	return 0
}

// edit returns a key's value for changing, and leaves the finger on it. The pointer lasts until the list is next used.
func (l *list) edit(key uint64) *uint64 {
	if e := l.atFinger(key); e != nil {
		return &e.value
	}
	if l.isLent {
		l.own()
	}
	if l.endsBelow(key) {
		return l.push(entry{key: key})
	}
	var e *entry
	l.finger, e = l.locate(key, l.finger)
	if i := int(l.finger.run); i < len(l.runs) && l.runs[i].isLent {
		l.runs[i].entries, l.runs[i].isLent = new(*l.runs[i].entries), false
		return l.edit(key)
	}
	if e == nil {
		return l.insert(key)
	}
	return &e.value
}

// push adds an entry above all others, and returns its value as edit does.
func (l *list) push(e entry) *uint64 {
	if len(l.tail) == runLength {
		l.runs, l.tail = append(l.runs, newRun(l.tail)), make([]entry, 0, runLength)
	}
	l.finger = spot{int32(len(l.runs)), int32(len(l.tail))}
	l.makeRoomInTail()
	l.tail = append(l.tail, e)
	l.len++
	return &l.tail[len(l.tail)-1].value
}

// makeRoomInTail lets a tail of under runLength entries take one more. Most lists are far shorter than a run.
func (l *list) makeRoomInTail() {
	if n := len(l.tail); n == cap(l.tail) {
		l.tail = append(make([]entry, 0, min(max(2*n, 1), runLength)), l.tail...)
	}
}

// insert is edit for a new key that belongs at the finger.
func (l *list) insert(key uint64) *uint64 {
	i, at := int(l.finger.run), l.finger.at
	switch {
	case len(l.entriesOf(i)) == runLength:
		l.split(i)
		return l.edit(key)
	case i < len(l.runs):
		l.runs[i].len++
		l.runs[i].first = min(l.runs[i].first, key)
	default:
		l.makeRoomInTail()
		l.tail = l.tail[:len(l.tail)+1]
	}
	entries := l.entriesOf(i)
	copy(entries[at+1:], entries[at:])
	entries[at] = entry{key: key}
	l.len++
	return &entries[at].value
}

// split cuts a full run in two.
func (l *list) split(i int) {
	entries := l.entriesOf(i)
	upper := append(make([]entry, 0, runLength), entries[runLength/2:]...)
	if i < len(l.runs) {
		l.runs[i] = newRun(upper)
	} else {
		l.tail = upper
	}
	l.runs = slices.Insert(l.runs, i, newRun(entries[:runLength/2]))
}

// own makes the tail and the list of runs safe to write.
func (l *list) own() {
	l.tail = append(make([]entry, 0, cap(l.tail)), l.tail...)
	l.runs, l.isLent = slices.Clone(l.runs), false
	for i := range l.runs {
		l.runs[i].isLent = true
	}
}

// from yields the entries at or above a key, but for those whose value is zero. Meanwhile the caller may set values to zero, and nothing else.
func (l *list) from(key uint64) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		if l.endsBelow(key) {
			return
		}
		s, _ := l.locate(key, spot{})
		for i, at := int(s.run), int(s.at); i <= len(l.runs); i, at = i+1, 0 {
			l.prefetchRun(i + runsAhead)
			for _, e := range l.entriesOf(i)[at:] {
				if e.value != 0 && !yield(e) {
					return
				}
			}
		}
	}
}

// pack leaves out the entries whose value is zero.
func (l *list) pack() {
	var packed list
	for e := range l.from(0) {
		packed.push(e)
	}
	*l = packed
}

// dropBelow removes the runs whose keys are all below a limit, and returns how many bits were set in their values.
func (l *list) dropBelow(limit uint64) (ones int) {
	dropped := 0
	for ; dropped < len(l.runs) && l.firstOf(dropped+1) <= limit; dropped++ {
		ones += int(l.runs[dropped].ones)
		l.len -= int32(l.runs[dropped].len)
	}
	if !l.isLent {
		clear(l.runs[:dropped])
	}
	if l.runs = l.runs[dropped:]; l.endsBelow(limit) {
		ones += countOnes(l.tail)
		*l = list{}
	}
	return ones
}
