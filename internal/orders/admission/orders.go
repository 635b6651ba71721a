package admission

import (
	"hash/maphash"
	"iter"
	"math"
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A placement that has been heard in a lane is remembered until the book has followed
	// a cut that is inFlightTime later. By then the book has the order, if it ever will.
	inFlightTime = 4 * unit.Second

	// But it is forgotten once the ledger is maxBookLag further on, so that a lost book costs no memory.
	maxBookLag = 30 * unit.Second

	// Only cuts end what is remembered. So between two of them, at most maxHeardKeys are taken from each lane.
	// That is about as many orders as the largest block holds.
	maxHeardKeys = 1 << 19

	// An order's ID is its trader's time, which may be clockSlack ahead of the validator's.
	clockSlack = unit.Second
)

// seed keeps the keys secret. All summaries share it, so that a key means the same after a change of book.
var seed = maphash.MakeSeed()

// openOrders knows which orders a cancel could end: those in the committed book, and those on their
// way to it. It is a summary beside the book, because the book is locked while a block is matched.
//
// It errs towards "open". That costs only a little priority, where the other error would shed a cancel.
type openOrders struct {
	// keys holds the book's orders for good. It holds for a while the orders that have been
	// heard of, and the claims of urgent cancels.
	keys *keySet
	// guards holds likewise those of the orders that may be guards.
	guards       *keySet
	blockSigners blockSigners
	// replaced holds the keys of the summary that this one replaced at replacedAt, or is nil.
	// A book that has just been fetched is some seconds old, and the newer orders are only there.
	replaced   *keySet
	replacedAt unit.Time
	// accounts has those with an order in the book.
	accounts map[key]*accountOrders
	// counts is how many orders the book has under each client ID.
	counts map[key]int32
	// named has the order under each client ID in counts. Once two have been open together, namesakes has them all.
	named     map[key]unit.ID
	namesakes map[key]*idHeap
	hasBook   bool
	// nonceBehind is how much older than a block an order may be, and still be placed in it.
	nonceBehind unit.Time
	// bookTime is that of the last block that the book has followed, and fetchedTime
	// that of the newest whose outcomes came from a peer before the book got there.
	bookTime, fetchedTime unit.Time
	// Orders that were signed before forgottenUntil may be neither in the book nor
	// remembered, until the book has followed a cut that is inFlightTime later.
	forgottenUntil unit.Time
	// heardKeys is how many keys each lane has added since the cut of the time heardSince.
	heardKeys  map[unit.Validator]int
	heardSince unit.Time

	// See claims.go.
	heard         heardOrders
	wideClaims    map[key]wideClaim
	claimsExpired unit.Time // in seconds

	// appeared is told the keys of orders that may just have become open.
	appeared func(key)

	newcomer accountOrders // room for an account that may yet have no order
	pending  []key         // room for the keys that one call works on
}

// The lease of an order in the book says more of it.
const (
	signerMask lease = 1<<14 - 1 // the number of its trading key; see accountOrders.numberOf
	isListed   lease = 1 << 14   // among its account's orders, which one that is known only from fetched outcomes is not
)

// A key is the hash of one way to name orders: an account and an ID, an account and a client ID, or an account.
type key uint64

// A target is what one cancel names.
type target struct {
	account key
	orders  key
	claim   key     // equal for cancels of the same order, or for wide ones of the same scope
	order   unit.ID // or 0 if the cancel names no single order

	// These say which orders a wide cancel reaches: those of its kind and market that are below its own ID.
	id     unit.ID
	signed unit.Time
	kind   envelope.Kind
	market unit.Market

	mayFail bool // It is a replacement, or may lapse.
}

func newOpenOrders(nonceBehind unit.Time) *openOrders {
	return &openOrders{
		keys: newKeySet(), guards: newKeySet(), counts: map[key]int32{}, nonceBehind: nonceBehind,
		accounts: map[key]*accountOrders{}, named: map[key]unit.ID{}, namesakes: map[key]*idHeap{},
		heardKeys: map[unit.Validator]int{}, heard: newHeardOrders(), wideClaims: map[key]wideClaim{}, appeared: func(key) {},
		blockSigners: newBlockSigners(),
	}
}

func accountKey(account unit.Address) key {
	return key(maphash.Bytes(seed, account[:]))
}

// orderKey scatters an account's IDs. The account's key is secret, so nobody can aim two at one bucket.
func orderKey(account key, id unit.ID) key {
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(account)^uint64(id), goldenRatio)
	high, low = bits.Mul64(high^low, uint64(account)|1)
	return key(high ^ low)
}

func (o *openOrders) nameKey(account key, name unit.ClientID) key {
	return account ^ key(maphash.Bytes(seed, name[:]))
}

