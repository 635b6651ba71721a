package book

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"sort"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Scope says what a mark is about. An account has at most one mark in each.
type Scope struct {
	market unit.Market // first, so that no padding splits the hashing of a Scope in three
	kind   uint8
	name   unit.ClientID
}

// The scopes that take no argument.
var (
	Latest     = Scope{kind: 0}  // the highest of the account's marks
	Everything = Scope{kind: 1}  // a cancel of all orders
	Throttle   = Scope{kind: 2}  // the IDs that came too fast to be remembered one by one
	Renewal    = Scope{kind: 3}  // the last setting of the dead-man switch
	DeadMan    = Scope{kind: 6}  // the deadline at which that switch last fired; also the one that it is set for
	KeyExpiry  = Scope{kind: 8}  // only a deadline: when the next of the account's keys expires
	Review     = Scope{kind: 10} // only deferred: since when the account's orders have waited to be checked
	LostKey    = Scope{kind: 11} // only deferred: that check must look at their keys too
	Emptied    = Scope{kind: 15} // only deferred: the orders that were open when the account had equity for none
	Unswept    = Scope{kind: 16} // only deferred: one more than the account's dead orders, when they were last counted
	OlderNoops = Scope{kind: 20} // only lasting, and set only by protocol 1: the highest ID voided by a noop that has lost its own mark
	LaterKey   = Scope{kind: 32} // only a deadline: KeyExpiry, while that one has passed and is still in the book
	LastExcess = Scope{kind: 30} // the highest ID that has a mark in an Excess scope
	AnyName    = Scope{kind: 33} // the cancels by client ID whose names there was no room to remember

	QuoteSwitch    = Scope{kind: 40} // DeadMan, for the switch that reaches quotes alone
	QuoteRenewal   = Scope{kind: 41} // the last setting of that switch
	Protected      = Scope{kind: 42} // the last setting of the account's protection
	Pulled         = Scope{kind: 43} // the ID below which that protection has pulled its quotes
	LatestOfQuotes = Scope{kind: 45} // the highest of its marks that reach quotes alone
)

const (
	namedKind  = 5
	closedKind = 12

	awaitedKind = 17
	caughtKind  = 18
	cappedKind  = 19
	noopKind    = 21
	excessKind  = 31
	quotesKind  = 44
)

// InMarket is the scope of a cancel of one market.
func InMarket(m unit.Market) Scope { return Scope{kind: 4, market: m} }

// QuotesIn is the scope of a mass quote.
func QuotesIn(m unit.Market) Scope { return Scope{kind: quotesKind, market: m} }

// CancelledMarket is the market of a scope that InMarket or QuotesIn gave, and reports whether s is one.
func (s Scope) CancelledMarket() (unit.Market, bool) {
	return s.market, s == InMarket(s.market) || s == QuotesIn(s.market)
}

// IsOfQuotes reports whether s reaches quotes alone.
func (s Scope) IsOfQuotes() bool { return s == QuoteSwitch || s == Pulled || s.kind == quotesKind }

// Named is the scope of a cancel by client ID.
func Named(name unit.ClientID) Scope { return Scope{kind: namedKind, name: name} }

// IsNamed reports whether s is the scope of a cancel by client ID.
func (s Scope) IsNamed() bool { return s.kind == namedKind }

// Closed is the scope of the orders that were tied to a position when it was closed. It is only deferred.
func Closed(m unit.Market, p Position) Scope {
	return Scope{kind: closedKind, market: m, name: unit.ClientID{byte(p)}}
}

// IsClosed reports whether s is the scope of a closed position.
func (s Scope) IsClosed() bool { return s.kind == closedKind }

// Capped is the scope of a market whose cap on open interest has turned the account away.
// It is only deferred, and only by protocol 1.
func Capped(m unit.Market) Scope { return Scope{kind: cappedKind, market: m} }

// CappedMarket reports whether s is such a scope, and of which market.
func (s Scope) CappedMarket() (unit.Market, bool) { return s.market, s.kind == cappedKind }

// Revocation is the scope of one revocation of a key, which is remembered apart
// from its ID because the key may have used that ID first.
func Revocation(id unit.ID, envelope unit.Fingerprint) Scope {
	s := Scope{kind: 7}
	copy(s.name[:], envelope[:])
	binary.BigEndian.PutUint64(s.name[len(envelope):], uint64(id))
	return s
}

