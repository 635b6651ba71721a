package book

import (
	"encoding/binary"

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