// targetsOf yields what each cancel in e names, the cancels in replacements included.
func (o *openOrders) targetsOf(e *envelope.Envelope) iter.Seq[target] {
	return func(yield func(target) bool) {
		account := accountKey(e.Account)
		for i := range e.Actions {
			if e.Cancels(i) && !yield(o.targetOf(account, e, i)) {
				return
			}
		}
	}
}

func (o *openOrders) targetOf(account key, e *envelope.Envelope, i int) target {
	// A replacement may leave its order open, and a request may lapse before a block takes it.
	// Their claims are kept apart, so that they cannot stand for a cancel that is sure to work.
	claimant := account
	if e.Actions[i].Kind == envelope.Place || e.Lapsed(math.MaxInt64) {
		claimant = ^account
	}
	byID := func(id unit.ID) target {
		return target{account: account, orders: orderKey(account, id), claim: ^orderKey(claimant, id), order: id}
	}
	wide := func(orders key, kind envelope.Kind, market unit.Market) target {
		scope := key(maphash.Comparable(seed, [4]uint64{uint64(claimant), uint64(orders), uint64(kind), uint64(market)}))
		return target{
			account: account, orders: orders, claim: scope,
			id: e.ID(i), signed: e.SignedAt(), kind: kind, market: market, mayFail: claimant != account,
		}
	}
	if name, named := e.ReplacedName(i); named {
		return wide(o.nameKey(account, name), envelope.CancelByClientID, 0)
	}
	switch a := &e.Actions[i]; a.Kind {
	case envelope.Place:
		return byID(a.Order.Replaces)
	case envelope.Cancel:
		return byID(a.Target)
	case envelope.Shrink: // It leaves its order open, so its claim must stand for no cancel.
		t := byID(a.Target)
		t.claim = orderKey(t.claim, a.Target)
		return t
	case envelope.CancelByClientID:
		return wide(o.nameKey(account, a.Order.ClientID), a.Kind, 0)
	default:
		return wide(account, a.Kind, a.Order.Market)
	}
}

func (o *openOrders) mayBeOpen(t target) bool {
	switch {
	case t.isWide() && o.hasAllOrdersBefore(t.signed):
		return o.hasOlderOrder(t)
	case o.isRemembered(t):
		return true
	case t.isWide() && o.openUnder(t) > 0:
		return true
	}
	return o.mayHaveMissed(t)
}

// openUnder is how many orders the book has under the account or the client ID that a wide cancel names.
func (o *openOrders) openUnder(t target) int32 {
	if t.orders == t.account {
		return o.accounts[t.account].count()
	}
	return o.counts[t.orders]
}

// hasAllOrdersBefore reports whether a time is so long ago that an order signed before it is no longer likely to come.
func (o *openOrders) hasAllOrdersBefore(signed unit.Time) bool {
	return o.hasBook && signed < o.bookTime-o.nonceBehind
}

// isRemembered reports whether an order of t has lately been heard of, or its single order is in the book.
func (o *openOrders) isRemembered(t target) bool { return o.remembers(t.orders) }

func (o *openOrders) remembers(k key) bool {
	return o.keys.has(k) || o.replaced != nil && o.replaced.has(k)
}

// mayHaveMissed reports whether the orders of t might be open without this validator knowing.
//
// That is seldom so of a recent order, even with no book. It matters, because in an overload most cancels name
// recent orders that were shed. If those were all urgent, the useful ones would wait for minutes behind them.
func (o *openOrders) mayHaveMissed(t target) bool {
	switch {
	case o.hasBook && o.bookTime >= o.forgottenUntil+inFlightTime:
		return false
	case o.knowsNothing(), t.isWide():
		return true
	}
	signed := t.order.Time()
	return o.bookTime-inFlightTime < signed && signed < o.forgottenUntil+clockSlack
}

// knowsNothing reports whether the validator has been told of no block since it started.
func (o *openOrders) knowsNothing() bool { return !o.hasBook && o.fetchedTime == 0 }

func (t target) isWide() bool { return t.order == 0 }

// hearFrom is hear for another validator's lane, which may be a liar's. The orders count as heard at most
// lateOrderTime after their batch's stamp, or a clock that is an hour ahead would keep an hour of orders in memory.
func (o *openOrders) hearFrom(origin unit.Validator, stamp unit.Time, envelopes []*envelope.Envelope, now unit.Time) {
	if o.heardKeys[origin] >= maxHeardKeys {
		o.forgottenUntil = max(o.forgottenUntil, now)
		return
	}
	o.hear(min(now, min(stamp, now)+lateOrderTime), envelopes...)
	o.heardKeys[origin] += len(o.pending)
}

