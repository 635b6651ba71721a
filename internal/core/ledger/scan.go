package ledger

// This file reads through the directory, in order of address.

import (
	"iter"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An accountRun is the accounts of a directory whose addresses begin with the bytes from first to end-1.
type accountRun struct {
	directory  directory
	first, end int
}

// accountsPerPart is about how many one task of a scanCrew reads.
const accountsPerPart = 4096

// scanCrew is how many goroutines read accounts while the whole block waits.
const scanCrew shard.Crew = 8

// parts splits the accounts, in order of address, for goroutines to scan side by side.
func (d directory) parts() []accountRun {
	parts := make([]accountRun, min((d.len()+accountsPerPart-1)/accountsPerPart, trie.Sections))
	for i := range parts {
		parts[i] = accountRun{d, trie.Sections * i / len(parts), trie.Sections * (i + 1) / len(parts)}
	}
	return parts
}

func (r accountRun) pages(yield func(pageList) bool) {
	for i := r.first; i < r.end && yield(r.directory.table.Section(i)); {
		i++
	}
}

// openPositions counts those of all the accounts.
func (d directory) openPositions() int64 {
	var all atomic.Int64
	parts := d.parts()
	scanCrew.Each(len(parts), func(i int) {
		var count int64
		for _, a := range parts[i].scan(holdsAny) {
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

// scan yields the accounts that have any of some traits. Each is valid only until the next.
func (r accountRun) scan(wanted traits) iter.Seq2[unit.Address, *Account] {
	return readChosen(r.pages, byTraits(wanted))
}

// scan is that of a run with all the accounts.
func (d directory) scan(wanted traits) iter.Seq2[unit.Address, *Account] {
	return accountRun{d, 0, trie.Sections}.scan(wanted)
}

// scanFrom is scan of the addresses that are not below first.
func (d directory) scanFrom(first unit.Address, wanted traits) iter.Seq2[unit.Address, *Account] {
	return func(yield func(unit.Address, *Account) bool) {
		for address, a := range readChosen(d.table.From(keyOfAddress(&first)), byTraits(wanted)) {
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
//
// It keeps several pages on their way from memory, each one link further along than the page after it.
func readChosen(lists iter.Seq[pageList], c chooser) iter.Seq2[unit.Address, *Account] {
	return func(yield func(unit.Address, *Account) bool) {
		room := new(Account)
		var chosen [8]slots // of the pages on their way, by their places in the list
		for pages := range lists {
			at := func(i int) (*accountPage, slots) {
				if i < 0 || i >= len(pages) {
					return nil, 0
				}
				return pages[i].Content, chosen[i%len(chosen)]
			}
			step := func(i int, do func(*accountPage, slot)) {
				page, own := at(i)
				for s := range own.all {
					do(page, s)
				}
			}
			for i := -10; i < len(pages) && len(pages) > 0; i++ {
				if page, _ := at(i + 10); page != nil {
					prefetch.Line(page)
				}
				if page, _ := at(i + 7); page != nil {
					c.prefetch(page)
				}
				if page, _ := at(i + 4); page != nil {
					if chosen[(i+4)%len(chosen)] = c.choose(page); chosen[(i+4)%len(chosen)] != 0 {
						prefetch.Of(page)
					}
				}
				step(i+3, (*accountPage).prefetchEntry)
				step(i+2, (*accountPage).prefetchAccount)
				step(i+1, (*accountPage).prefetchLoosePositions)
				page, own := at(i)
				for s := range own.all {
					if !yield(page.entries[s].address, page.account(s, room)) {
						return
					}
				}
			}
		}
	}
}
