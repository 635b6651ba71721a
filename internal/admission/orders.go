package admission

import (
	"hash/maphash"
	"iter"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A placement that has been heard in a lane is remembered until the book has followed
	// a cut that is inFlightTime later. By then the book has the order, if it ever will.
	inFlightTime = 4 * unit.Second

	// maxRecent bounds each generation of recent keys, to about 40 MB.
	maxRecent = 1 << 21
)

// openOrders knows which orders a cancel could end: those in the committed book, and those on their
// way to it. It is a summary beside the book, because the book is locked while a block is matched.
//
// It errs towards "open". That costs only a little priority, where the other error would shed a cancel.
type openOrders struct {
	seed maphash.Seed

	// inBook counts the committed book's orders under each of their keys.
	// It is nil while the validator has had no book.
	inBook   map[key]int32
	bookTime unit.Time

	// newer and older are two generations of what has lately been heard and claimed.
	newer, older  map[key]struct{}
	olderClosedAt unit.Time
	// Until the book has reached forgottenUntil, some orders are in neither it nor a generation.
	forgottenUntil unit.Time
}

// A key is the hash of one way to name orders: an account and an ID, an account and a client ID, or an account.
type key uint64

// A target is what one cancel names.
type target struct {
	orders key
	claim  key     // equal for cancels that would end the same orders
	order  unit.ID // or 0 if the cancel names no single order
}

func newOpenOrders() *openOrders {
	return &openOrders{seed: maphash.MakeSeed(), newer: map[key]struct{}{}, older: map[key]struct{}{}}
}

func (o *openOrders) accountKey(account unit.Address) key {
	return key(maphash.Bytes(o.seed, account[:]))
}

// orderKey needs no second hash. The account's key is secret, so nobody can aim at another account's.
func orderKey(account key, id unit.ID) key { return account + key(id) }

func (o *openOrders) nameKey(account key, name unit.ClientID) key {
	return account ^ key(maphash.Bytes(o.seed, name[:]))
}

// targetsOf yields what each cancel in e names, the cancels in replacements included.
func (o *openOrders) targetsOf(e *envelope.Envelope) iter.Seq[target] {
	return func(yield func(target) bool) {
		account := o.accountKey(e.Account)
		for i := range e.Actions {
			if e.Cancels(i) && !yield(o.targetOf(account, e, i)) {
				return
			}
		}
	}
}

func (o *openOrders) targetOf(account key, e *envelope.Envelope, i int) target {
	byID := func(id unit.ID) target {
		return target{orders: orderKey(account, id), claim: ^orderKey(account, id), order: id}
	}
	// A cancel that names no single order also reaches the orders that were signed since the last
	// one like it. So each kind of such cancel can be urgent again after a tenth of a second.
	wide := func(orders key, kind envelope.Kind, market unit.Market) target {
		moment := uint64(e.Nonce.Time() / (100 * unit.Millisecond))
		claim := maphash.Comparable(o.seed, [4]uint64{uint64(orders), uint64(kind), uint64(market), moment})
		return target{orders: orders, claim: key(claim)}
	}
	if name, named := e.ReplacedName(i); named {
		return wide(o.nameKey(account, name), envelope.CancelByClientID, 0)
	}
	switch a := &e.Actions[i]; a.Kind {
	case envelope.Place:
		return byID(a.Order.Replaces)
	case envelope.Cancel:
		return byID(a.Target)
	case envelope.CancelByClientID:
		return wide(o.nameKey(account, a.Order.ClientID), a.Kind, 0)
	default:
		return wide(account, a.Kind, a.Order.Market)
	}
}

func (o *openOrders) mayBeOpen(t target) bool {
	knowsAll := o.inBook != nil && o.bookTime >= o.forgottenUntil
	return !knowsAll || o.inBook[t.orders] > 0 || o.isRecent(t.orders)
}

func (o *openOrders) isRecent(k key) bool {
	_, inNewer := o.newer[k]
	if inNewer {
		return true
	}
	_, inOlder := o.older[k]
	return inOlder
}

func (o *openOrders) forget(k key) {
	delete(o.newer, k)
	delete(o.older, k)
}

