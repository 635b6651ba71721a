package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A directory lists a State's accounts by address, as its trie does, but flat. A
// block looks up most of them and values all of them, and in the trie each step
// of either is a cache miss that waits for the one before. It never changes.
type directory struct {
	addresses []unit.Address // shared between states until an account opens or closes
	accounts  []*Account
	// starts says where the addresses with each value of the first prefixBits begin, and
	// lastly where they end. It is shared as they are, and is nil in a part made by only.
	starts []uint32
}

// prefixBits leaves a handful of 20,000 addresses to search.
const prefixBits = 13

// nowhere is the place of an account that is not in a directory.
const nowhere = -1

func prefixOf(address unit.Address) int {
	return int(binary.BigEndian.Uint16(address[:]) >> (16 - prefixBits))
}

// place is where an address is or belongs.
func (d directory) place(address unit.Address) (int, bool) {
	first, end := 0, len(d.addresses)
	if d.starts != nil {
		prefix := prefixOf(address)
		first, end = int(d.starts[prefix]), int(d.starts[prefix+1])
	}
	i, found := slices.BinarySearchFunc(d.addresses[first:end], address, compareAddresses)
	return first + i, found
}

// withStarts returns d with a new table of starts.
func (d directory) withStarts() directory {
	d.starts = make([]uint32, 1<<prefixBits+1)
	for _, address := range d.addresses {
		d.starts[prefixOf(address)+1]++
	}
	for prefix := range 1 << prefixBits {
		d.starts[prefix+1] += d.starts[prefix]
	}
	return d
}

// withEdited returns the directory after a block that opened and closed no account.
func (d directory) withEdited(edited []*Trader) directory {
	d.accounts = slices.Clone(d.accounts)
	for _, t := range edited {
		d.accounts[t.place] = t.account
	}
	return d
}

func (d directory) find(address unit.Address) (*Account, bool) {
	if i, ok := d.place(address); ok {
		return d.accounts[i], true
	}
	return nil, false
}

// with returns the directory after some changes, which come by address.
func (d directory) with(changes iter.Seq[trie.Change[*Account]]) directory {
	d.accounts = slices.Clone(d.accounts)
	var openedOrClosed []trie.Change[*Account]
	for c := range changes {
		if i, ok := d.place(unit.Address(c.Key)); ok && !c.Deleted {
			d.accounts[i] = c.Value
		} else {
			openedOrClosed = append(openedOrClosed, c)
		}
	}
	if len(openedOrClosed) == 0 {
		return d
	}
	most := len(d.accounts) + len(openedOrClosed)
	next := directory{addresses: make([]unit.Address, 0, most), accounts: make([]*Account, 0, most)}
	from := 0
	for _, c := range openedOrClosed {
		to, _ := d.place(unit.Address(c.Key))
		next.add(d.addresses[from:to], d.accounts[from:to])
		if from = to; c.Deleted {
			from++
		} else {
			next.add([]unit.Address{unit.Address(c.Key)}, []*Account{c.Value})
		}
	}
	next.add(d.addresses[from:], d.accounts[from:])
	return next.withStarts()
}

// only returns the part of the directory that lists those addresses.
func (d directory) only(addresses []unit.Address) directory {
	places := make([]int, 0, len(addresses))
	for _, address := range addresses {
		if i, ok := d.place(address); ok {
			places = append(places, i)
		}
	}
	slices.Sort(places)
	var part directory
	for _, i := range slices.Compact(places) {
		part.add(d.addresses[i:i+1], d.accounts[i:i+1])
	}
	return part
}

func (d *directory) add(addresses []unit.Address, accounts []*Account) {
	d.addresses, d.accounts = append(d.addresses, addresses...), append(d.accounts, accounts...)
}

func compareAddresses(a, b unit.Address) int {
	// The first eight bytes nearly always decide, and are much faster to compare as a number.
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return bytes.Compare(a[8:], b[8:])
}

// setAccounts gives a new or loaded state its accounts.
func (s *State) setAccounts(accounts *trie.Editor[*Account]) {
	s.accounts = accounts.Freeze()
	s.directory = directory{}.with(s.accounts.ChangesSince(trie.Trie[*Account]{}))
}

type addressedAccount struct {
	address unit.Address
	*Account
}

// everyAccount lists each account as the Draft has it now, in no useful order.
func (d *Draft) everyAccount() []addressedAccount {
	before := d.parent.directory
	all := make([]addressedAccount, len(before.accounts))
	for i, a := range before.accounts {
		all[i] = addressedAccount{before.addresses[i], a}
	}
	for _, t := range d.edited {
		if t.place == nowhere {
			all = append(all, addressedAccount{t.address, t.account})
		} else {
			all[t.place].Account = t.account
		}
	}
	return all
}
