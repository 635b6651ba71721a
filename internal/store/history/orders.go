package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxSearchBytes bounds what a search by client ID decodes of each of its two
// series. It is some hundreds of thousands of orders.
const maxSearchBytes = 8 << 20

// Order is an order and its status. Its ID is the time at which it was signed.
// If Known, its Market exists.
type Order struct {
	Place   // of the outcome; zero for an open order that Order found in the book
	Account unit.Address
	block.Outcome
	match.Terms
	Cut unit.Lots // of an open order, as in match.OpenOrder
	// OpenAt is the height of the book in which Order found it, if it is open.
	OpenAt unit.Height
}

// awaitOrders returns once the orders of a block are to be indexed.
func (x *Index) awaitOrders(ctx context.Context, h unit.Height) error {
	const lookEvery = 250 * time.Millisecond
	err := x.archive.AwaitBook(ctx, h)
	for err == nil && x.options.OrdersCanWait != nil && x.options.OrdersCanWait(h) {
		err = watch.Sleep(ctx, lookEvery)
	}
	return err
}

// Orders lists an account's finished orders, by when they ended.
func (x *Index) Orders(ctx context.Context, account unit.Address, p Page) (List[Order], error) {
	return list(ctx, x.orders, p, func(at Place, r *wire.Reader) Order { return x.readOrder(account, at, r) }, ordersOf(account)...)
}

func ordersOf(account unit.Address) []series {
	return []series{{filledOrders, account}, {unfilledOrders, account}}
}

// Order finds an order, open or finished. It reports false only if no block so
// far has had it: it may still be on its way. If that cannot be told, it
// refuses with not_kept or catching_up.
func (x *Index) Order(ctx context.Context, account unit.Address, id unit.ID) (Order, bool, error) {
	return x.find(ctx, account, x.windowOf(id, 1), func(o *Order) bool { return o.ID == id })
}

// OrdersWithIDs is Order for count IDs from first, in one search. It gives those that it
// has found, in no order, even with an error. One that has just ended may be given as open.
func (x *Index) OrdersWithIDs(ctx context.Context, account unit.Address, first unit.ID, count int) ([]Order, error) {
	found := map[unit.ID]Order{}
	_, _, err := x.find(ctx, account, x.windowOf(first, count), func(o *Order) bool {
		if first <= o.ID && o.ID < first+unit.ID(count) {
			found[o.ID] = *o
		}
		return len(found) == count
	})
	return slices.Collect(maps.Values(found)), err
}

// windowOf is the time in which the orders with count IDs from first can have ended.
func (x *Index) windowOf(first unit.ID, count int) window {
	// No block takes or cancels an ID that is further ahead of its time than this.
	from := max(min(first, unit.MaxID).Time()-x.genesis.Rules.TargetAhead(), 0)
	return window{from: from, to: endOfTime, oldest: true, ids: idRange{first, unit.ID(count)}}
}

// OrderByClientID is Order for a name that the trader gave. Of several with that
// name it gives the newest that is open, or else the last to end. It refuses if a
// later one could have ended in a gap. Once any history is pruned, it can no longer report false.
//
// A maker keeps one name across replacements. So a replacement that never met the book is given only if no
// other order has the name: it would otherwise hide the order that filled just before it.
// Nor do exits hide their entry, whose name some clients give them too.
func (x *Index) OrderByClientID(ctx context.Context, account unit.Address, name unit.ClientID) (Order, bool, error) {
	if name == (unit.ClientID{}) {
		return Order{}, false, nil
	}
	last, found, err := x.lastNamed(ctx, account, name, func(*Order) bool { return true })
	if !found || last.Link != envelope.EntryExit {
		return last, found, err
	}
	// An entry is signed just before its exits. An exit that has replaced another has no such neighbour.
	const mostExits = 2
	isEntry := func(o *Order) bool { return o.Link == envelope.Entry }
	before, _ := x.OrdersWithIDs(ctx, account, last.ID-mostExits, mostExits) // The search by name has any doubt that matters.
	before = slices.DeleteFunc(before, func(o Order) bool { return !isEntry(&o) })
	if len(before) > 0 && slices.MaxFunc(before, func(o, p Order) int { return cmp.Compare(o.ID, p.ID) }).ClientID != name {
		return last, true, nil
	}
	entry, found, err := x.lastNamed(ctx, account, name, func(o *Order) bool { return o.Link != envelope.EntryExit })
	if found && !isEntry(&entry) || !found && (err == nil || errors.Is(err, ErrForgotten)) {
		return last, true, nil
	}
	return entry, found, err
}

// lastNamed is OrderByClientID among the orders that count, with no regard for brackets.
func (x *Index) lastNamed(ctx context.Context, account unit.Address, name unit.ClientID, counts func(*Order) bool) (Order, bool, error) {
	newestFirst := window{to: endOfTime, name: name}
	isNamed := func(o *Order) bool { return o.ClientID == name && counts(o) }
	last, found, err := x.find(ctx, account, newestFirst, isNamed)
	if !found || !last.IsVoidReplacement {
		return last, found, err
	}
	placed, found, err := x.find(ctx, account, newestFirst, func(o *Order) bool { return isNamed(o) && !o.IsVoidReplacement })
	if !found && (err == nil || errors.Is(err, ErrForgotten)) {
		return last, true, nil
	}
	return placed, found, err
}

