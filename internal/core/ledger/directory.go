package ledger

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A directory holds a State's accounts. It never changes, and shares with the next all that a block leaves alone.
//
// It is a binary tree over the bits of an address, with a page of accounts at each end. Its root is that of
// a trie.Trie of the accounts, and does not depend on where the pages begin. Such a trie would have four objects
// for each account, and following them in each collection would cost more than the trading.
type directory struct {
	top *directoryNode // nil if there is no account
}

// A directoryNode has the accounts that share as many first bits as it is deep.
// They are in its page, or else in its children by their next bit. One child may be nil.
type directoryNode struct {
	child       [2]*directoryNode
	count, open uint32 // of its accounts, and of their open positions
	traits      traits // of all its accounts
	accountPage
	hash [32]byte
}

type addressedAccount struct {
	address unit.Address
	*Account
}

func (a addressedAccount) compare(b addressedAccount) int {
	return compareAddresses(a.address, b.address)
}

func (n *directoryNode) isPage() bool { return n.entries != nil }

func (n *directoryNode) len() int {
	if n == nil {
		return 0
	}
	return int(n.count)
}

func (d directory) len() int { return d.top.len() }

// root commits to every account.
func (d directory) root() [32]byte {
	if d.top == nil {
		return [32]byte{}
	}
	return d.top.hash
}

// find returns an account that the caller may keep, and must not change.
func (d directory) find(address unit.Address) (*Account, bool) {
	switch page, e := d.entry(address); {
	case e == nil:
		return nil, false
	case e.isPacked:
		return page.account(e, new(Account)), true
	default:
		return page.account(e, nil), true
	}
}

// peek is find for a caller that has room for the account, and allocates nothing. It returns nil if there is none.
func (d directory) peek(address unit.Address, room *Account) *Account {
	page, e := d.entry(address)
	if e == nil {
		return nil
	}
	return page.account(e, room)
}

func (d directory) entry(address unit.Address) (*accountPage, *pageEntry) {
	n := d.top
	for depth := 0; n != nil; depth++ {
		if n.child[0] == nil && n.child[1] == nil {
			return &n.accountPage, n.find(address)
		}
		n = n.child[bitOf(&address, depth)]
	}
	return nil, nil
}

// scan yields, in order of address, the accounts that have any of some traits. Each is valid only until the next.
func (d directory) scan(wanted traits) iter.Seq2[unit.Address, *Account] {
	return func(yield func(unit.Address, *Account) bool) {
		room := new(Account)
		last := new(accountPage) // It is read while the next is on its way from memory.
		yieldLast := func(next *accountPage) bool {
			next.prefetch()
			p := last
			last = next
			for i := range p.entries {
				if e := &p.entries[i]; e.traits&wanted != 0 && !yield(e.address, p.account(e, room)) {
					return false
				}
			}
			return true
		}
		if d.top.eachPage(wanted, yieldLast) {
			yieldLast(new(accountPage))
		}
	}
}

// scanFrom is scan of the addresses that are not below first.
func (d directory) scanFrom(first unit.Address, wanted traits) iter.Seq2[unit.Address, *Account] {
	var later []*directoryNode // from the last to the first
	n := d.top
	for depth := 0; n != nil && !n.isPage(); depth++ {
		side := bitOf(&first, depth)
		if side == 0 {
			later = append(later, n.child[1])
		}
		n = n.child[side]
	}
	later = append(later, n)
	return func(yield func(unit.Address, *Account) bool) {
		for _, part := range slices.Backward(later) {
			for address, a := range (directory{part}).scan(wanted) {
				if (part != n || compareAddresses(address, first) >= 0) && !yield(address, a) {
					return
				}
			}
		}
	}
}

func (n *directoryNode) eachPage(wanted traits, visit func(*accountPage) bool) bool {
	switch {
	case n == nil || n.traits&wanted == 0:
		return true
	case n.isPage():
		return visit(&n.accountPage)
	}
	prefetch.Of(n.child[0])
	prefetch.Of(n.child[1])
	return n.child[0].eachPage(wanted, visit) && n.child[1].eachPage(wanted, visit)
}

// accountsPerPart is the most that one task of a scanCrew reads.
const accountsPerPart = 4096

// scanCrew is how many goroutines read accounts while the whole block waits, as it does after a gap in a price.
const scanCrew shard.Crew = 8

// parts splits the accounts, in order of address, for goroutines to scan side by side. A part serves for nothing else.
func (d directory) parts() []directory {
	switch {
	case d.top == nil:
		return nil
	case d.len() <= accountsPerPart:
		return []directory{d}
	}
	return append(directory{d.top.child[0]}.parts(), directory{d.top.child[1]}.parts()...)
}

// with returns the directory after some edits, which it sorts. A nil account is closed.
// Of two edits with one address, the later counts. The accounts must never change again.
func (d directory) with(edits []addressedAccount) directory {
	if !slices.IsSortedFunc(edits, addressedAccount.compare) {
		slices.SortStableFunc(edits, addressedAccount.compare)
	}
	return directory{new(packer).edit(d.top, 0, edits)}
}

// The two halves of a node are edited side by side if each has editsPerWorker, down to parallelDepth.
const (
	editsPerWorker = 64
	parallelDepth  = 3
)