// claimed reports whether this lane has lately given priority to an equal cancel.
func (o *openOrders) claimed(t target) bool { return o.isRecent(t.claim) }

func (o *openOrders) claim(e *envelope.Envelope) {
	for t := range o.targetsOf(e) {
		o.newer[t.claim] = struct{}{}
	}
}

func (o *openOrders) unclaim(e *envelope.Envelope) {
	for t := range o.targetsOf(e) {
		o.forget(t.claim)
	}
}

// hear notes the orders of an envelope that some lane carries.
func (o *openOrders) hear(e *envelope.Envelope) {
	if e.CancelsOnly {
		return
	}
	account := o.accountKey(e.Account)
	for i := range e.Actions {
		a := &e.Actions[i]
		mayStayOpen := a.Order.TimeInForce.Rests() || a.Order.Trigger != envelope.NoTrigger
		if a.Kind != envelope.Place || !mayStayOpen {
			continue
		}
		o.newer[account] = struct{}{}
		o.newer[orderKey(account, e.ID(i))] = struct{}{}
		if a.Order.ClientID != (unit.ClientID{}) {
			o.newer[o.nameKey(account, a.Order.ClientID)] = struct{}{}
		}
	}
}

// age starts a new generation once the book has caught up with the older, or the newer is full.
func (o *openOrders) age(now unit.Time) {
	coveredAt := o.olderClosedAt + inFlightTime
	if o.bookTime < coveredAt && len(o.newer) < maxRecent {
		return
	}
	o.forgottenUntil = max(o.forgottenUntil, coveredAt)
	o.olderClosedAt = now
	clear(o.older)
	o.newer, o.older = o.older, o.newer
}

// count adds an order to a summary of the book, or with a change of -1 removes it.
func (o *openOrders) count(book map[key]int32, account key, id unit.ID, name unit.ClientID, change int32) {
	add := func(k key) {
		if count := book[k] + change; count > 0 {
			book[k] = count
		} else {
			delete(book, k)
		}
	}
	isCounted := book[orderKey(account, id)] > 0
	if isCounted == (change > 0) {
		return
	}
	add(orderKey(account, id))
	add(account)
	if name != (unit.ClientID{}) {
		add(o.nameKey(account, name))
	}
}

// NotHearing says that the Queue is not being told what other lanes carry. Any order
// may then be open, until the book has followed the blocks that take those batches.
func (q *Queue) NotHearing(now unit.Time) { q.orders.forgottenUntil = now + inFlightTime }

// Reached says that the Queue has been told of all that happened up to a block with that time.
func (q *Queue) Reached(cutTime unit.Time) { q.orders.bookTime = cutTime }

// Followed tells the Queue of outcomes in a block that the book has followed.
func (q *Queue) Followed(statements []block.Statement) {
	o := q.orders
	if o.inBook == nil {
		return
	}
	for _, statement := range statements {
		account := o.accountKey(statement.Account)
		for _, outcome := range statement.Outcomes {
			switch {
			case outcome.Status.Ends():
				o.count(o.inBook, account, outcome.ID, outcome.ClientID, -1)
			case outcome.Status != block.Done && outcome.Status != block.Refused:
				o.count(o.inBook, account, outcome.ID, outcome.ClientID, +1)
			}
		}
	}
}

// A Book is a summary of a whole book, for a validator that has just got one.
// It can be filled while the Queue is in use elsewhere.
type Book struct {
	orders *openOrders
	counts map[key]int32
}

// NewBook returns an empty summary. Any goroutine may call it.
func (q *Queue) NewBook() *Book { return &Book{orders: q.orders, counts: map[key]int32{}} }

// Add notes one open order.
func (b *Book) Add(account unit.Address, id unit.ID, name unit.ClientID) {
	b.orders.count(b.counts, b.orders.accountKey(account), id, name, +1)
}

// Adopt replaces what the Queue knows of the book. The book has followed a block with that time.
func (q *Queue) Adopt(b *Book, cutTime unit.Time) {
	q.orders.inBook = b.counts
	q.orders.bookTime = cutTime
}