// find reads the book first. An order that is not in it has ended by the book's
// height if at all. To say that there is none, the book must have reached the
// newest block, whose fills the trader may have seen, and the index the book.
func (x *Index) find(ctx context.Context, account unit.Address, w window, wanted func(*Order) bool) (Order, bool, error) {
	head := x.archive.Height()
	x.orders.linger(ctx, head)
	open, height, noBook := x.openOrders(account)
	awaitsOutcome := false
	for _, o := range slices.Backward(open) {
		outcome := block.Outcome{ID: o.ID, Filled: o.Filled, ClientID: o.Order.ClientID, Status: o.Status()}
		order := Order{Account: account, Outcome: outcome, Terms: match.TermsOf(&o.Order), Cut: o.Cut, OpenAt: height}
		if !wanted(&order) {
			continue
		}
		if !o.Dead {
			return order, true, nil
		}
		awaitsOutcome = true
	}
	if awaitsOutcome {
		return Order{}, false, refusal.Errorf(refusal.CatchingUp, "the order has ended and cannot fill, but a later block will give its outcome; ask again")
	}
	var found *Order
	err := x.orders.read(ctx, endOfTime, ordersOf(account), func(v *view) (err error) {
		found, err = x.search(v, account, w, wanted)
		if err != nil {
			return err
		}
		v.trailing = height < head || v.height < height
		switch {
		case found == nil:
			return cmp.Or(noBook, doubt(v.gaps(w, ordersOf(account))))
		case w.oldest: // the search is for an ID, which only one order has
			return nil
		}
		w.stopAt(found.Time)
		return cmp.Or(noBook, doubtLast(found, v.gaps(w, ordersOf(account))))
	})
	if found == nil || err != nil {
		return Order{}, false, err
	}
	return *found, true, nil
}

func (x *Index) openOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	if x.options.OpenOrders == nil {
		return nil, 0, refusal.Errorf(refusal.CatchingUp, "there is no book in which to look for the order")
	}
	return x.options.OpenOrders(account)
}

// search returns the first finished order in w that is wanted, or nil.
func (x *Index) search(v *view, account unit.Address, w window, wanted func(*Order) bool) (found *Order, err error) {
	gaveUp := false
	for _, s := range ordersOf(account) {
		v.scanned = 0
		err = cmp.Or(err, v.scan(s, w, func(e entry) bool {
			order := x.readOrder(account, e.Place, wire.NewReader(e.payload))
			if !wanted(&order) {
				isTooLong := w.ids.count == 0 && v.scanned > maxSearchBytes
				gaveUp = gaveUp || isTooLong
				return !isTooLong
			}
			if found == nil || w.precedes(e.Place, found.Place) {
				found = &order
			}
			return false
		}))
		if found != nil {
			w.stopAt(found.Time)
		}
	}
	if err == nil && gaveUp { // of several with one name, the last may lie in what was not searched
		err = errTooManyOrders
	}
	return found, err
}

var errTooManyOrders = refusal.Errorf(refusal.NotKept, "the account has too many orders to search for this one; list them around the time that it ended")

// ErrForgotten says that an order is not open, and is in none of the history that is still kept.
var ErrForgotten = refusal.Errorf(refusal.NotKept, "the order is not open; if it ever was, it ended before the history that this validator keeps")

// doubt says why an order that was not found might exist.
func doubt(gaps []Gap) error {
	if len(gaps) == 0 {
		return nil
	}
	switch g := gaps[len(gaps)-1]; g.Cause {
	case Trailing:
		return refusal.Errorf(refusal.CatchingUp, "the order is not open, and this validator's book or history is behind; ask again, or ask another")
	case Pruned, UnfilledPruned:
		return ErrForgotten
	case BookReset:
		return refusal.Errorf(refusal.NotKept, "the order is not open; if it ever was, the reset of the book at %v may have ended it", g.From.Clock())
	default:
		return refusal.Errorf(refusal.NotKept, "the order is not open, and this validator cannot tell whether it ever was: its history has a gap (%v)", g.Cause)
	}
}

// doubtLast says why the last order of its name that was found might not be the last. gaps are those since it ended.
// One in the unfilled orders alone counts too, since the name may have been used again for an order that never filled.
func doubtLast(found *Order, gaps []Gap) error {
	if len(gaps) == 0 {
		return nil
	}
	cause := gaps[len(gaps)-1].Cause
	if cause == Trailing {
		return doubt(gaps)
	}
	return refusal.Errorf(refusal.NotKept, "order %d had that client ID, but so may a later one: this validator's history "+
		"has a gap (%v) after it; ask another, or ask by the order's ID", found.ID, cause)
}

