package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on a page's items.
const (
	DefaultLimit = 100
	MaxLimit     = 5000
)

// patience is how long a query waits for the index to reach the newest block,
// so that a trader who has seen a fill finds it.
const patience = 300 * time.Millisecond

var errUnavailable = refusal.Errorf(refusal.CatchingUp, "this validator's history is closed or being rebuilt; ask another")

// Page says which part of a list is wanted.
type Page struct {
	From, To unit.Time // both included; a To of 0 means no end
	Limit    int       // 0 means DefaultLimit, and above MaxLimit means that
	Oldest   bool      // first; otherwise the newest comes first
	After    []byte    // the Next of the page before, from any validator
	// AsksPeers has the peers fill the gaps of blocks that this node will never fetch, if they can soon. It is not for candles.
	AsksPeers bool
}

// List is one page of an answer.
type List[T any] struct {
	Items []T
	Next  []byte // nil on the last page
	// Height is the last block that the index had read.
	Height unit.Height
	// Gaps is empty if the page is whole. Otherwise it has those that overlap the
	// time that the page covers: from where it began to its last item, or on the
	// last page to the end of what was asked for.
	Gaps []Gap
}

// A window is a Page made ready for use.
type window struct {
	from, to unit.Time
	end      unit.Time // as the caller named it, or 0 if the span runs to whatever the newest block is
	oldest   bool
	limit    int
	after    *Place
	name     unit.ClientID // or zero: orders with another client ID may be left out
	ids      idRange       // or empty: orders with other IDs may be left out
}

const cursorBytes = 12

func cursorOf(p Place) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(p.Time)), p.Sequence)
}

// Cursor is the After of the page that goes on from an item.
func (p Place) Cursor() []byte { return cursorOf(p) }

func (p Page) window() (window, error) {
	w := window{from: p.From, to: cmp.Or(p.To, endOfTime), oldest: p.Oldest, limit: min(cmp.Or(p.Limit, DefaultLimit), MaxLimit)}
	w.end = p.To
	switch {
	case w.from < 0 || w.to < w.from || w.limit < 0:
		return w, refusal.Errorf(refusal.BadRequest, "times and the limit must not be negative, nor the end before the start")
	case len(p.After) == 0:
		return w, nil
	case len(p.After) != cursorBytes || p.After[0] > 0x7f:
		return w, refusal.Errorf(refusal.BadRequest, "that is no cursor; pass the one that the page before gave")
	}
	w.after = &Place{Time: unit.Time(binary.BigEndian.Uint64(p.After)), Sequence: binary.BigEndian.Uint32(p.After[8:])}
	if w.oldest {
		w.from = max(w.from, w.after.Time)
	} else {
		w.to = min(w.to, w.after.Time)
	}
	return w, nil
}

// precedes reports whether p is listed before q.
func (w *window) precedes(p, q Place) bool {
	if w.oldest {
		return p.before(q)
	}
	return q.before(p)
}

func (w *window) holds(p Place) bool {
	return w.from <= p.Time && p.Time <= w.to && (w.after == nil || w.precedes(*w.after, p))
}

// stopAt ends the window at that time.
func (w *window) stopAt(at unit.Time) {
	if w.oldest {
		w.to = at
	} else {
		w.from = at
	}
}

// A view is some series of one stream as they were at one moment.
type view struct {
	progress
	store    *pebble.Iterator
	tail     segment // a copy, of those series only
	floors   floors
	trailing bool // the archive has later blocks
	scanned  int  // bytes so far

	filteredFrom unit.Time // see filteredFromKey

	ctx       context.Context // of the query
	index     *Index
	bundleRef string // of the bundle that was read last
	bundle    []timedChunk
}

// read lends use a view, once the stream has reached the newest block or the
// time until, or has had its chance.
func (s *stream) read(ctx context.Context, until unit.Time, wanted []series, use func(*view) error) error {
	x, head := s.index, s.index.archive.Height()
	if until > s.newest() {
		s.linger(ctx, head)
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.isUnavailable() {
		return errUnavailable
	}
	v, err := s.view(wanted)
	if err != nil {
		return err
	}
	defer v.store.Close()
	v.ctx, v.index = ctx, x
	v.floors, v.trailing = *x.floors.Load(), v.height < head
	if err = use(v); errors.Is(err, errUnfit) {
		x.damage.Store(err)
		return errUnavailable
	}
	return err
}

// linger gives a stream that is near a height a moment to reach it.
func (s *stream) linger(ctx context.Context, h unit.Height) {
	if at := s.reached.Load(); at < h && at+s.index.genesis.Rules.Blocks(nearBlocks) >= h {
		waiting, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_ = s.await(waiting, h) // the caller sees how far it came
	}
}

func (s *stream) newest() unit.Time {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.time
}

func (s *stream) view(wanted []series) (v *view, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	v = &view{progress: s.progress, tail: *newSegment(), filteredFrom: s.filteredFrom}
	for _, one := range wanted {
		if c := s.tail.chunks[one]; c != nil {
			v.tail.chunks[one] = &chunk{bytes: c.bytes}
		}
		if c := s.tail.candles[one.market()]; c != nil && one.kind.isCandles() {
			v.tail.candles[one.market()] = new(*c)
		}
	}
	v.store, err = s.index.db.NewIter(nil)
	return v, err
}

// gaps lists those of the series that overlap w. It is the one test of whether this node covers a span.
//
// A span with an end is whole only once a block of its last time, or a later one, has been read.
// Until then another block may yet fall in it, or has done so at other nodes.
func (v *view) gaps(w window, wanted []series) (gaps []Gap) {
	for _, s := range wanted {
		if t := s.kind.table(); v.first != 0 && v.floors.of(t) > v.first {
			gaps = append(gaps, Gap{0, v.floors.of(t) - 1, t.pruned})
		}
	}
	for _, h := range v.holes {
		switch {
		case h.To < v.oldestKept(wanted): // No node would keep what it missed.
		case len(wanted) == 1 && wanted[0].kind.isCandles():
			gaps = append(gaps, v.lackingCandles(h, wanted[0].kind)...)
		default:
			gaps = append(gaps, h.Gap)
		}
	}
	if slices.ContainsFunc(wanted, func(s series) bool { return s.kind == unfilledOrders }) {
		for _, h := range v.unfilledGaps {
			if h.To >= v.floors.fleeting {
				gaps = append(gaps, h.Gap)
			}
		}
		slices.SortStableFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.From, b.From) })
	}
	if v.trailing || v.time < w.end {
		gaps = append(gaps, Gap{v.time + 1, endOfTime, Trailing})
	}
	return slices.Compact(w.overlapping(gaps))
}