// Leverage is the scope of the last setting of a market's leverage and isolation.
func Leverage(m unit.Market) Scope { return Scope{kind: 22, market: m} }

// KeyAt is the scope of the last grant or revocation of the key with that address.
func KeyAt(address unit.Address) Scope { return hashedScope(23, address[:]) }

// KeyNamed is the scope of the last approval or removal of the API wallet with that name.
func KeyNamed(name string) Scope { return hashedScope(24, []byte(name)) }

// SubaccountName is the scope of the last renaming of a subaccount.
func SubaccountName(address unit.Address) Scope { return hashedScope(25, address[:]) }

// BuilderAt is the scope of the last approval of that builder, or for that key's orders.
func BuilderAt(address unit.Address) Scope { return hashedScope(25, append(address[:], 'b')) }

// VaultAt is the scope of the last change to a vault's settings.
func VaultAt(address unit.Address) Scope { return hashedScope(25, append(address[:], 'v')) }

// hashedScope is for a subject that is too long for a scope's name.
func hashedScope(kind uint8, subject []byte) Scope {
	hash := unit.Sum(subject)
	return Scope{kind: kind, name: unit.ClientID(hash[:])}
}

// Reused is the scope of an ID under which a second cancel by client ID has left a mark.
func Reused(id unit.ID) Scope {
	s := Scope{kind: 13}
	binary.BigEndian.PutUint64(s.name[:], uint64(id))
	return s
}

// Excess is the scope of one ID that was used beyond the message rate. An account's marks in these scopes are in order of ID.
func Excess(id unit.ID) Scope {
	s := Scope{kind: excessKind}
	binary.BigEndian.PutUint64(s.name[:], uint64(id))
	return s
}

// LimitExcess leaves an account its highest marks in Excess scopes, up to limit, and raises Throttle to stand for the others.
func (b *Book) LimitExcess(a *Account, limit int) {
	surplus := b.countMarks(a, excessKind) - limit
	if surplus <= 0 {
		return
	}
	var lowest []unit.ID
	b.marks[shard.Of(a.address)].bySubject.Ascend(note{account: a.address, scope: Excess(0)}, func(n note) bool {
		lowest = append(lowest, n.id)
		return len(lowest) < surplus
	})
	for _, id := range lowest {
		b.marks.set(note{account: a.address, scope: Excess(id)})
	}
	b.Mark(a, Throttle, lowest[surplus-1])
}

// Parted is the scope of a replacement whose cancel has ended the old order, ahead of its placement.
func Parted(id unit.ID, envelope unit.Fingerprint) Scope {
	s := Revocation(id, envelope)
	s.kind = 14
	return s
}

// Awaited is the scope of a replacement's cancel that came alone, ahead of the order with that ID.
func Awaited(id unit.ID) Scope {
	s := Scope{kind: awaitedKind}
	binary.BigEndian.PutUint64(s.name[:], uint64(id))
	return s
}

// AwaitedName is the same for the orders with a client ID.
func AwaitedName(name unit.ClientID) Scope { return Scope{kind: awaitedKind, market: 1, name: name} }

// AwaitedLate is the scope of the cancel of a replacement that came too late to be placed, and yet ahead of the order with that ID.
func AwaitedLate(id unit.ID) Scope {
	s := Awaited(id)
	s.market = 2
	return s
}

// AwaitedLateName is the same for the orders with a client ID.
func AwaitedLateName(name unit.ClientID) Scope {
	return Scope{kind: awaitedKind, market: 3, name: name}
}

// Caught is the scope that says that the cancel in an awaited scope has ended an order.
func (s Scope) Caught() Scope {
	s.kind = caughtKind
	return s
}

// CountAwaited is how many marks an account has in awaited scopes.
func (b *Book) CountAwaited(a *Account) int { return b.countMarks(a, awaitedKind) }

// CountPastNoops is how many of an account's noops the book remembers.
func (b *Book) CountPastNoops(a *Account) int { return b.countMarks(a, noopKind) }

func (b *Book) countMarks(a *Account, kind uint8) int {
	notes := b.marks[shard.Of(a.address)].bySubject
	rankOf := func(kind uint8) int {
		first := note{account: a.address, scope: Scope{kind: kind}}
		return sort.Search(notes.Len(), func(i int) bool {
			n, _ := notes.GetAt(i)
			return !n.subjectLess(first)
		})
	}
	return rankOf(kind+1) - rankOf(kind)
}