func (x *Index) readOrders(r *archive.Record) (func(*segment), error) {
	if r.Time < x.orders.unfilledFrom {
		endings, err := x.archive.Endings(r)
		return func(g *segment) { g.addEndings(r, endings) }, err
	}
	book, err := x.archive.BookOnce(r)
	// The endings are all that is needed of a block with no outcomes, or one whose unfilled orders have been pruned.
	if notKept(err) && (r.Header.Statements.Count == 0 || r.Time < x.floors.Load().fleeting) {
		if endings, endingsErr := x.archive.Endings(r); !notKept(endingsErr) {
			return func(g *segment) { g.addEndings(r, endings) }, endingsErr
		}
	}
	return func(g *segment) {
		for i := range book.Statements {
			g.addOrders(r, &book.Statements[i], book.Terms)
		}
	}, err
}

// readEndings is the source for a missed block whose outcomes will not come. It lacks the unfilled orders.
func (x *Index) readEndings(r *archive.Record) (func(*segment), error) {
	endings, err := x.archive.Endings(r)
	return func(g *segment) {
		g.addEndings(r, endings)
		g.lacksUnfilled = true
	}, err
}

func (g *segment) addEndings(r *archive.Record, endings []match.Ending) {
	for i := range endings {
		e := &endings[i]
		g.addLasting(e.Account, Place{r.Height, r.Time, e.Sequence}, &e.Outcome, &e.Terms)
	}
}

func (g *segment) addOrders(r *archive.Record, s *block.Statement, terms []match.Terms) {
	var unfilled *chunk // nearly all are, so it is looked up once
	for i := range s.Outcomes {
		o, at := &s.Outcomes[i], Place{r.Height, r.Time, s.First + uint32(i)}
		if !o.Status.Ends() {
			continue
		}
		g.addLasting(s.Account, at, o, &terms[at.Sequence])
		if o.Filled > 0 {
			continue
		}
		if unfilled == nil {
			unfilled = g.chunk(series{unfilledOrders, s.Account})
		}
		g.addOrder(unfilled, at, o, &terms[at.Sequence])
	}
}

// addLasting adds an order that has ended to those of the lasting series in which it belongs.
func (g *segment) addLasting(account unit.Address, at Place, o *block.Outcome, terms *match.Terms) {
	if terms.IsTWAP() && o.Envelope.IsZero() { // one that ends with its first outcome never ran
		g.addOrder(g.chunk(series{twapOrders, account}), at, o, terms)
	}
	if o.Filled > 0 {
		g.addOrder(g.chunk(series{filledOrders, account}), at, o, terms)
	}
}

func (g *segment) addOrder(c *chunk, at Place, o *block.Outcome, terms *match.Terms) {
	g.add(c, at, terms.Append(appendOutcome(g.scratch[:0], at, o)))
	if o.ClientID != (unit.ClientID{}) {
		c.names = append(c.names, o.ClientID)
	}
	if at.Time > o.ID.Time()+longLife {
		c.names = append(c.names, nameOfID(o.ID))
	}
}

// An outcome's second field is its status, and which of the others follow.
const (
	statusMask  = 7
	hasReason   = 1 << 3
	hasFilled   = 1 << 4
	hasClientID = 1 << 5
	hasEnvelope = 1 << 6
)

func appendOutcome(b []byte, at Place, o *block.Outcome) []byte {
	b = append(appendID(b, o.ID, at), byte(o.Status))
	flags := len(b) - 1
	if o.Reason != refusal.None {
		b = wire.AppendUint(b, o.Reason)
		b[flags] |= hasReason
	}
	if o.Filled != 0 {
		b = wire.AppendInt(b, o.Filled)
		b[flags] |= hasFilled
	}
	if o.ClientID != (unit.ClientID{}) {
		b = append(b, o.ClientID[:]...)
		b[flags] |= hasClientID
	}
	if !o.Envelope.IsZero() {
		b = append(b, o.Envelope[:]...)
		b[flags] |= hasEnvelope
	}
	return b
}

func readOutcome(at Place, r *wire.Reader) block.Outcome {
	id, flags := readID(r, at), wire.Uint[uint8](r)
	o := block.Outcome{ID: id, Status: block.Status(flags & statusMask)}
	if flags&hasReason != 0 {
		o.Reason = wire.Uint[refusal.Code](r)
	}
	if flags&hasFilled != 0 {
		o.Filled = wire.Int[unit.Lots](r)
	}
	if flags&hasClientID != 0 {
		r.Fill(o.ClientID[:])
	}
	if flags&hasEnvelope != 0 {
		r.Fill(o.Envelope[:])
	}
	return o
}

func (x *Index) readOrder(account unit.Address, at Place, r *wire.Reader) Order {
	outcome := readOutcome(at, r)
	var terms match.Terms
	terms.Read(r)
	return x.order(account, at, outcome, terms)
}

func (x *Index) order(account unit.Address, at Place, outcome block.Outcome, terms match.Terms) Order {
	if int(terms.Market) >= len(x.markets()) { // its price and size mean nothing
		terms = match.Terms{IsVoidReplacement: terms.IsVoidReplacement}
	}
	return Order{Place: at, Account: account, Outcome: outcome, Terms: terms}
}
