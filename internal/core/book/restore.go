package book

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// restoringCrew is how many goroutines queue the orders of a restored book.
const restoringCrew = 4

// OpenOrder is an order in a checkpoint.
type OpenOrder struct {
	Order
	ClientID unit.ClientID
	Bracket  unit.ID
	Evidence []byte
}

// An OrderCheck judges an order of a checkpoint, and says what Keep would have been told of its evidence.
type OrderCheck func(unit.Address, OpenOrder) (Ends, error)

// Restore reads a checkpoint to its end, and asks check about every order. It is safe on hostile bytes, but only
// their source can vouch that they are true.
func Restore(r io.Reader, check OrderCheck) (*Book, error) { return RestoreDelta(nil, r, check) }

// RestoreDelta is Restore for what WriteDelta wrote. It reads the base to its end too, unless that is nil.
//
// A validator waits for all of this, and then has to replay the blocks that have passed meanwhile. So one goroutine
// reads r and another calls check, while this one stores the orders. They have ended when it returns.
func RestoreDelta(base, r io.Reader, check OrderCheck) (*Book, error) {
	decoder := newFrameDecoder(r)
	if base != nil {
		decoder.base = newBaseReader(base)
	}
	go decoder.run()
	checked := make(chan *frameGroup, groupsInUse)
	var checkErr error
	go func() {
		defer close(checked)
		for group := range decoder.decoded {
			if checkErr == nil {
				checkErr = group.checkOrders(check)
			}
			if checkErr != nil {
				group.frames = group.frames[:0]
			}
			checked <- group
		}
	}()
	s := restorer{book: New()}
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
	s.queueByPrice()
	s.queueByExpiry()
	b.Commit()
	return b, nil
}

// A restorer builds a book from frames that have been checked. No order can be queued until the last has been read.
type restorer struct {
	book     *Book
	account  *Account               // being read
	arrivals [shard.Count][]arrival // of the orders of each section
}

func (s *restorer) apply(f *frame) {
	switch f.kind {
	case accountFrame:
		s.account = s.book.Account(f.note.account)
	case usedFrame:
		s.account.ids.set(entry{id: f.order.ID})
	case orderFrame:
		s.account.ids.set(entry{id: f.order.ID})
		s.storeOrder(f)
	case markFrame:
		s.book.marks.set(f.note)
	case memoFrame:
		s.book.memos.set(f.note)
	case deadlineFrame:
		s.book.deadlines.set(f.note)
	case deferredFrame:
		s.book.setDeferred(f.note)
	}
}

func (s *restorer) storeOrder(f *frame) {
	b, o := s.book, &f.order
	kept := b.KeepInBracket(s.account, o.ClientID, o.Bracket, o.Evidence, f.ends)
	stored := b.store(s.account, o.Order, kept)
	rec := b.orders.at(stored)
	rec.arrival = f.arrival
	b.digest += mix(rec.identity(s.account), f.arrival)

	section := shard.Of(s.account.address)
	s.arrivals[section] = grow.Append(s.arrivals[section], arrival{f.arrival, stored})
	d := b.ladder(o.Market, o.Ladder)
	d.postponed = grow.Append(d.postponed, newcomer{rank: d.rank(o.Price), left: o.Left, arrival: f.arrival, order: stored})
}

// queueByPrice links every order to its level, ladder by ladder.
func (s *restorer) queueByPrice() {
	b := s.book
	waiting := func(d *ladder) int { return len(d.postponed) }
	b.byLadder(waiting, func(d *ladder) { slices.SortFunc(d.postponed, byPriority) })
	levels := 0
	for _, d := range b.ladders {
		levels += countLevels(d.postponed) + sparesAtOnce
	}
	b.levels.reserve(levels)
	b.byLadder(waiting, func(d *ladder) {
		for _, n := range d.postponed {
			b.enqueue(d, n)
			d.changes = d.changes[:0] // There is nothing to undo.
			d.touched = d.touched[:0]
		}
		d.postponed = nil
	})
}

func byPriority(x, y newcomer) int {
	if x.rank != y.rank {
		return cmp.Compare(x.rank, y.rank)
	}
	return cmp.Compare(x.arrival, y.arrival)
}

func countLevels(sorted []newcomer) (levels int) {
	for i := range sorted {
		if i == 0 || sorted[i].rank != sorted[i-1].rank {
			levels++
		}
	}
	return levels
}

// queueByExpiry puts every order in the queue of its expiry height, section by section.
func (s *restorer) queueByExpiry() {
	b := s.book
	b.Crew.Each(shard.Count, func(i int) {
		slices.SortFunc(s.arrivals[i], byArrival)
		for _, a := range s.arrivals[i] {
			b.pushExpiry(&b.sections[i], a.order)
		}
	})
}
