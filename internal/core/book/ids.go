package book

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An idList is an account's open orders and recently used IDs, sorted by ID. It
// finds an order, refuses a replay, measures the message rate and lists the open
// orders.
//
// IDs are clock readings, so a new one nearly always goes at the end, and those
// that are cancelled most are near the end too, however many deep orders come
// before them. The list is cut into runs so that a backdated ID moves few others.
type idList struct {
	last      unit.ID // no entry is above it
	tail      []entry // the last run
	len       int
	compactAt int
	lent      *atomic.Bool // if set, a checkpoint reads the runs until this turns true
	older     []idRun      // the others
}

type entry struct {
	id     unit.ID
	order  ref // zero unless open
	market unit.Market
}

// An idRun holds the IDs above the run before it, up to its bound.
type idRun struct {
	bound   unit.ID
	entries []entry
}

const (
	runLength    = 128
	searchStride = 4 // entries to a cache line
)

// run returns the run to which id belongs, and its place among the runs.
func (l *idList) run(id unit.ID) (*[]entry, int) {
	i := len(l.older)
	if i == 0 || id > l.older[i-1].bound {
		return &l.tail, i
	}
	low := i - 1 // look back from the end in growing strides, then bisect
	for stride := 1; low > 0 && id <= l.older[low].bound; stride *= 4 {
		i, low = low+1, max(low-stride, 0)
	}
	i, _ = slices.BinarySearchFunc(l.older[low:i], id, func(r idRun, id unit.ID) int { return cmp.Compare(r.bound, id) })
	i += low
	return &l.older[i].entries, i
}

// search finds where id is or belongs. Since IDs are spread about evenly in
// time, it guesses by interpolation and then looks around the guess, which
// touches fewer cache lines than bisecting would.
func search(run []entry, id unit.ID) (int, bool) {
	switch n := len(run); {
	case n == 0 || id > run[n-1].id:
		return n, false
	case id == run[n-1].id:
		return n - 1, true
	}
	// The orders of one envelope have neighbouring IDs, so the guess can be far out. Strides of a cache line come first.
	i := guess(run, id)
	for i+searchStride < len(run) && run[i+searchStride].id <= id {
		i += searchStride
	}
	for i >= searchStride && run[i-searchStride].id >= id {
		i -= searchStride
	}
	for run[i].id < id {
		i++
	}
	for i > 0 && run[i-1].id >= id {
		i--
	}
	return i, run[i].id == id
}

// guess is a place in a run that is not empty.
func guess(run []entry, id unit.ID) int {
	first, last := run[0].id, run[len(run)-1].id
	return int(uint64(len(run)-1) * uint64(min(max(id, first), last)-first) / uint64(max(last-first, 1)))
}

func (l *idList) get(id unit.ID) (entry, bool) {
	if id <= l.last {
		run, _ := l.run(id)
		if i, ok := search(*run, id); ok {
			return (*run)[i], true
		}
	}
	return entry{}, false
}

// set writes an entry, making room if its ID is new.
func (l *idList) set(e entry) {
	l.own()
	if e.id > l.last {
		l.push(e)
		return
	}
	run, place := l.run(e.id)
	i, ok := search(*run, e.id)
	if ok {
		(*run)[i] = e
		return
	}
	if len(*run) >= runLength {
		// The later half keeps the room, since that is where the next IDs will go.
		front := slices.Clone((*run)[:runLength/2])
		*run = dropFront(*run, runLength/2)
		l.older = slices.Insert(l.older, place, idRun{front[len(front)-1].id, front})
		l.set(e)
		return
	}
	*run = slices.Insert(withRoom(*run), i, e)
	l.len++
}

// withRoom makes room for one more entry in a run that is not at its full length.
func withRoom(run []entry) []entry {
	if n := len(run); n == cap(run) {
		return append(make([]entry, 0, min(n+n/2+8, runLength)), run...)
	}
	return run
}

// push adds an entry above all others.
func (l *idList) push(e entry) {
	if len(l.tail) >= runLength {
		l.older = append(l.older, idRun{l.last, l.tail})
		l.tail = make([]entry, 0, runLength)
	}
	l.tail, l.last = append(withRoom(l.tail), e), e.id
	l.len++
}

// delete removes an entry that is there.
func (l *idList) delete(id unit.ID) {
	l.own()
	run, _ := l.run(id)
	i, _ := search(*run, id)
	*run = slices.Delete(*run, i, i+1)
	l.len--
}

func (l *idList) all() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for i := 0; i <= len(l.older); i++ {
			run := l.tail
			if i < len(l.older) {
				run = l.older[i].entries
			}
			for _, e := range run {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// countFrom counts the entries at or above id.
func (l *idList) countFrom(id unit.ID) int {
	run, place := l.run(id)
	i, _ := search(*run, id)
	n := len(l.tail) - i
	for _, r := range l.older[place:] {
		n += len(r.entries)
	}
	return n
}

// compact forgets closed IDs below horizon. It is due again when the list has
// grown by half, so its cost for each ID used is constant.
func (l *idList) compact(horizon unit.ID) {
	l.own()
	runs := append(l.older, idRun{l.last, l.tail})
	packed := runs[:0]
	l.len = 0
	for _, r := range runs {
		r.entries = slices.DeleteFunc(r.entries, func(e entry) bool { return e.order == 0 && e.id < horizon })
		l.len += len(r.entries)
		if n := len(packed); n > 0 && len(packed[n-1].entries)+len(r.entries) <= runLength {
			r.entries, packed = append(packed[n-1].entries, r.entries...), packed[:n-1]
		}
		packed = append(packed, r)
	}
	n := len(packed) - 1
	l.tail, l.older, l.compactAt = packed[n].entries, packed[:n], l.len+l.len/2+8
	clear(runs[n:])
	if cap(l.tail) > 2*l.compactAt {
		l.tail = slices.Clone(l.tail)
	}
}

// lend returns a copy that shares the list's memory, and stays as it is until
// released turns true.
func (l *idList) lend(released *atomic.Bool) idList {
	l.own() // it is lent to one checkpoint at a time
	l.lent = released
	return *l
}

// own makes the runs safe to write.
func (l *idList) own() {
	if l.lent == nil {
		return
	}
	if !l.lent.Load() {
		l.tail, l.older = slices.Clone(l.tail), slices.Clone(l.older)
		for i := range l.older {
			l.older[i].entries = slices.Clone(l.older[i].entries)
		}
	}
	l.lent = nil
}
