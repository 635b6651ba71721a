package hlapi

// This file finds the audiences that a block may have something for. Most accounts have no event in most blocks,
// and a fill must not wait while tens of thousands of their audiences are looked at.

import (
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A tag is a few bits of an address. Accounts that share one cost only a look at each other's audiences.
type tag uint32

const tags = 1 << 18

func tagOf(account unit.Address) tag { return tag(binary.LittleEndian.Uint32(account[:]) % tags) }

type tagSet [tags / 64]uint64

func (s *tagSet) add(account unit.Address) {
	t := tagOf(account)
	s[t/64] |= 1 << (t % 64)
}

func (s *tagSet) has(t tag) bool { return s[t/64]>>(t%64)&1 == 1 }

// An audienceList has each audience beside the tag of its topic's user. It belongs to the feed's lock.
type audienceList struct {
	all  []*audience
	tags []tag
}

func (l *audienceList) add(a *audience) {
	a.place = len(l.all)
	l.all, l.tags = append(l.all, a), append(l.tags, tagOf(a.topic.user))
}

func (l *audienceList) remove(a *audience) {
	last := len(l.all) - 1
	l.all[a.place], l.tags[a.place] = l.all[last], l.tags[last]
	l.all[a.place].place = a.place
	l.all, l.tags = slices.Delete(l.all, last, last+1), l.tags[:last]
}

func (f *feed) listFor(a *audience) *audienceList {
	if a.channel.events != nil && a.channel.takes&aUser != 0 {
		return &f.ofAccounts
	}
	return &f.others
}

// concernedBy lists the audiences of accounts' events that a block may have something for. Those of orders come first,
// since a bot drops a fill of an order that it has not heard of.
func (f *feed) concernedBy(record *archive.Record, happened func() (*happenings, error)) []*audience {
	f.mu.Lock()
	hasAny := len(f.ofAccounts.all) > 0
	f.mu.Unlock()
	if !hasAny {
		return nil
	}
	concerned := f.accountsIn(record, happened)

	f.mu.Lock()
	defer f.mu.Unlock()
	var ofOrders, rest []*audience
	for i, t := range f.ofAccounts.tags {
		switch a := f.ofAccounts.all[i]; {
		case concerned != nil && !concerned.has(t):
		case a.channel.tellsOfEnds:
			ofOrders = append(ofOrders, a)
		default:
			rest = append(rest, a)
		}
	}
	return append(ofOrders, rest...)
}

// accountsIn has all with an outcome, a fill, a transfer or funding in a block. It is nil if the block may end anyone's feed.
func (f *feed) accountsIn(record *archive.Record, happened func() (*happenings, error)) *tagSet {
	h, err := happened()
	if err != nil || record.Empty() || record.Header.Reset {
		return nil
	}
	book, noBook := f.Archive.Book(record)
	notes, noNotes := f.Archive.Notes(record)
	if noBook != nil || noNotes != nil || notes == nil {
		return nil
	}
	accounts := new(tagSet)
	for i := range book.Statements {
		accounts.add(book.Statements[i].Account)
	}
	for i := range record.Fills {
		accounts.add(record.Fills[i].Maker.Account)
		accounts.add(record.Fills[i].Taker.Account)
	}
	for i := range notes.Holders {
		accounts.add(notes.Holders[i].Account)
	}
	for account := range h.transfers {
		accounts.add(account)
	}
	return accounts
}
