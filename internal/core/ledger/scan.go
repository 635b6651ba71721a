package ledger

// This file reads through the directory, in order of address.

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// accountsPerPart is about how many one task of a scanCrew reads.
const accountsPerPart = 4096

// scanCrew is how many goroutines read accounts while the whole block waits.
const scanCrew shard.Crew = 8

// parts splits the pages, in order of address, for goroutines to scan side by side. Addresses may crowd one section, so it splits those too.
func (d directory) parts() (parts []iter.Seq[pageList]) {
	const pagesPerPart = 2 * accountsPerPart / maxPageAccounts
	var lists []pageList
	room := pagesPerPart
	for pages := range d.table.From(trie.Key{}) {
		for len(pages) > 0 {
			taken := min(len(pages), room)
			lists, pages, room = append(lists, pages[:taken]), pages[taken:], room-taken
			if room == 0 {
				parts, lists, room = append(parts, slices.Values(lists)), nil, pagesPerPart
			}
		}
	}
	return append(parts, slices.Values(lists))
}

// openPositions counts those of all the accounts.
func (d directory) openPositions() int64 {
	var all atomic.Int64
	parts := d.parts()
	scanCrew.Each(len(parts), func(i int) {
		var count int64
		for _, a := range readChosen(parts[i], byTraits(holdsAny)) {
			for j := range a.positions {
				if a.positions[j].Size != 0 {
					count++
				}
			}
		}
		all.Add(count)
	})
	return all.Load()
}

func byAddress(accounts iter.Seq2[locatedAccount, *Account]) iter.Seq2[unit.Address, *Account] {
	return func(yield func(unit.Address, *Account) bool) {
		accounts(func(at locatedAccount, a *Account) bool { return yield(*at.address(), a) })
	}
}

// scan yields the accounts that have any of some traits. Each is valid only until the next.
func (d directory) scan(wanted traits) iter.Seq2[unit.Address, *Account] {
	return byAddress(readChosen(d.table.From(trie.Key{}), byTraits(wanted)))
}

// scanFrom is scan of the addresses that are not below first.
func (d directory) scanFrom(first unit.Address, wanted traits) iter.Seq2[unit.Address, *Account] {
	return func(yield func(unit.Address, *Account) bool) {
		for address, a := range byAddress(readChosen(d.table.From(keyOfAddress(&first)), byTraits(wanted))) {
			if compareAddresses(address, first) >= 0 && !yield(address, a) {
				return
			}
		}
	}
}

// A chooser picks the accounts that a scan reads, from what their page says of them.
type chooser interface {
	prefetch(*accountPage)
	choose(*accountPage) slots
}

type byTraits traits

func (wanted byTraits) choose(p *accountPage) slots { return p.having(traits(wanted)) }

func (wanted byTraits) prefetch(p *accountPage) {
	if p.anyTraits&traits(wanted) != 0 {
		prefetch.Slice(p.traits)
	}
}

// readChosen yields some accounts of some pages. Each is valid only until the next.
func readChosen(lists iter.Seq[pageList], c chooser) iter.Seq2[locatedAccount, *Account] {
	return func(yield func(locatedAccount, *Account) bool) {
		room := new(Account)
		var line pipeline
		advance := func(next *accountPage) bool {
			page, chosen := line.advance(next, c)
			for s := range chosen.all {
				if !yield(locatedAccount{page, s}, page.account(s, room)) {
					return false
				}
			}
			return true
		}
		for pages := range lists {
			for i := range pages {
				if !advance(pages[i].Content) {
					return
				}
			}
		}
		for i := 0; i < pipelineLength && advance(nil); {
			i++
		}
	}
}

// A pipeline keeps some pages on their way from memory, each further along than the page after it.
type pipeline struct {
	taken  uint // pages so far
	pages  [16]*accountPage
	chosen [16]slots
}

const pipelineLength = 10

// advance takes the next page, or nil, and returns the one that is ready, or nil.
func (l *pipeline) advance(next *accountPage, c chooser) (*accountPage, slots) {
	l.taken++
	at := func(age uint) uint { return (l.taken - age) % uint(len(l.pages)) }
	l.pages[at(0)], l.chosen[at(0)] = next, 0
	prefetch.Line(next)
	if page := l.pages[at(3)]; page != nil {
		c.prefetch(page)
	}
	if page := l.pages[at(6)]; page != nil {
		if l.chosen[at(6)] = c.choose(page); l.chosen[at(6)] != 0 {
			prefetch.Of(page)
		}
	}
	for s := range l.chosen[at(7)].all {
		l.pages[at(7)].prefetchEntry(s)
	}
	for s := range l.chosen[at(8)].all {
		l.pages[at(8)].prefetchAccount(s)
	}
	for s := range l.chosen[at(9)].all {
		l.pages[at(9)].prefetchLoosePositions(s)
	}
	return l.pages[at(pipelineLength)], l.chosen[at(pipelineLength)]
}
