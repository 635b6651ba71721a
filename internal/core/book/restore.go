package book

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/bits"
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// restoringCrew is how many goroutines queue the orders of a restored book, and warmers how many prepare each kind of its memory.
const (
	restoringCrew = 8
	warmers       = 3
)

// OpenOrder is an order in a checkpoint.
type OpenOrder struct {
	Order
	ClientID unit.ClientID
	Bracket  unit.ID
	Evidence []byte
}

// An OrderCheck judges an order of a checkpoint, and says what Keep would have been told of its evidence.
// Several goroutines call it at once.
type OrderCheck func(unit.Address, OpenOrder) (Ends, error)

// Restore reads a checkpoint to its end, and asks check about every order. It is safe on hostile bytes, but only
// their source can vouch that they are true.
func Restore(r io.Reader, check OrderCheck) (*Book, error) {
	return RestoreDelta(nil, r, check, func(unit.Address, *OpenOrder) {})
}

// RestoreDelta is Restore for what WriteDelta wrote. It reads the bases to their ends too.
// It tells list of each order that has passed, in turn.
//
// A validator waits for all of this, and then has to replay the blocks that have passed meanwhile. So one goroutine
// reads r, several call check and another calls list, while this one stores the orders. They have ended when it returns.
func RestoreDelta(bases []io.Reader, r io.Reader, check OrderCheck, list func(unit.Address, *OpenOrder)) (*Book, error) {
	decoder := newFrameDecoder(r)
	for _, base := range bases {
		decoder.bases = append(decoder.bases, newBaseReader(base))
	}
	go decoder.run()
	checking, checked := make(chan *frameGroup, groupsInUse), make(chan *frameGroup, groupsInUse)
	go func() {
		defer close(checking)
		for group := range decoder.decoded {
			group.checking.Go(func() { group.err = group.checkOrders(check) })
			checking <- group
		}
	}()
	var checkErr error
	go func() {
		defer close(checked)
		for group := range checking {
			group.checking.Wait()
			if checkErr = cmp.Or(checkErr, group.err); checkErr != nil {
				group.frames = group.frames[:0]
			}
			group.listOrders(list)
			checked <- group
		}
	}()
	s := restorer{book: New()}
	s.book.orders.pool.Warmers, s.book.evidence.pool.Warmers = warmers, warmers
	for group := range checked {
		for i := range group.frames {
			s.apply(&group.frames[i])
		}
		decoder.spare <- group
	}
	if err := cmp.Or(checkErr, decoder.err); err != nil {
		return nil, fmt.Errorf("book checkpoint: %w", err)
	}
	b := s.book
	if b.digest != decoder.head.digest {
		return nil, fmt.Errorf("book checkpoint: %w: the orders do not match their digest", wire.ErrMalformed)
	}
	b.protocol = decoder.head.protocol
	b.arrivals = decoder.head.arrivals
	b.begun = decoder.head.begun
	b.impacts = decoder.head.impacts
	b.dueTimes = decoder.head.dueTimes
	b.horizon = decoder.head.horizon
	b.history = decoder.head.history
	b.Crew = restoringCrew
	b.orders.pool.Warmers, b.evidence.pool.Warmers = 0, 0
	b.Crew.Each(rackCount, func(i int) { b.queueRestored(s.ofRack[i]) })
	b.Commit()
	return b, nil
}

// A restorer builds a book from frames that have been checked. No order can be queued until the last has been read.
type restorer struct {
	book    *Book
	account *Account // being read
	horizon unit.ID
	ofRack  [rackCount][]ref
}

func (s *restorer) apply(f *frame) {
	switch f.kind {
	case headFrame:
		s.horizon = f.note.id
	case accountFrame:
		s.account = s.book.Account(f.note.account)
	case usedFrame:
		s.account.used.set(f.order.ID, true)
	case orderFrame:
		s.storeOrder(f)
	case markFrame:
		s.book.restoreMark(f.note)
	case memoFrame:
		s.book.memos.set(f.note)
		if a := s.book.Known(f.note.account); a != nil {
			a.mayHaveMemos = true
		}
	case deadlineFrame:
		s.book.deadlines.set(f.note)
		if a := s.book.Known(f.note.account); a != nil {
			a.deadlineKinds.add(f.note.scope)
		}
	case deferredFrame:
		s.book.setDeferred(f.note)
	}
}

