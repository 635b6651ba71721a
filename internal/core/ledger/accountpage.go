package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An edit copies a whole page, so pages are small, and an account with many positions keeps them outside.
const (
	maxPageAccounts    = 16
	maxPackedPositions = 8
)

// An accountPage holds a few accounts whose addresses are neighbours, and never changes.
// Its entries and positions have no pointers, so the collector does not read them.
type accountPage struct {
	entries   []pageEntry       // by address
	positions []margin.Position // of the packed accounts, in the same order
	unpacked  []Account         // those with keys, subaccounts, volume or many positions
}

// A pageEntry is one account of a page.
type pageEntry struct {
	address   unit.Address
	open      uint16 // how many of its positions have a size
	isPacked  bool
	positions uint8 // how many it has, if it is packed
	first     uint8 // the index of its first position, or else its own among the unpacked
	traits    traits
	hash      [32]byte // of its leaf
	plainFields
}

// traits say what some accounts may have, so that a walk can pass over the others. Markets share bits.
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

// traitsOf also counts the open positions.
func traitsOf(a *Account) (all traits, open uint16) {
	all = isPresent
	for i := range a.positions {
		if p := &a.positions[i]; p.Size != 0 {
			all |= holds(p.Market)
			open++
		}
	}
	if a.overdue > 0 {
		all |= isOverdue
	}
	if a.empty() {
		all |= isEmpty
	}
	return all, open
}

// account returns the account of one of the page's entries. It may use room for that.
func (p *accountPage) account(e *pageEntry, room *Account) *Account {
	if !e.isPacked {
		return &p.unpacked[e.first]
	}
	*room = Account{plainFields: e.plainFields}
	if e.positions > 0 {
		room.positions = slices.Clip(p.positions[e.first:][:e.positions])
	}
	return room
}

// find returns nil if the page has no such entry.
func (p *accountPage) find(address unit.Address) *pageEntry {
	low, high := 0, len(p.entries)
	for low < high { // slices.BinarySearchFunc would copy each entry that it probes
		mid := (low + high) / 2
		switch e := &p.entries[mid]; compareAddresses(e.address, address) {
		case 0:
			return e
		case -1:
			low = mid + 1
		default:
			high = mid
		}
	}
	return nil
}

// A pageItem is an account on its way into a page: either an entry of another page, or one that a block has edited.
type pageItem struct {
	addressedAccount
	page  *accountPage
	entry *pageEntry
}

func (p *accountPage) item(i int) pageItem {
	e := &p.entries[i]
	return pageItem{addressedAccount: addressedAccount{address: e.address}, page: p, entry: e}
}

func (a *Account) fitsInPage() bool {
	return len(a.positions) <= maxPackedPositions && len(a.keys) == 0 && a.subaccounts == nil && a.volume == nil
}

// A packer makes pages. It belongs to one goroutine.
type packer struct {
	items     []pageItem
	positions []margin.Position
	unpacked  []Account
	encoded   []byte
}

// pack makes a page of at most maxPageAccounts items, which are in order of address.
func (k *packer) pack(items []pageItem) accountPage {
	entries := make([]pageEntry, len(items))
	k.positions, k.unpacked = k.positions[:0], k.unpacked[:0]
	var room Account
	for i, item := range items {
		e, a := &entries[i], item.Account
		if item.entry != nil {
			*e, a = *item.entry, item.page.account(item.entry, &room)
		} else {
			k.encoded = a.AppendTo(trie.LeafPrefix(k.encoded[:0], item.address[:]))
			*e = pageEntry{address: item.address, isPacked: a.fitsInPage(), hash: sha256.Sum256(k.encoded), plainFields: a.plainFields}
			e.traits, e.open = traitsOf(a)
		}
		if e.isPacked {
			e.first, e.positions = uint8(len(k.positions)), uint8(len(a.positions))
			k.positions = append(k.positions, a.positions...)
		} else {
			e.first = uint8(len(k.unpacked))
			k.unpacked = append(k.unpacked, *a)
		}
	}
	return accountPage{entries, append([]margin.Position(nil), k.positions...), append([]Account(nil), k.unpacked...)}
}

// rootOfEntries is the hash of the trie that has those leaves. There must be one at least.
func rootOfEntries(entries []pageEntry) [32]byte {
	if len(entries) == 1 {
		return entries[0].hash
	}
	bit := firstDifferentBit(&entries[0].address, &entries[len(entries)-1].address)
	half := 1
	for bitOf(&entries[half].address, bit) == 0 {
		half++
	}
	left, right := rootOfEntries(entries[:half]), rootOfEntries(entries[half:])
	return trie.BranchHash(bit, &left, &right)
}

// bitOf counts from the highest bit of the first byte.
func bitOf(address *unit.Address, bit int) int { return int(address[bit/8]>>(7-bit%8)) & 1 }

// firstDifferentBit is for two addresses that do differ.
func firstDifferentBit(a, b *unit.Address) int {
	i := 0
	for a[i] == b[i] {
		i++
	}
	return 8*i + bits.LeadingZeros8(a[i]^b[i])
}

func compareAddresses(a, b unit.Address) int {
	// The first eight bytes nearly always decide, and are much faster to compare as a number.
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return bytes.Compare(a[8:], b[8:])
}
