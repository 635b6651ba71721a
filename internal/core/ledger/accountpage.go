package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/trie"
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
	// These fill one cache line, which is all that a scan reads of most pages.
	exposures []exposure // of the accounts that are not large, by slot
	traits    []traits   // by slot
	anyTraits traits
	isLarge   slots

	isLoose   slots
	loose     []*Account            // in order of slot
	entries   []pageEntry           // by slot; of a loose account only the address counts
	positions []margin.Position     // of the entries, in the same order
	tags      [maxPageAccounts]byte // the last byte of each address, so that a search reads no other entry

	isUnfit slots // see fitsInPage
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
	isEmpty traits = 1 << iota
	isOverdue
	isPresent // every account is
	firstMarketTrait

	marketTraits = 61 // how many there are
	holdsAny     = ^(firstMarketTrait - 1)
)

// holds is the trait of an open position in a market.
func holds(m unit.Market) traits { return firstMarketTrait << (m % marketTraits) }

func traitsOf(a *Account) traits {
	all := isPresent
	for i := 0; i < len(a.positions) && all&holdsAny != holdsAny; i++ {
		if p := &a.positions[i]; p.Size != 0 {
			all |= holds(p.Market)
		}
	}
	if a.overdue > 0 {
		all |= isOverdue
	}
	if all&holdsAny == 0 && a.empty() {
		all |= isEmpty
	}
	return all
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
	for i >= 0 && !sameAddress(&p.entries[i].address, address) {
		i = p.nextTagged(i+1, address)
	}
	return i
}

// accountLayout is how the directory's table keeps its pages.
type accountLayout struct{}

func keyOfAddress(a *unit.Address) trie.Key {
	return trie.Key{binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(a[8:]), uint64(binary.BigEndian.Uint32(a[16:])) << 32}
}

func (accountLayout) MaxChunk() int                       { return maxPageAccounts }
func (accountLayout) Key(edit *addressedAccount) trie.Key { return keyOfAddress(&edit.address) }
func (accountLayout) Deletes(edit *addressedAccount) bool { return edit.Account == nil }
func (accountLayout) KeyAt(p *accountPage, i slot) trie.Key {
	return keyOfAddress(&p.entries[i].address)
}

func (accountLayout) AppendLeaf(b []byte, edits []addressedAccount) []byte {
	if len(edits) > 4 {
		prefetch.Of(edits[4].Account)
		if a := edits[2].Account; a != nil {
			prefetch.Slice(a.positions)
		}
	}
	return edits[0].AppendTo(trie.LeafPrefix(b, edits[0].address[:]))
}

func (accountLayout) Search(p *accountPage, edit *addressedAccount) (slot, bool) {
	if i := p.find(&edit.address); i >= 0 {
		return i, true
	}
	return p.firstFrom(edit.address), false
}

// firstFrom is the first slot whose address is not below that one, or the end.
func (p *accountPage) firstFrom(address unit.Address) slot {
	i, _ := slices.BinarySearchFunc(p.entries, address, func(e pageEntry, a unit.Address) int { return compareAddresses(e.address, a) })
	return i
}

func (accountLayout) Prefetch(p *accountPage, edit *addressedAccount) {
	p.prefetchEntry(p.nextTagged(0, &edit.address))
	prefetch.Slice(p.loose)
	prefetch.Slice(p.traits)
	prefetch.Slice(p.exposures)
}

func (accountLayout) Build(p, old *accountPage, accounts []trie.Source[addressedAccount], keepsKeys bool) {
	p.describe(old, accounts)
	var edited slots
	for i := range accounts {
		edited.set(i, accounts[i].Edit != nil)
	}
	if !keepsKeys || ((old.isLoose|edited)&^p.isUnfit).count() > maxNeedlesslyLoose {
		p.pack(old, accounts)
		return
	}
	p.tags, p.entries, p.positions, p.isLoose = old.tags, old.entries, old.positions, old.isLoose|edited
	p.loose = make([]*Account, 0, p.isLoose.count())
	for i := range p.isLoose.all {
		if edited.has(i) {
			p.loose = append(p.loose, accounts[i].Edit.loosened())
		} else {
			p.loose = append(p.loose, old.looseAccount(i))
		}
	}
}

// loosened is a copy for a page to keep. It holds on to none of the memory that a Draft's accounts share.
func (a *Account) loosened() *Account {
	kept := *a
	if cap(a.positions) <= maxPackedPositions {
		kept.positions = append([]margin.Position(nil), a.positions...)
	}
	return &kept
}

