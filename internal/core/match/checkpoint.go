package match

import (
	"errors"
	"io"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Checkpoint is all that a Matcher needs to go on from one committed block. Its
// bytes are the same on every validator. Any goroutine may call WriteTo, and
// then must call Release: until then the book holds on to removed orders.
type Checkpoint = book.Checkpoint

// Checkpoint captures the committed book, without copying its orders. It first
// undoes every outstanding block.
func (m *Matcher) Checkpoint() *Checkpoint {
	m.Undo()
	return m.book.Checkpoint()
}

// hashBook covers all that a checkpoint would hold once the outstanding blocks had committed.
func (m *Matcher) hashBook() unit.Hash { return m.book.Hash(m.crew(int(m.book.Summary().Orders))) }

// Restore makes a Matcher from a checkpoint. No bytes can make it panic, but it
// checks no signatures: the caller must trust their source.
func Restore(g *genesis.Genesis, r io.Reader) (*Matcher, error) {
	return RestoreListing(g, nil, r, func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool) {})
}

// RestoreListing is Restore, and also tells list of each open order as it is read, and whether it is a guard.
// There are bases only if r is a delta.
func RestoreListing(g *genesis.Genesis, bases []io.Reader, r io.Reader, list func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool)) (*Matcher, error) {
	b, err := book.RestoreDelta(bases, r, checkRestored, func(account unit.Address, o *book.OpenOrder) {
		list(account, o.ID, o.ClientID, o.Market, tagged(o.Tag).IsGuard())
	})
	if err != nil {
		return nil, err
	}
	m := New(g)
	m.book = b
	return m, nil
}

// A checkRoom spares an allocation for each of millions of orders.
type checkRoom struct {
	excerpt  envelope.Excerpt
	evidence wire.Reader
	path     [8]unit.Hash // enough for 256 actions
}

var checkRooms = sync.Pool{New: func() any { return new(checkRoom) }}

// checkRestored is the book.OrderCheck.
func checkRestored(account unit.Address, o book.OpenOrder) (book.Ends, error) {
	room := checkRooms.Get().(*checkRoom)
	defer checkRooms.Put(room)
	room.excerpt, room.evidence = envelope.Excerpt{}, *wire.NewReader(o.Evidence)
	x := &room.excerpt
	switch err := readEvidence(&room.evidence, x, room.path[:]); {
	case err != nil:
		return book.Ends{}, err
	case x.Account != account || !describes(x, o):
		return book.Ends{}, errors.New("it is not the order that was signed")
	}
	return commonEnds(&x.Seal, int(x.Index), &x.Action.Order), nil
}

func describes(x *envelope.Excerpt, open book.OpenOrder) bool {
	o := open.Order
	signed := x.Action.Order
	if signed.Link == envelope.Unlinked {
		signed.Link = tagged(o.Tag).Link // a replacement may have inherited it
	}
	if (signed.ReduceOnly || signed.Trigger == envelope.NoTrigger) && !o.Ladder.Waits() {
		signed.Size = min(o.Size, signed.Size) // it may have been amended, or cut to the position's size
	}
	if (signed.Link == envelope.Unlinked) != (open.Bracket == 0) {
		return false
	}
	ladder, price := book.LadderOf(signed.Side), signed.Price
	if o.Ladder.Waits() {
		ladder, price = triggerLadder(&signed), signed.TriggerPrice
	}
	if signed.IsTWAP() {
		price = o.Price
		if !isSliceTime(&signed, x.ID(), unit.Time(price)) {
			return false
		}
	}
	if o.Ladder == book.Dormant && signed.Link == envelope.EntryExit {
		ladder = book.Dormant
	}
	return x.Action.Kind == envelope.Place && o == book.Order{
		ID: x.ID(), Market: signed.Market, Ladder: ladder, Price: price, Size: signed.Size, Left: o.Left, Expiry: signed.Expiry,
		Tag: tagOf(&signed), TiedTo: positionOf(&signed, ladder), Bulk: bulkOf(x.Request), Visibility: o.Visibility,
	}
}