// edit returns the node that takes n's place after some edits, which belong below it.
func (k *packer) edit(n *directoryNode, depth int, edits []addressedAccount) *directoryNode {
	if len(edits) == 0 {
		return n
	}
	var child [2]*directoryNode
	switch {
	case n != nil && !n.isPage():
		child = n.child
	case n != nil || len(edits) <= maxPageAccounts || edits[0].address == edits[len(edits)-1].address:
		k.items = mergeEdits(k.items[:0], n, edits)
		return k.build(k.items, depth)
	}
	half := sort.Search(len(edits), func(i int) bool { return bitOf(&edits[i].address, depth) == 1 })
	if depth < parallelDepth && min(half, len(edits)-half) >= editsPerWorker {
		return k.join(k.editSideBySide(child, depth+1, edits[:half], edits[half:]), depth)
	}
	for side, own := range [...][]addressedAccount{edits[:half], edits[half:]} {
		prefetch.Of(child[1-side]) // for join
		if len(edits) > ahead && len(own) <= ahead {
			prefetchPages(child[side], depth+1, own)
		}
		child[side] = k.edit(child[side], depth+1, own)
	}
	return k.join(child, depth)
}

func (k *packer) editSideBySide(n [2]*directoryNode, depth int, left, right []addressedAccount) [2]*directoryNode {
	var other sync.WaitGroup
	other.Go(func() { n[0] = new(packer).edit(n[0], depth, left) })
	n[1] = k.edit(n[1], depth, right)
	other.Wait()
	return n
}

// mergeEdits appends, in order, the accounts that some edits leave in a page, which may be nil.
func mergeEdits(items []pageItem, page *directoryNode, edits []addressedAccount) []pageItem {
	old := 0
	for i, edit := range edits {
		for ; old < page.len() && compareAddresses(page.entries[old].address, edit.address) <= 0; old++ {
			if page.entries[old].address != edit.address {
				items = append(items, page.item(old))
			}
		}
		isLast := i+1 == len(edits) || edits[i+1].address != edit.address
		if isLast && edit.Account != nil {
			items = append(items, pageItem{addressedAccount: edit})
		}
	}
	for ; old < page.len(); old++ {
		items = append(items, page.item(old))
	}
	return items
}

// build makes the node of some items, which are in order.
func (k *packer) build(items []pageItem, depth int) *directoryNode {
	if len(items) == 0 {
		return nil
	}
	if len(items) > maxPageAccounts {
		half := sort.Search(len(items), func(i int) bool { return bitOf(&items[i].address, depth) == 1 })
		return newBranch([2]*directoryNode{k.build(items[:half], depth+1), k.build(items[half:], depth+1)}, depth)
	}
	n := &directoryNode{count: uint32(len(items)), accountPage: k.pack(items)}
	n.hash = rootOfEntries(n.entries)
	for i := range n.entries {
		n.traits |= n.entries[i].traits
		n.open += uint32(n.entries[i].open)
	}
	return n
}

// join makes the node of two halves. If closed accounts have left few, those go back into one page.
func (k *packer) join(child [2]*directoryNode, depth int) *directoryNode {
	if child[0].len()+child[1].len() > maxPageAccounts/2 {
		return newBranch(child, depth)
	}
	k.items = child[1].appendItems(child[0].appendItems(k.items[:0]))
	return k.build(k.items, depth)
}

func newBranch(child [2]*directoryNode, depth int) *directoryNode {
	n := &directoryNode{child: child}
	for _, c := range child {
		if c != nil {
			n.count, n.open, n.traits, n.hash = n.count+c.count, n.open+c.open, n.traits|c.traits, c.hash
		}
	}
	if child[0] != nil && child[1] != nil { // A trie has no branch with one child.
		n.hash = trie.BranchHash(depth, &child[0].hash, &child[1].hash)
	}
	return n
}

func (n *directoryNode) appendItems(items []pageItem) []pageItem {
	n.eachPage(isPresent, func(p *accountPage) bool {
		for i := range p.entries {
			items = grow.Append(items, p.item(i))
		}
		return true
	})
	return items
}

// changesSince tells visit, in order of address, of each account that differs from old's. A closed one is nil,
// and any other is valid only during the call. The cost follows the number of changes.
func (d directory) changesSince(old directory, visit func(unit.Address, *Account)) {
	var was, now []pageItem
	room := new(Account)
	var compare func(a, b *directoryNode)
	compare = func(a, b *directoryNode) {
		switch {
		case a == b || a != nil && b != nil && a.hash == b.hash:
		case a == nil:
			for address, account := range (directory{b}).scan(isPresent) {
				visit(address, account)
			}
		case b != nil && !a.isPage() && !b.isPage():
			compare(a.child[0], b.child[0])
			compare(a.child[1], b.child[1])
		default:
			was, now = a.appendItems(was[:0]), b.appendItems(now[:0])
			compareItems(was, now, room, visit)
		}
	}
	compare(old.top, d.top)
}

func compareItems(was, now []pageItem, room *Account, visit func(unit.Address, *Account)) {
	for _, item := range now {
		for ; len(was) > 0 && compareAddresses(was[0].address, item.address) < 0; was = was[1:] {
			visit(was[0].address, nil)
		}
		isOld := len(was) > 0 && was[0].address == item.address
		if !isOld || was[0].entry.hash != item.entry.hash {
			visit(item.address, item.page.account(item.entry, room))
		}
		if isOld {
			was = was[1:]
		}
	}
	for _, item := range was {
		visit(item.address, nil)
	}
}

// editedTrader returns the account's Trader if this block has changed it, and otherwise nil.
func (d *Draft) editedTrader(address unit.Address) *Trader {
	if t := d.traders[shard.Of(address)][address]; t != nil && t.owned {
		return t
	}
	return nil
}

// accountsOf yields those of some Traders, as they now are.
func accountsOf(traders []*Trader) iter.Seq2[unit.Address, *Account] {
	return func(yield func(unit.Address, *Account) bool) {
		for i, t := range traders {
			prefetchTraders(traders[i:], itself)
			if !yield(t.address, t.account) {
				return
			}
		}
	}
}