func (b *Book) restoreMark(n note) {
	if n.scope.isOwn() {
		b.swapOwnMark(b.Account(n.account), n.scope, n.id)
		return
	}
	b.marks.set(n)
	if a := b.Known(n.account); a != nil {
		a.markKinds.add(n.scope)
	}
}

func (s *restorer) storeOrder(f *frame) {
	b, o := s.book, &f.order
	if o.ID+lag >= s.horizon { // No hold reaches further back.
		s.account.used.set(o.ID, true)
	}
	kept := b.KeepInBracket(s.account, o.ClientID, o.Bracket, o.Evidence, f.ends)
	var staged Staged
	b.store(&staged, s.account, &o.Order, kept)
	b.orders.place(ref(staged.Handle)).arrival = f.arrival
	b.digest += mix(staged.identity, f.arrival)
	i := indexOf(o.Market, o.Ladder)
	b.ladder(i)
	s.ofRack[i%rackCount] = grow.Append(s.ofRack[i%rackCount], ref(staged.Handle))
}

// queueRestored links all the orders of one rack to their levels.
func (b *Book) queueRestored(orders []ref) {
	edits := make([]edit, len(orders))
	for i, r := range orders {
		later := orders[min(i+editsAhead, len(orders)-1)]
		b.prefetchRecord(later)
		prefetch.Line(b.orders.place(later))
		rec := b.orders.at(r)
		edits[i] = edit{
			shift{rec.Ladder.rank(rec.Price), rec.Left, r, indexOf(rec.Market, rec.Ladder), added, rec.Visibility.inDepth()},
			b.orders.place(r).arrival,
		}
	}
	spare := make([]edit, len(edits))
	sortBy(&edits, &spare, func(e *edit) uint64 { return e.number })
	sortBy(&edits, &spare, func(e *edit) uint64 { return uint64(e.rank) })
	sortBy(&edits, &spare, func(e *edit) uint64 { return uint64(e.ladder) })
	for len(edits) > 0 {
		n := sort.Search(len(edits), func(i int) bool { return edits[i].ladder != edits[0].ladder })
		b.fillLadder(b.ladders[edits[0].ladder], edits[:n])
		edits = edits[n:]
	}
}

// sortBy is a stable radix sort, which passes over the digits that all keys share. It may swap the two lists.
func sortBy(edits, spare *[]edit, key func(*edit) uint64) {
	const digitBits, digits = 10, 1 << 10
	var some, all uint64 = 0, math.MaxUint64
	for i := range *edits {
		k := key(&(*edits)[i])
		some, all = some|k, all&k
	}
	for differing := some &^ all; differing != 0; {
		shift := bits.TrailingZeros64(differing)
		differing &^= (digits - 1) << shift
		from, to := *edits, *spare
		var next [digits + 1]int
		for i := range from {
			next[key(&from[i])>>shift%digits+1]++
		}
		for digit := range digits {
			next[digit+1] += next[digit]
		}
		for i := range from {
			at := &next[key(&from[i])>>shift%digits]
			to[*at] = from[i]
			*at++
		}
		*edits, *spare = to, from
	}
}

// fillLadder gives an empty ladder its orders, which are in priority.
func (b *Book) fillLadder(d *ladder, edits []edit) {
	levels := 0
	for i := range edits {
		if i == 0 || edits[i].rank != edits[i-1].rank {
			levels++
		}
	}
	d.levels.slots = make([]slot[[1]uint64, level], 2*levels+leastSlots)
	for i := range edits {
		b.prefetchShift(&edits[min(i+editsAhead, len(edits)-1)].shift)
		b.apply(&edits[i])
		d.changes = d.changes[:0] // There is nothing to undo.
	}
}