// Voided is the scope of a nonce that a signer has given up. Ten bytes of the address tell
// apart the few keys of one account, since only its owner can choose them.
func Voided(signer unit.Address, milliseconds uint64) Scope {
	s := Scope{kind: 9}
	binary.BigEndian.PutUint64(s.name[8:], milliseconds)
	copy(s.name[:10], signer[:]) // a time in milliseconds leaves its first two bytes zero
	return s
}

// PastNoop is Voided for a lasting mark. An account's marks in these scopes are in order of nonce.
func PastNoop(signer unit.Address, milliseconds uint64) Scope {
	s := Scope{kind: noopKind}
	binary.BigEndian.PutUint64(s.name[:], milliseconds<<16) // a time in milliseconds needs only six bytes
	copy(s.name[6:], signer[:])
	return s
}

// ForgetOldestNoop removes an account's oldest mark of a past noop, if the IDs that it voided are all below limit.
// It reports whether it did. The span is the one that MarkLasting was given.
func (b *Book) ForgetOldestNoop(a *Account, limit unit.ID, span unit.Time) bool {
	var oldest note
	first := note{account: a.address, scope: Scope{kind: noopKind}}
	b.marks[shard.Of(a.address)].bySubject.Ascend(first, func(n note) bool {
		oldest = n
		return false
	})
	if oldest.account != a.address || oldest.scope.kind != noopKind || oldest.id-unit.ID(span) >= limit {
		return false
	}
	b.marks.set(note{account: a.address, scope: oldest.scope})
	return true
}

// LimitPastNoops is protocol 1's bound. It removes an account's oldest mark of a past noop if it has more than limit,
// and raises OlderNoops to it.
func (b *Book) LimitPastNoops(a *Account, limit int, span unit.Time) {
	var oldest note
	count := 0
	first := note{account: a.address, scope: Scope{kind: noopKind}}
	b.marks[shard.Of(a.address)].bySubject.Ascend(first, func(n note) bool {
		if n.account != a.address || n.scope.kind != noopKind {
			return false
		}
		if count == 0 {
			oldest = n
		}
		count++
		return true
	})
	if count > limit {
		b.marks.set(note{account: a.address, scope: oldest.scope})
		b.MarkLasting(a, OlderNoops, oldest.id-unit.ID(span), span)
	}
}

// Mark raises an account's mark in a scope to id. A mark lasts at least until the account's horizon passes it.
func (b *Book) Mark(a *Account, scope Scope, id unit.ID) {
	if b.isForgotten(a.address, id) {
		return
	}
	for _, s := range []Scope{scope, Latest} {
		if n := (note{a.address, s, id}); id > b.Marked(a, s) {
			b.marks.set(n)
			b.remember(a, n.mix())
		}
	}
}

// LowerMark lowers an account's mark in a scope to id, if it is higher.
func (b *Book) LowerMark(a *Account, scope Scope, id unit.ID) {
	if n := (note{a.address, scope, id}); id < b.Marked(a, scope) {
		b.marks.set(n)
		b.remember(a, n.mix())
	}
}

// MarkLasting is Mark for a mark that lasts until the horizon is span beyond id. It does not count towards Latest.
// A scope must always be given the same span.
func (b *Book) MarkLasting(a *Account, scope Scope, id unit.ID, span unit.Time) {
	if id > b.MarkedLasting(a, scope, span) {
		n := note{a.address, scope, id + unit.ID(span)}
		b.marks.set(n)
		b.remember(a, n.mix())
	}
}

// MarkedLasting returns such a mark, or zero.
func (b *Book) MarkedLasting(a *Account, scope Scope, span unit.Time) unit.ID {
	end := b.Marked(a, scope)
	if end == 0 {
		return 0
	}
	return end - unit.ID(span)
}

// Marked returns an account's mark in a scope, or zero.
func (b *Book) Marked(a *Account, scope Scope) unit.ID { return b.marks.get(a.address, scope) }

// SetDeadline replaces an account's deadline in the scope DeadMan, QuoteSwitch, KeyExpiry or LaterKey. Zero removes it.
func (b *Book) SetDeadline(a *Account, scope Scope, deadline unit.Time) {
	n := note{account: a.address, scope: scope, id: unit.ID(deadline)}
	b.deadlines.set(n)
	b.remember(a, n.mix())
}

