package ledger

// This file makes the pages of accountpage.go, for the table that holds them.

import (
	"encoding/binary"
	"slices"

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

func (accountLayout) Prefetch(p *accountPage, edits []addressedAccount) {
	if (p.isLoose&^p.isUnfit).count()+len(edits) > maxNeedlesslyLoose { // It is likely to be packed.
		half := len(p.entries) / 2 // A prefetch covers only so much.
		prefetch.Slice(p.entries[:half])
		prefetch.Slice(p.entries[half:])
		prefetch.Slice(p.positions)
		for _, a := range p.loose {
			prefetch.Of(a)
		}
	} else {
		for i := range edits {
			p.prefetchEntry(p.nextTagged(0, &edits[i].address))
		}
	}
	prefetch.Slice(p.loose)
	prefetch.Slice(p.traits)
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
	var room [maxPageAccounts]traits
	all := room[:len(accounts)]
	for i, run := 0, 0; i < len(accounts); i += run {
		if run = 1; accounts[i].Edit != nil {
			var own kinds
			all[i], own = describe(accounts[i].Edit.Account)
			p.copyFrom(i, &own, 0, run)
			continue
		}
		first := accounts[i].Slot
		for i+run < len(accounts) && accounts[i+run] == (trie.Source[addressedAccount]{Slot: first + run}) {
			run++
		}
		copy(all[i:i+run], old.traits[first:])
		p.copyFrom(i, &old.kinds, first, run)
	}
	for _, own := range all {
		p.anyTraits |= own
	}
	if old != nil && slices.Equal(all, old.traits) {
		p.traits = old.traits
	} else {
		p.traits = slices.Clone(all)
	}
}

// pack gives a new page arrays of its own, and leaves loose only the accounts that do not fit them.
func (p *accountPage) pack(old *accountPage, accounts []trie.Source[addressedAccount]) {
	positions := 0
	for i, from := range accounts {
		switch {
		case p.isUnfit.has(i):
		case from.Edit != nil:
			positions += len(from.Edit.positions)
		default:
			positions += old.countPositions(from.Slot)
		}
	}
	p.positions = make([]margin.Position, 0, positions)
	p.isLoose, p.loose, p.entries = p.isUnfit, make([]*Account, 0, p.isUnfit.count()), make([]pageEntry, len(accounts))
	for i, from := range accounts {
		e := &p.entries[i]
		if from.Edit == nil && !old.isLoose.has(from.Slot) {
			*e, p.tags[i] = old.entries[from.Slot], old.tags[from.Slot]
			own := old.positions[e.first:][:e.positions]
			e.first = uint16(len(p.positions))
			p.positions = append(p.positions, own...)
			continue
		}
		var a *Account
		if from.Edit != nil {
			e.address, a = from.Edit.address, from.Edit.Account
		} else {
			e.address, a = old.entries[from.Slot].address, old.looseAccount(from.Slot)
		}
		p.tags[i] = tagOf(&e.address)
		if !p.isLoose.has(i) {
			e.first, e.positions, e.plainFields = uint16(len(p.positions)), uint16(len(a.positions)), a.plainFields
			p.positions = append(p.positions, a.positions...)
		} else if from.Edit != nil {
			p.loose = append(p.loose, from.Edit.loosened())
		} else {
			p.loose = append(p.loose, a)
		}
	}
}

// A pageOverlay shows a block the parties to a settlement in place of its parent's accounts, until it is sealed. Their pages keep
// their traits and kinds, since a party only loses positions.
type pageOverlay struct {
	pages   pageList // those of one section, from the one that is being overlaid
	changed slots
	poor    slots
	changes [maxPageAccounts]*Account // by slot
}

// put takes the accounts in order of address.
func (o *pageOverlay) put(at locatedAccount, a *Account, beganNearlyEmpty bool) {
	for ; o.pages[0].Content != at.page; o.pages = o.pages[1:] {
		o.finishPage()
	}
	o.changed.set(at.slot, true)
	o.poor.set(at.slot, beganNearlyEmpty)
	o.changes[at.slot] = a
}

func (o *pageOverlay) finishPage() {
	if o.changed == 0 {
		return
	}
	old := o.pages[0].Content
	p := new(*old)
	p.isLoose, p.wasHandedOver, p.beganNearlyEmpty = old.isLoose|o.changed, o.changed, o.poor
	p.loose = make([]*Account, 0, p.isLoose.count())
	for i := range p.isLoose.all {
		if o.changed.has(i) {
			p.loose = append(p.loose, o.changes[i])
		} else {
			p.loose = append(p.loose, old.looseAccount(i))
		}
	}
	o.pages[0].Content, o.changed, o.poor = p, 0, 0
}