// hear notes the orders of envelopes that some lane carries.
func (o *openOrders) hear(now unit.Time, envelopes ...*envelope.Envelope) {
	until := leaseUntil(now + inFlightTime)
	o.pending = o.pending[:0]
	for _, e := range envelopes {
		if !e.CancelsOnly {
			o.pending = o.appendKeys(o.pending, e, until)
		}
	}
	o.fetchPending()
	for _, k := range o.pending {
		o.keys.put(k, until)
		o.appeared(k)
	}
}

// fetchPending has the memory of many keys fetched side by side, instead of one after another.
func (o *openOrders) fetchPending() {
	for _, k := range o.pending {
		o.keys.fetch(k)
	}
}

// appendKeys appends every key under which a cancel could name the orders of e. It lists the orders, and notes the guards.
func (o *openOrders) appendKeys(keys []key, e *envelope.Envelope, until lease) []key {
	account := accountKey(e.Account)
	var listed *heardList
	for i := range e.Actions {
		a := &e.Actions[i]
		mayStayOpen := a.Order.TimeInForce.Rests() || a.Order.Trigger != envelope.NoTrigger
		if a.Kind != envelope.Place || !mayStayOpen {
			continue
		}
		if listed == nil {
			listed = o.heard.listOf(account)
		}
		listed.add(e.ID(i), a.Order.Market)
		first := len(keys)
		keys = append(keys, orderKey(account, e.ID(i)))
		if a.Order.ClientID != (unit.ClientID{}) {
			name := o.nameKey(account, a.Order.ClientID)
			keys = append(keys, name)
			o.heard.listOf(name).add(e.ID(i), 0)
		}
		o.hearGuard(account, e, i, keys[first:], until)
	}
	if listed != nil {
		keys = append(keys, account)
	}
	return keys
}

// expire forgets what was heard long enough before the book's time, or the ledger's.
func (o *openOrders) expire(ledgerTime, now unit.Time) {
	if ledgerTime != o.heardSince {
		o.heardSince = ledgerTime
		clear(o.heardKeys)
	}
	knownUntil := o.knownUntil(ledgerTime)
	o.keys.expire(knownUntil)
	o.guards.expire(knownUntil)
	o.heard.expire(knownUntil, now)
	o.expireClaims(knownUntil)
	if knownUntil > max(o.bookTime, o.fetchedTime) {
		// No outcomes have come for maxBookLag, so what was heard of orders is being lost.
		o.forgottenUntil = max(o.forgottenUntil, ledgerTime)
	}
	if knownUntil >= o.replacedAt+inFlightTime {
		o.forgetReplaced()
	}
}

func (o *openOrders) forgetReplaced() {
	o.replaced = nil
	o.forgottenUntil = max(o.forgottenUntil, o.replacedAt)
}

// knownUntil is the time up to which nothing more will be learned of orders.
func (o *openOrders) knownUntil(ledgerTime unit.Time) unit.Time {
	return max(o.bookTime, ledgerTime-maxBookLag)
}

// open notes that an order is in the book. It may be told more than once. Terms is nil if they are not known.
func (o *openOrders) open(a *accountOrders, order key, id unit.ID, name unit.ClientID, signer key, terms *match.Terms) {
	l := forever | a.numberOf(signer)
	if terms != nil {
		l |= isListed
	}
	if wasOpen := o.keys.put(order, l); !wasOpen {
		a.open++
		o.appeared(order)
		o.appeared(a.key)
		if name != (unit.ClientID{}) {
			o.openName(a.key, o.nameKey(a.key, name), id)
		}
	} else if before, _ := o.keys.find(order); terms != nil && before&isListed == 0 {
		o.keys.remove(order)
		o.keys.put(order, before|isListed)
	} else {
		return
	}
	if terms != nil {
		a.unfiled = append(a.unfiled, listOrder(id, terms.Market))
	}
}

// end notes that an order has ended, whether or not it was in the book.
func (o *openOrders) end(a *accountOrders, order key, name unit.ClientID) {
	o.guards.remove(order)
	if wasOpen := o.keys.remove(order); !wasOpen {
		return
	}
	a.open--
	if name != (unit.ClientID{}) {
		o.endName(a.key, o.nameKey(a.key, name))
	}
}

func (o *openOrders) count(k key, change int32) {
	if count := o.counts[k] + change; count > 0 {
		o.counts[k] = count
	} else {
		delete(o.counts, k)
	}
}

// Reached says that the Queue has been told of all that happened up to a block with that time.
func (q *Queue) Reached(cutTime unit.Time) {
	q.orders.bookTime = cutTime
	q.orders.blockSigners.clear()
}

// Fetched tells the Queue of outcomes that came from a peer, of a block with that time. A validator
// whose gossip is late or cut off, or that has no book, learns in this way which cancels are useful.
//
// Such blocks may come in any order, and the book will follow them again. That can only make an order
// that has ended seem open for a while, because an order never opens again.
func (q *Queue) Fetched(cutTime unit.Time, statements []block.Statement, now unit.Time) {
	o := q.orders
	if cutTime <= o.bookTime {
		return
	}
	if o.knowsNothing() {
		o.forgottenUntil = now
	}
	o.fetchedTime = max(o.fetchedTime, cutTime)
	q.Followed(statements, nil)
}

