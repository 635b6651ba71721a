package ledger

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A directory holds a State's accounts, in pages by address. It never changes, and shares with the next all that a block leaves alone.
type directory struct {
	table trie.Table[accountPage]
}

// A pageList is some pages that follow each other.
type pageList = []trie.Chunk[accountPage]

type addressedAccount struct {
	address unit.Address
	*Account
}

func (a *addressedAccount) key() *unit.Address { return &a.address }

func addressesOf(accounts []addressedAccount) []unit.Address {
	addresses := make([]unit.Address, len(accounts))
	for i := range accounts {
		addresses[i] = accounts[i].address
	}
	return addresses
}

func (a addressedAccount) compare(b addressedAccount) int {
	return compareAddresses(a.address, b.address)
}

// A locatedAccount is where a directory has one.
type locatedAccount struct {
	page *accountPage
	slot slot
}

func (at *locatedAccount) address() *unit.Address { return &at.page.entries[at.slot].address }

// readLocated yields some accounts, each after its index. Each is valid only until the next.
func readLocated(list []locatedAccount) iter.Seq2[int, *Account] {
	return func(yield func(int, *Account) bool) {
		room := new(Account)
		for first := 0; first < len(list); first += ahead {
			some := list[first:min(first+ahead, len(list))]
			for _, at := range some {
				prefetch.Of(at.page)
			}
			for _, at := range some {
				at.page.prefetchEntry(at.slot)
			}
			for _, at := range some {
				at.page.prefetchAccount(at.slot)
			}
			for _, at := range some {
				at.page.prefetchLoosePositions(at.slot)
			}
			for i, at := range some {
				if !yield(first+i, at.page.account(at.slot, room)) {
					return
				}
			}
		}
	}
}

// lookUp yields the accounts at those of some addresses that have one. Each is valid only until the next.
func (d directory) lookUp(addresses []unit.Address) iter.Seq2[locatedAccount, *Account] {
	return func(yield func(locatedAccount, *Account) bool) {
		room := new(Account)
		for some := range slices.Chunk(addresses, ahead) {
			d.prefetch(some, (*accountPage).prefetchLoosePositions)
			for i := range some {
				if page, at := d.locate(&some[i]); at >= 0 && !yield(locatedAccount{page, at}, page.account(at, room)) {
					return
				}
			}
		}
	}
}

func (d directory) len() int { return d.table.Len() }

// root commits to every account.
func (d directory) root() [32]byte { return d.table.Root() }

// find returns an account that the caller may keep, and must not change.
func (d directory) find(address unit.Address) (*Account, bool) {
	switch page, i := d.locate(&address); {
	case i < 0:
		return nil, false
	case page.isLoose.has(i):
		return page.looseAccount(i), true
	default:
		return page.account(i, new(Account)), true
	}
}

// peek is find for a caller that has room for the account, and allocates nothing. It returns nil if there is none.
func (d directory) peek(address unit.Address, room *Account) *Account {
	page, i := d.locate(&address)
	if i < 0 {
		return nil
	}
	return page.account(i, room)
}

// locate gives the slot -1 if there is no such account.
func (d directory) locate(address *unit.Address) (*accountPage, slot) {
	if page := d.pageFor(address); page != nil {
		return page, page.find(address)
	}
	return nil, -1
}

// pageFor is the only one that may have an address, or nil.
func (d directory) pageFor(address *unit.Address) *accountPage {
	if pages := d.table.Near(new(keyOfAddress(address))); len(pages) > 0 {
		return pages[0].Content
	}
	return nil
}

// prefetch prepares for finding some accounts and reading their positions. It takes one step for all
// of a few dozen at a time, so that their cache misses overlap. The last step is the caller's, and its slot may be -1.
func (d directory) prefetch(addresses []unit.Address, lastStep func(*accountPage, slot)) {
	var pages [ahead]*accountPage
	var likely [ahead]slot
	for some := range slices.Chunk(addresses, ahead) {
		for i := range some {
			d.table.PrefetchNear(new(keyOfAddress(&some[i])))
		}
		for i := range some {
			pages[i] = d.pageFor(&some[i])
			prefetch.Of(pages[i])
		}
		for i := range some {
			if likely[i] = -1; pages[i] != nil {
				likely[i] = pages[i].nextTagged(0, &some[i])
				pages[i].prefetchEntry(likely[i])
			}
		}
		for i := range some {
			pages[i].prefetchAccount(likely[i])
		}
		for i := range some {
			lastStep(pages[i], likely[i])
		}
	}
}

// with returns the directory after some edits, which it sorts. A nil account is closed.
// Of two edits with one address, the later counts. What the accounts refer to must never change again.
func (d directory) with(edits []addressedAccount) directory {
	return d.withSorted(lastOfEach(edits, addressedAccount.compare))
}

// withSorted takes edits that are in order, one for each address.
func (d directory) withSorted(edits []addressedAccount) directory {
	return directory{trie.With(d.table, accountLayout{}, edits, crewForEdits(len(edits)))}
}

// crewForEdits is how many goroutines are worth waking for so many edits of a table.
func crewForEdits(edits int) shard.Crew { return min(shard.Crew(1+edits/256), scanCrew) }

// lastOfEach sorts some items, and keeps only the last of those that are equal.
func lastOfEach[T any](items []T, compare func(a, b T) int) []T {
	if !slices.IsSortedFunc(items, compare) {
		slices.SortStableFunc(items, compare)
	}
	kept := 0
	for i := range items {
		if i+1 == len(items) || compare(items[i], items[i+1]) != 0 {
			items[kept] = items[i]
			kept++
		}
	}
	return items[:kept]
}

// changesSince tells visit, in order of address, of each account that differs from old's. A closed one is nil,
// and any other is valid only during the call. The cost follows the number of changes.
func (d directory) changesSince(old directory, visit func(unit.Address, *Account)) {
	room := new(Account)
	for changes := range d.table.ChangesSince(old.table, accountLayout{}.KeyAt) {
		for _, c := range changes {
			c.Content.prefetchEntry(c.Slot)
		}
		for _, c := range changes {
			c.Content.prefetchAccount(c.Slot)
		}
		for i, c := range changes {
			if i+1 < len(changes) {
				changes[i+1].Content.prefetchLoosePositions(changes[i+1].Slot)
			}
			if address := c.Content.entries[c.Slot].address; c.IsDeleted {
				visit(address, nil)
			} else {
				visit(address, c.Content.account(c.Slot, room))
			}
		}
	}
}
