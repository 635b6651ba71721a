package lane

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Why a cut cannot be read. Both depend only on the cuts and the batches that
// they name, so no validator can read a cut that another refuses.
var (
	ErrBadCut   = errors.New("the cut does not descend from the last")
	ErrTooLarge = errors.New("the cut holds more work than a block may")
)

// A Walk gathers the batches between two cuts as they arrive. It follows each
// lane's hashes backwards, so it can find only what the later cut names.
type Walk struct {
	committed bool        // the later cut is a block's, so what is found is settled
	height    unit.Height // of that block
	jumped    bool        // the ledger jumped to that block, so the walk spans others too
	since     unit.Time
	trails    []*trail // of the lanes that moved, by origin
	open      int      // trails that have not reached the earlier cut
	work      Work
	bytes     int // that the settled batches hold
	err       error
	closed    bool
}

// A trail is a Walk's progress down one lane.
type trail struct {
	walk     *Walk
	origin   unit.Validator
	from, to block.Tip
	next     block.Tip // the batch to find next
	found    []*entry  // newest first
	hasRoom  bool      // the store takes the batches that the trail lacks
	vouched  bool      // the witnesses of a committed block found all its batches sound
}

func (t *trail) arrived() bool {
	return t.next == t.from || (t.next.Number == 0 && t.next.Incarnation > t.from.Incarnation)
}

// Walk starts gathering the batches after from and up to to. It is safe on
// any cuts. While it is open the store takes what it needs, so Close it.
func (s *Store) Walk(from, to block.Cut, now unit.Time) *Walk {
	w := &Walk{since: now}
	s.begin(w, from, to)
	return w
}

func (s *Store) begin(w *Walk, from, to block.Cut) {
	if len(to) < len(from) || !s.fits(to) {
		w.err = fmt.Errorf("%w: it has %d lanes and the last %d, of %d", ErrBadCut, len(to), len(from), len(s.lanes))
		return
	}
	from = from.Resized(len(to))
	var batches uint64
	for i := range to {
		if to[i] == from[i] {
			continue
		}
		if !from[i].Before(to[i]) || to[i].Number == 0 {
			w.err = fmt.Errorf("%w: lane %d does not move forward", ErrBadCut, i)
			return
		}
		count := to[i].Number
		if to[i].Incarnation == from[i].Incarnation {
			count -= from[i].Number
		}
		batches += min(count, uint64(HardBlockWork))
		w.trails = append(w.trails, &trail{walk: w, origin: unit.Validator(i), from: from[i], to: to[i], next: to[i]})
	}
	if !w.committed && batches > uint64(HardBlockWork/emptyBatchWork) {
		w.err = ErrTooLarge
		return
	}
	w.open = len(w.trails)
	for _, t := range w.trails {
		s.advance(t)
	}
	for _, t := range w.trails {
		if w.err == nil && !t.arrived() {
			t.hasRoom = w.committed || s.makeRoom(s.lanes[t.origin])
		}
	}
}

// advance follows t as far as the store allows, and leaves it waiting for the rest.
func (s *Store) advance(t *trail) {
	w, l := t.walk, s.lanes[t.origin]
	for w.err == nil {
		if t.arrived() {
			w.open--
			return
		}
		if !t.from.Before(t.next) {
			w.err = fmt.Errorf("%w: lane %d is on another branch", ErrBadCut, t.origin)
			return
		}
		e := l.byTip[t.next]
		if e == nil {
			l.wanted[t.next] = append(l.wanted[t.next], t)
			return
		}
		t.found, t.next = append(t.found, e), e.Parent()
		e.heardOf, e.touched = min(e.heardOf, w.since), s.height
		w.work += e.Work()
		if w.committed {
			s.settle(e, w)
			continue
		}
		e.walks++
		if w.work > HardBlockWork {
			w.err = ErrTooLarge
		}
	}
}

// Close stops w waiting for batches.
func (s *Store) Close(w *Walk) {
	if w.closed {
		return
	}
	w.closed = true
	if !w.committed {
		s.release(w)
	}
	for _, t := range w.trails {
		wanted := s.lanes[t.origin].wanted
		if rest := slices.DeleteFunc(wanted[t.next], func(u *trail) bool { return u == t }); len(rest) > 0 {
			wanted[t.next] = rest
		} else {
			delete(wanted, t.next)
		}
	}
}

// release lets the batches of a proposed cut be evicted: at once if the cut could
// not be read, and otherwise after readLife.
func (s *Store) release(w *Walk) {
	readWhole := w.open == 0 && w.err == nil
	for _, t := range w.trails {
		for _, e := range t.found {
			e.walks--
			if readWhole {
				e.keptUntil = s.height + readLife
			}
		}
	}
}

// Done reports whether w has found everything, or has failed.
func (w *Walk) Done() bool { return w.open == 0 || w.err != nil }

// Batches is what a Walk that is Done has found, by origin and then by number.
func (w *Walk) Batches() ([]Checked, error) {
	if w.err != nil {
		return nil, w.err
	}
	var batches []Checked
	for _, t := range w.trails {
		for _, e := range slices.Backward(t.found) {
			batches = append(batches, e.Checked)
		}
	}
	return batches, nil
}

// Pulled lists the lanes in which w has had to wait for a batch that its origin did not push.
func (w *Walk) Pulled() (origins []unit.Validator) {
	wasPulled := func(e *entry) bool { return e.route == Relayed && e.arrived > w.since }
	for _, t := range w.trails {
		if slices.ContainsFunc(t.found, wasPulled) {
			origins = append(origins, t.origin)
		}
	}
	return origins
}

// A Gap is a stretch of one lane that a Walk still lacks.
type Gap struct {
	Want
	Goal   block.Tip   // the Walk's tip in this lane, which stays put while the gap shrinks
	Height unit.Height // of the block that needs it, or 0 if that is not known
	Since  unit.Time
}

// AppendGaps appends what w still lacks.
func (w *Walk) AppendGaps(gaps []Gap) []Gap {
	if w.Done() {
		return gaps
	}
	for _, t := range w.trails {
		if !t.arrived() {
			gaps = append(gaps, Gap{Want{Origin: t.origin, From: t.from, To: t.next}, t.to, w.height, w.since})
		}
	}
	return gaps
}