// Followed tells the Queue of outcomes in a block that the book has followed. Terms has
// those of each of the block's outcomes, by its sequence, or is nil if they are not known.
func (q *Queue) Followed(statements []block.Statement, terms []match.Terms) {
	q.orders.followAll(statements, terms)
}

func (o *openOrders) followAll(statements []block.Statement, terms []match.Terms) {
	o.pending = o.pending[:0]
	for i := range statements {
		account := accountKey(statements[i].Account)
		o.pending = append(o.pending, account)
		for j := range statements[i].Outcomes {
			o.pending = append(o.pending, orderKey(account, statements[i].Outcomes[j].ID))
		}
	}
	// A part can have more orders than the cache has room for, so the fetching keeps only a little ahead.
	const ahead = 32
	keys := o.pending
	for _, k := range keys[:min(ahead, len(keys))] {
		o.keys.fetch(k)
	}
	next := func() (k key) {
		if len(keys) > ahead {
			o.keys.fetch(keys[ahead])
		}
		k, keys = keys[0], keys[1:]
		return k
	}
	for i := range statements {
		o.follow(&statements[i], terms, next)
	}
}

// follow takes in one statement. Next gives the key of its account, and then that of each order.
func (o *openOrders) follow(statement *block.Statement, terms []match.Terms, next func() key) {
	account := next()
	a, signers := o.accounts[account], o.blockSigners.byAccount[account]
	wasKnown := a != nil
	if !wasKnown {
		o.newcomer = accountOrders{key: account}
		a = &o.newcomer
	}
	for i := range statement.Outcomes {
		switch outcome, order := &statement.Outcomes[i], next(); {
		case outcome.Status.Ends():
			o.end(a, order, outcome.ClientID)
		case outcome.Status == block.Done || outcome.Status == block.Refused:
		case terms == nil:
			o.noteGuard(order, o.guards.has(order) || !o.keys.has(order))
			o.open(a, order, outcome.ID, outcome.ClientID, noTradingKey, nil)
		default:
			t := &terms[int(statement.First)+i]
			o.noteGuard(order, t.IsGuard())
			o.open(a, order, outcome.ID, outcome.ClientID, o.blockSigners.ofOrder(signers, order), t)
		}
	}
	switch {
	case a.open <= 0 && wasKnown:
		delete(o.accounts, account)
	case a.open > 0 && !wasKnown:
		o.accounts[account] = new(*a)
	case wasKnown:
		o.prune(a)
	}
}

// A Book is a summary of a whole book, for a validator that has just got one.
// It can be filled while the Queue is in use elsewhere.
type Book struct{ orders *openOrders }

// NewBook returns an empty summary.
func NewBook() *Book {
	orders := newOpenOrders(0) // Adopt gives it the nonce window.
	orders.hasBook = true
	return &Book{orders}
}

// Expect has the memory fetched that a later Add of that order will need.
func (b *Book) Expect(address unit.Address, id unit.ID) {
	b.orders.keys.fetch(orderKey(accountKey(address), id))
}

// Add notes one open order.
func (b *Book) Add(address unit.Address, id unit.ID, name unit.ClientID, market unit.Market, isGuard bool) {
	o, account := b.orders, accountKey(address)
	a := o.accounts[account]
	if a == nil {
		a = &accountOrders{key: account}
		o.accounts[account] = a
	}
	order := orderKey(account, id)
	o.open(a, order, id, name, noTradingKey, &match.Terms{Market: market})
	o.noteGuard(order, isGuard)
}

// Adopt gives the Queue the summary of a new book, which has followed a block with that time.
func (q *Queue) Adopt(b *Book, cutTime, now unit.Time) {
	q.orders = q.orders.replaceBy(b, cutTime, now)
	q.orders.expire(q.terms.CutTime, now)
	q.early.wakeAll()
	q.forgetSkipped(cutTime)
}

// replaceBy returns the summary of a new book, with what o knows besides its own book.
func (o *openOrders) replaceBy(b *Book, cutTime, now unit.Time) *openOrders {
	next := b.orders
	o.forgetReplaced()
	next.nonceBehind = o.nonceBehind
	next.bookTime = cutTime
	next.fetchedTime = o.fetchedTime
	next.replaced = o.keys
	next.replacedAt = now
	next.forgottenUntil = o.forgottenUntil
	if o.knowsNothing() {
		next.forgottenUntil = now
	}
	next.heard, next.appeared = o.heard, o.appeared
	return next
}
