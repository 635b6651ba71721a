package ledger

// This file makes the pages of accountpage.go, for the table that holds them.

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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
		if edit := accounts[i].Edit; edit != nil {
			open, _ := edit.listedPositions()
			room += open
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
	_, isListed := a.listedPositions()
	if p.isUnlisted.set(i, !isListed); isListed {
		p.exposures = appendExposures(p.exposures, a, i)
	}
}

// describeKept copies to the slots from i on what old says of a run of its own. It takes their exposures from kept, and returns the rest.
func (p *accountPage) describeKept(i slot, old *accountPage, first slot, run int, kept []exposure) []exposure {
	copy(p.traits[i:i+run], old.traits[first:])
	ofRun := slots(1)<<run - 1
	p.isUnfit |= old.isUnfit >> first & ofRun << i
	p.isUnlisted |= old.isUnlisted >> first & ofRun << i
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