// describe sets what scans read of a new page. It reads only the accounts that were edited.
func (p *accountPage) describe(old *accountPage, accounts []trie.Source[addressedAccount]) {
	var kept []exposure
	if old != nil {
		kept = old.exposures
	}
	room := len(kept)
	for i := range accounts {
		if edit := accounts[i].Edit; edit != nil && !edit.isLarge() {
			room += len(edit.positions)
		}
	}
	p.traits, p.exposures = make([]traits, len(accounts)), make([]exposure, 0, room)
	for i := 0; i < len(accounts); {
		if edit := accounts[i].Edit; edit != nil {
			p.describeEdited(i, edit.Account)
			i++
			continue
		}
		first, run := accounts[i].Slot, 1
		for i+run < len(accounts) && accounts[i+run] == (trie.Source[addressedAccount]{Slot: first + run}) {
			run++
		}
		kept = p.describeKept(i, old, first, run, kept)
		i += run
	}
	for _, own := range p.traits {
		p.anyTraits |= own
	}
}

func (p *accountPage) describeEdited(i slot, a *Account) {
	p.traits[i] = traitsOf(a)
	p.isUnfit.set(i, !a.fitsInPage())
	p.isLarge.set(i, a.isLarge())
	if !a.isLarge() {
		p.exposures = appendExposures(p.exposures, a, i)
	}
}

// describeKept copies to the slots from i on what old says of a run of its own. It takes their exposures from kept, and returns the rest.
func (p *accountPage) describeKept(i slot, old *accountPage, first slot, run int, kept []exposure) []exposure {
	copy(p.traits[i:i+run], old.traits[first:])
	ofRun := slots(1)<<run - 1
	p.isUnfit |= old.isUnfit >> first & ofRun << i
	p.isLarge |= old.isLarge >> first & ofRun << i
	for len(kept) > 0 && slot(kept[0].slot) < first {
		kept = kept[1:]
	}
	own := 0
	for own < len(kept) && slot(kept[own].slot) < first+run {
		own++
	}
	p.exposures = append(p.exposures, kept[:own]...)
	for j := len(p.exposures) - own; j < len(p.exposures) && i != first; j++ {
		p.exposures[j].slot += uint8(i - first)
	}
	return kept[own:]
}

// pack gives a new page arrays of its own, and leaves loose only the accounts that do not fit them.
func (p *accountPage) pack(old *accountPage, accounts []trie.Source[addressedAccount]) {
	if old != nil {
		prefetch.Slice(old.entries)
		prefetch.Slice(old.positions)
	}
	var room Account
	positions := 0
	for i, from := range accounts {
		switch {
		case p.isUnfit.has(i):
		case from.Edit != nil:
			positions += len(from.Edit.positions)
		default:
			positions += len(old.account(from.Slot, &room).positions)
		}
	}
	p.positions = make([]margin.Position, 0, positions)
	p.isLoose, p.loose, p.entries = p.isUnfit, make([]*Account, 0, p.isUnfit.count()), make([]pageEntry, len(accounts))
	for i, from := range accounts {
		e, a := &p.entries[i], &room
		if from.Edit != nil {
			e.address, a = from.Edit.address, from.Edit.Account
		} else {
			e.address, a = old.entries[from.Slot].address, old.account(from.Slot, a)
		}
		p.tags[i] = tagOf(&e.address)
		if !p.isLoose.has(i) {
			e.first, e.positions, e.plainFields = uint16(len(p.positions)), uint16(len(a.positions)), a.plainFields
			p.positions = append(p.positions, a.positions...)
		} else if from.Edit != nil {
			p.loose = append(p.loose, from.Edit.loosened())
		} else {
			p.loose = append(p.loose, old.looseAccount(from.Slot))
		}
	}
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

// sameAddress is ==, without the call that the compiler makes for twenty bytes.
func sameAddress(a, b *unit.Address) bool {
	return *(*[16]byte)(a[:]) == *(*[16]byte)(b[:]) && *(*[4]byte)(a[16:]) == *(*[4]byte)(b[16:])
}

func compareAddresses(a, b unit.Address) int {
	// The first eight bytes nearly always decide, and are much faster to compare as a number.
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return bytes.Compare(a[8:], b[8:])
}