// Deadline returns an account's deadline in a scope, or zero.
func (b *Book) Deadline(a *Account, scope Scope) unit.Time {
	return b.deadlines.get(a.address, scope).Time()
}

// NextDeadline returns the earliest deadline of a shard's accounts, if there is one.
func (b *Book) NextDeadline(shard int) (unit.Address, Scope, unit.Time, bool) {
	n, ok := b.deadlines[shard].earliest()
	return n.account, n.scope, n.id.Time(), ok
}

// CountDue is how many deadlines have been reached by a time, or limit if that is fewer.
func (b *Book) CountDue(now unit.Time, limit int) (due int) {
	for _, deadlines := range b.deadlines {
		for n := range deadlines.byTime.Scan {
			if n.id.Time() > now || due == limit {
				break
			}
			due++
		}
	}
	return due
}

// A Deadline is that of an account in a scope.
type Deadline struct {
	Account unit.Address
	Scope   Scope
	Time    unit.Time
}

// Deadlines yields a shard's deadlines that are after one time and not after another, up to so many together.
// Each list is valid only until the next. No deadline may be set meanwhile.
func (b *Book) Deadlines(shard int, after, upTo unit.Time, together int) iter.Seq[[]Deadline] {
	return func(yield func([]Deadline) bool) {
		var some []Deadline
		b.deadlines[shard].byTime.Ascend(note{id: unit.ID(after + 1)}, func(n note) bool {
			if n.id.Time() > upTo {
				return false
			}
			if some = append(some, Deadline{n.account, n.scope, n.id.Time()}); len(some) < together {
				return true
			}
			full := some
			some = some[:0]
			return yield(full)
		})
		if len(some) > 0 {
			yield(some)
		}
	}
}

// WatchesKeys reports whether an account has a deadline in the scope KeyExpiry. It is quicker than finding the account.
func (b *Book) WatchesKeys(account unit.Address) bool {
	return b.deadlines.get(account, KeyExpiry) != 0
}

// A note ties a moment to an account and a scope.
type note struct {
	account unit.Address
	scope   Scope
	id      unit.ID
}

func (x note) subjectLess(y note) bool {
	if c := bytes.Compare(x.account[:], y.account[:]); c != 0 {
		return c < 0
	}
	return cmp.Or(cmp.Compare(x.scope.kind, y.scope.kind), cmp.Compare(x.scope.market, y.scope.market),
		bytes.Compare(x.scope.name[:], y.scope.name[:])) < 0
}

func (x note) timeLess(y note) bool { return x.id < y.id || (x.id == y.id && x.subjectLess(y)) }

// A timetable has an agenda for each shard, so that shards can write side by side.
type timetable [shard.Count]agenda

func newTimetable() (t timetable) {
	for i := range t {
		t[i] = newAgenda()
	}
	return t
}

func (t *timetable) clone() (c timetable) {
	for i := range t {
		c[i] = t[i].clone()
	}
	return c
}

func (t *timetable) get(account unit.Address, scope Scope) unit.ID {
	return t[shard.Of(account)].get(account, scope)
}

func (t *timetable) set(n note) { t[shard.Of(n.account)].set(n) }

// An agenda finds one shard's notes by subject and by time. Its trees are copied on
// write, so a clone costs nothing and serves both for undo and for checkpoints.
type agenda struct{ bySubject, byTime *btree.BTreeG[note] }

var noteOptions = btree.Options{NoLocks: true, Degree: 8}

func newAgenda() agenda {
	return agenda{newNotes(), btree.NewBTreeGOptions(note.timeLess, noteOptions)}
}

func (g agenda) clone() agenda { return agenda{g.bySubject.Copy(), g.byTime.Copy()} }

func (g agenda) earliest() (note, bool) { return g.byTime.Min() }

func (g agenda) get(account unit.Address, scope Scope) unit.ID {
	n, _ := g.bySubject.Get(note{account: account, scope: scope})
	return n.id
}

// set replaces the note on n's subject, or removes it if n's time is zero.
func (g agenda) set(n note) {
	if old, ok := g.bySubject.Delete(n); ok {
		g.byTime.Delete(old)
	}
	if n.id != 0 {
		g.bySubject.Set(n)
		g.byTime.Set(n)
	}
}

// forget removes the notes from before horizon.
func (g agenda) forget(horizon unit.ID) {
	for n, ok := g.earliest(); ok && n.id < horizon; n, ok = g.earliest() {
		g.set(note{account: n.account, scope: n.scope})
	}
}
