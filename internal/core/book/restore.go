package book

import (
	"cmp"
	"fmt"
	"io"
	"slices"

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
	b.queueRestored()
	b.Commit()
	return b, nil
}

// A restorer builds a book from frames that have been checked. No order can be queued until the last has been read.
type restorer struct {
	book    *Book
	account *Account // being read
}

func (s *restorer) apply(f *frame) {
	switch f.kind {
	case accountFrame:
		s.account = s.book.Account(f.note.account)
	case usedFrame:
		s.account.ids.set(entry{id: f.order.ID})
	case orderFrame:
		s.storeOrder(f)
	case markFrame:
		s.book.restoreMark(f.note)
	case memoFrame:
		s.book.memos.set(f.note)
	case deadlineFrame:
		s.book.deadlines.set(f.note)
		if a := s.book.find(f.note.account); a != nil {
			a.deadlineKinds.add(f.note.scope)
		}
	case deferredFrame:
		s.book.setDeferred(f.note)
	}
}

func (b *Book) restoreMark(n note) {
	if n.scope.isInNames() {
		b.swapNameMark(b.Account(n.account), n.scope.name, n.id)
		return
	}
	b.marks.set(n)
	if a := b.find(n.account); a != nil {
		a.markKinds.add(n.scope)
	}
}

func (s *restorer) storeOrder(f *frame) {
	b, o := s.book, &f.order
	kept := b.KeepInBracket(s.account, o.ClientID, o.Bracket, o.Evidence, f.ends)
	staged := b.store(s.account, &o.Order, kept)
	b.arriveAs(&staged, f.arrival)
}

// queueRestored links every order to its level. They have been listed by account, and not by arrival.
func (b *Book) queueRestored() {
	b.crewFor(b.postponed).Each(rackCount, func(i int) {
		k := &b.racks[i]
		slices.SortFunc(k.edits, func(x, y edit) int { return cmp.Compare(x.number, y.number) })
		b.applyEdits(k)
		for _, d := range k.ladders {
			d.changes = nil // There is nothing to undo.
		}
	})
	b.postponed = 0
}