// overlapping deletes the gaps that lie outside the window.
func (w *window) overlapping(gaps []Gap) []Gap {
	return slices.DeleteFunc(gaps, func(g Gap) bool { return max(g.From, w.from) > min(g.To, w.to) })
}

// oldestKept is the time before which all of the series have been pruned.
func (v *view) oldestKept(wanted []series) unit.Time {
	oldest := endOfTime
	for _, s := range wanted {
		oldest = min(oldest, v.floors.of(s.kind.table()))
	}
	return oldest
}

// scan visits the entries of a series that are in w, in its order, until visit
// returns false. A payload lasts only for its visit.
func (v *view) scan(s series, w window, visit func(entry) bool) error {
	var entries []entry
	var malformed error
	going, floor := true, v.floors.of(s.kind.table())
	visitChunk := func(chunk []byte) bool {
		if !w.mayHaveName(chunk) {
			return true
		}
		if entries, malformed = appendEntries(entries[:0], chunk); !w.oldest {
			slices.Reverse(entries)
		}
		v.scanned, going = v.scanned+len(chunk), malformed == nil
		for i := 0; going && i < len(entries); i++ {
			e := entries[i]
			isWanted := e.Time >= floor && w.holds(e.Place) && w.mayHaveName(e.payload) && w.mayHaveID(e)
			going = !isWanted || visit(e)
		}
		return going
	}
	tail, keys := v.tail.chunk(s).bytes, w
	keys.from = truncate(w.from, minute) // a chunk's key has the time of its segment's start
	if !w.oldest && !visitChunk(tail) {
		return malformed
	}
	walk := v.walk
	if w.name != (unit.ClientID{}) || w.ids.count > 0 {
		walk = v.walkFiltered
	}
	if err := walk(s, keys, visitChunk); err != nil || !going {
		return cmp.Or(err, malformed)
	}
	if w.oldest {
		visitChunk(tail)
	}
	return malformed
}

// list answers a query for the entries of some series, taken together.
func list[T any](ctx context.Context, s *stream, p Page, decode func(Place, *wire.Reader) T, wanted ...series) (l List[T], err error) {
	w, err := p.window()
	if err != nil {
		return l, err
	}
	found, err := s.excerpt(ctx, w, wanted)
	if err != nil {
		return l, err
	}
	if p.AsksPeers && len(found.gaps) > 0 && s.index.options.AskPeers != nil {
		s.index.fillFromPeers(ctx, &found, wanted)
	}
	if len(found.entries) > w.limit {
		found.entries = found.entries[:w.limit]
		l.Next = cursorOf(found.entries[w.limit-1].Place)
	}
	for _, e := range found.entries {
		r := wire.NewReader(e.payload)
		l.Items, err = append(l.Items, decode(e.Place, r)), cmp.Or(err, r.Close())
	}
	l.Height, l.Gaps = found.height, found.gaps
	return l, err
}

// An excerpt is a page whose entries have yet to be decoded. If it is full, its window ends with the last of them.
type excerpt struct {
	window
	entries []entry // in the window's order, with one beyond its limit if there is a next page
	height  unit.Height
	gaps    []Gap // that overlap the window
	lasting []Gap // see lastingGaps
	floors  floors
}

func (s *stream) excerpt(ctx context.Context, w window, wanted []series) (e excerpt, err error) {
	err = s.read(ctx, w.to, wanted, func(v *view) error {
		e = excerpt{window: w, height: v.height, gaps: v.gaps(w, wanted), lasting: v.lastingGaps(), floors: v.floors}
		entries, err := v.firstEntries(w, wanted)
		e.add(entries)
		return err
	})
	return e, err
}

// add takes in more entries, in any order, and drops the entries and gaps for which the page then has no room.
func (e *excerpt) add(more []entry) {
	e.entries = append(e.entries, more...)
	slices.SortFunc(e.entries, func(a, b entry) int {
		if e.precedes(a.Place, b.Place) {
			return -1
		}
		return 1
	})
	if len(e.entries) > e.limit {
		e.entries = e.entries[:e.limit+1]
		e.stopAt(e.entries[e.limit-1].Time)
		e.gaps = e.overlapping(e.gaps)
	}
}

// firstEntries returns at least one more than w's limit, if there are so many, in no order.
func (v *view) firstEntries(w window, wanted []series) (entries []entry, err error) {
	for _, s := range wanted {
		enough := len(entries) + w.limit + 1
		err = cmp.Or(err, v.scan(s, w, func(e entry) bool {
			entries = append(entries, entry{e.Place, slices.Clone(e.payload)})
			return len(entries) < enough
		}))
		if len(entries) == enough { // what lies beyond these is of no use from any series
			w.stopAt(entries[enough-1].Time)
		}
	}
	return entries, err
}
