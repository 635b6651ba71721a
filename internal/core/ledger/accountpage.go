package ledger

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxPageAccounts is as many as a word has bits.
	maxPageAccounts = 64
	// maxPackedPositions is the most that a packed account has. One with more is large.
	maxPackedPositions = 8
	// maxNeedlesslyLoose is how many of a page's accounts may be loose only because they have changed.
	maxNeedlesslyLoose = 8
)

// An accountPage holds up to maxPageAccounts accounts whose addresses are neighbours, and never changes.
//
// Most accounts are packed: they lie in arrays with no pointers, which the collector does not read, and which a page shares with
// its next version. The others are loose, each in an Account of its own. Those are the accounts that do not fit the arrays, and
// those that have changed since the page was last packed. So a busy account's change copies none of its neighbours.
type accountPage struct {
	// These fill one cache line, which is all that a scan reads of a page in which it wants nothing.
	traits    []traits // by slot
	anyTraits traits
	kinds

	isLoose   slots
	loose     []*Account            // in order of slot
	entries   []pageEntry           // by slot; of a loose account only the address counts
	positions []margin.Position     // of the entries, in the same order
	tags      [maxPageAccounts]byte // the last byte of each address, so that a search reads no other entry

	wasHandedOver, beganNearlyEmpty slots // only in a pageOverlay
}

// kinds are the slots of a page's accounts of each kind.
type kinds struct {
	isAtRisk          slots // it has an open position, a debt, or a wait for liquidation
	hasLong, hasShort slots
	isUnfit           slots // see fitsInPage
}

// A slot is an account's place in its page.
type slot = int

// slots has a bit for each.
type slots uint64

func (s slots) has(i slot) bool { return s>>i&1 != 0 }
func (s slots) count() int      { return bits.OnesCount64(uint64(s)) }

// rank is how many of the slots come before i.
func (s slots) rank(i slot) int { return (s & (1<<i - 1)).count() }

// all yields them in order.
func (s slots) all(yield func(slot) bool) {
	for s != 0 && yield(bits.TrailingZeros64(uint64(s))) {
		s &= s - 1
	}
}

func (s *slots) set(i slot, to bool) {
	if *s &^= 1 << i; to {
		*s |= 1 << i
	}
}

// A pageEntry is a packed account.
type pageEntry struct {
	address          unit.Address
	first, positions uint16 // the index of its first position, and how many it has
	plainFields
}

// traits say what some accounts may have, so that a scan can pass over the others. Markets share bits.
// Which markets share one is a rule: see advanceRoll.
type traits uint64

const (
	isEmpty   traits = 1 << iota
	isPresent        // every account is
	firstMarketTrait

	marketTraits = 61 // how many there are
	holdsAny     = ^(firstMarketTrait - 1)
)

// holds is the trait of an open position in a market.
func holds(m unit.Market) traits { return firstMarketTrait << (m % marketTraits) }

// describe returns an account's traits, and its kinds as if it were in slot 0.
func describe(a *Account) (all traits, k kinds) {
	all = isPresent
	hasDebt := a.balance.Negative()
	for i := range a.positions {
		switch p := &a.positions[i]; {
		case p.Size > 0:
			all, k.hasLong = all|holds(p.Market), 1
		case p.Size < 0:
			all, k.hasShort = all|holds(p.Market), 1
		default:
			hasDebt = hasDebt || p.Margin.Less(p.Cost)
		}
	}
	if all&holdsAny == 0 && a.balance == wide.Zero {
		all |= isEmpty
	}
	k.isAtRisk.set(0, all&holdsAny != 0 || hasDebt || a.overdue != 0)
	k.isUnfit.set(0, !a.fitsInPage())
	return all, k
}

// copyFrom gives a run of slots from i on, which have no kinds yet, those of other's slots from first on.
func (k *kinds) copyFrom(i slot, other *kinds, first slot, run int) {
	move := func(s slots) slots { return s >> first & (1<<run - 1) << i }
	k.isAtRisk |= move(other.isAtRisk)
	k.hasLong |= move(other.hasLong)
	k.hasShort |= move(other.hasShort)
	k.isUnfit |= move(other.isUnfit)
}

// having is the slots of the accounts that have any of some traits.
func (p *accountPage) having(wanted traits) (found slots) {
	if p.anyTraits&wanted == 0 {
		return 0
	}
	for i, own := range p.traits {
		if own&wanted != 0 {
			found |= 1 << i
		}
	}
	return found
}

func (a *Account) isLarge() bool { return len(a.positions) > maxPackedPositions }

func (a *Account) fitsInPage() bool {
	return !a.isLarge() && len(a.keys) == 0 && a.subaccounts == nil && a.volume == nil
}

func (p *accountPage) looseAccount(i slot) *Account { return p.loose[p.isLoose.rank(i)] }

// account returns the one in a slot. If that is packed, it uses room.
func (p *accountPage) account(i slot, room *Account) *Account {
	if p.isLoose.has(i) {
		return p.looseAccount(i)
	}
	e := &p.entries[i]
	*room = Account{plainFields: e.plainFields}
	if e.positions > 0 {
		room.positions = slices.Clip(p.positions[e.first:][:e.positions])
	}
	return room
}

func (p *accountPage) countPositions(i slot) int {
	if p.isLoose.has(i) {
		return len(p.looseAccount(i).positions)
	}
	return int(p.entries[i].positions)
}

func tagOf(address *unit.Address) byte { return address[len(address)-1] }

// nextTagged is the first slot from i on that may have an address, or -1.
func (p *accountPage) nextTagged(i slot, address *unit.Address) slot {
	if further := bytes.IndexByte(p.tags[i:len(p.entries)], tagOf(address)); further >= 0 {
		return i + further
	}
	return -1
}

// find returns -1 if the page has no such account.
func (p *accountPage) find(address *unit.Address) slot {
	i := p.nextTagged(0, address)
	for i >= 0 && !p.entries[i].address.Is(address) {
		i = p.nextTagged(i+1, address)
	}
	return i
}

// firstFrom is the first slot whose address is not below that one, or the end.
func (p *accountPage) firstFrom(address unit.Address) slot {
	i, _ := slices.BinarySearchFunc(p.entries, address, func(e pageEntry, a unit.Address) int { return compareAddresses(e.address, a) })
	return i
}

// The three steps by which an account comes to the cache. Each follows what the one before has fetched. A slot may be -1.

func (p *accountPage) prefetchEntry(i slot) {
	if i >= 0 && p.isLoose.has(i) {
		prefetch.Line(&p.entries[i])
		prefetch.Line(&p.loose[p.isLoose.rank(i)])
	} else if i >= 0 {
		prefetch.Of(&p.entries[i])
	}
}

func (p *accountPage) prefetchAccount(i slot) {
	if i >= 0 && p.isLoose.has(i) {
		prefetch.Of(p.looseAccount(i))
	} else if i >= 0 {
		e := &p.entries[i]
		prefetch.Slice(p.positions[e.first:][:e.positions])
	}
}

func (p *accountPage) prefetchLoosePositions(i slot) {
	if i >= 0 && p.isLoose.has(i) {
		prefetch.Slice(p.looseAccount(i).positions)
	}
}
