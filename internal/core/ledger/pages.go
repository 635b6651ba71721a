package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// This file stores the records of record.go.
//
// A busy market adds tens of thousands of records a second, and an account's newest are next to each
// other. So they are kept in pages, and the table has an entry for each page and not for each record.
// That leaves far fewer to find, copy, hash, save and collect.

// A page that would grow past maxPageRecords gives its oldest splitPageRecords to a new page.
const (
	maxPageRecords   = 32
	splitPageRecords = maxPageRecords / 2
)

// unbounded is the bound of the page that takes an account's newest records.
const unbounded = unit.ID(math.MaxUint64)

// A page is some records of one account, in order of ID. It is never empty. Its key in the table is the account and a
// bound: it holds the IDs up to that bound, and above the bound of the page before it.
type page []pagedRecord

type pagedRecord struct {
	id unit.ID
	orderRecord
}

// A recordTable is an immutable map from orderKey to orderRecord. Where its pages begin and end depends
// on the order of the edits, which is the same on every validator.
type recordTable struct {
	pages trie.Table[shelf]
	count int // of records
}

// A recordEdit sets or deletes one record.
type recordEdit struct {
	key    orderKey
	record orderRecord
	delete bool
}

func (e *recordEdit) address() *unit.Address { return &e.key.account }

func (t recordTable) root() [32]byte { return t.pages.Root() }

// from yields, in order, the records whose key is not below start.
func (t recordTable) from(start orderKey) iter.Seq2[orderKey, orderRecord] {
	return func(yield func(orderKey, orderRecord) bool) {
		for shelves := range t.pages.From(start.tableKey()) {
			for _, chunk := range shelves {
				s := chunk.Content
				for i := s.firstFrom(&start); i < len(s.keys); i++ {
					prefetch.Slice(s.pages[min(i+4, len(s.pages)-1)])
					account, p := s.keys[i].account, s.pages[i]
					if account == start.account {
						p = p.from(start.id)
					}
					for _, r := range p {
						if !yield(orderKey{account, r.id}, r.orderRecord) {
							return
						}
					}
				}
			}
		}
	}
}

// from is the part of p whose IDs are not below id.
func (p page) from(id unit.ID) page {
	if p[len(p)-1].id < id {
		return nil
	}
	i, _ := slices.BinarySearchFunc(p, id, func(r pagedRecord, id unit.ID) int { return cmp.Compare(r.id, id) })
	return p[i:]
}

// pageOf returns the page in which k belongs, which is nil if there is none yet, and its bound.
func (t recordTable) pageOf(k orderKey) (p page, bound unit.ID) {
	for _, chunk := range t.pages.Near(new(k.tableKey())) { // It is on the first or the second.
		s := chunk.Content
		if i := s.firstFrom(&k); i < len(s.keys) {
			if s.keys[i].account.Is(&k.account) {
				return s.pages[i], s.keys[i].id
			}
			break
		}
	}
	return nil, unbounded
}

// next is the account's first record whose key is not below k.
func (t recordTable) next(k orderKey) (r orderRecord, found bool) {
	for {
		p, bound := t.pageOf(k)
		if p == nil {
			return orderRecord{}, false
		}
		if rest := p.from(k.id); len(rest) > 0 {
			return rest[0].orderRecord, true
		}
		if bound == unbounded {
			return orderRecord{}, false
		}
		k.id = bound + 1
	}
}

// prefetch prepares for reading the pages in which some keys belong. There must be no more than ahead.
func (t recordTable) prefetch(keys []orderKey) {
	var shelves [ahead]*shelf
	for _, k := range keys {
		t.pages.PrefetchNear(new(k.tableKey()))
	}
	for i, k := range keys {
		if near := t.pages.Near(new(k.tableKey())); len(near) > 0 {
			shelves[i] = near[0].Content
			prefetch.Line(shelves[i])
		}
	}
	for i, s := range shelves[:len(keys)] {
		if s != nil && (i == 0 || s != shelves[i-1]) {
			prefetch.Slice(s.keys)
			prefetch.Slice(s.pages)
		}
	}
	for i, s := range shelves[:len(keys)] {
		if s != nil {
			prefetch.Slice(s.pages[min(s.firstFrom(&keys[i]), len(s.pages)-1)])
		}
	}
}

// with returns the table after some edits, no two of which may have the same key.
func (t recordTable) with(edits []recordEdit) recordTable {
	if len(edits) == 0 {
		return t
	}
	ofShard := dealToShards(edits, (*recordEdit).address)
	var edited [shard.Count][]pageEdit
	var added [shard.Count]int
	crewFor(len(edits)).Each(shard.Count, func(i int) { edited[i], added[i] = t.editPages(ofShard[i]) })
	for _, count := range added {
		t.count += count
	}
	pages := slices.Concat(edited[:]...)
	t.pages = trie.With(t.pages, shelfLayout{}, pages, crewForEdits(len(pages)))
	return t
}

// editPages sorts some edits, so as to copy each page once. It returns what they do to the pages, and how many records they add.
func (t recordTable) editPages(edits []recordEdit) (pages []pageEdit, added int) {
	sortByAddress(edits, (*recordEdit).address, func(a, b recordEdit) int { return a.key.compare(b.key) })
	for prefetched := 0; len(edits) > 0; {
		if prefetched <= 0 {
			prefetched = t.prefetchFirst(edits)
		}
		account := edits[0].key.account
		old, bound := t.pageOf(edits[0].key)
		n := 1
		for n < len(edits) && edits[n].key.account.Is(&account) && edits[n].key.id <= bound {
			n++
		}
		edited := old.with(edits[:n])
		added += len(edited) - len(old)
		pages = appendPages(pages, orderKey{account, bound}, edited)
		edits, prefetched = edits[n:], prefetched-n
	}
	return pages, added
}

// prefetchFirst prepares for the first of some edits, and says for how many. It passes over all but the first of an account's.
func (t recordTable) prefetchFirst(edits []recordEdit) (covered int) {
	keys := make([]orderKey, 0, ahead)
	for ; covered < len(edits) && len(keys) < ahead; covered++ {
		if k := edits[covered].key; covered == 0 || !k.account.Is(&edits[covered-1].key.account) {
			keys = append(keys, k)
		}
	}
	t.prefetch(keys)
	return covered
}

// with returns a copy of p after some edits, which are in order of ID.
func (p page) with(edits []recordEdit) page {
	merged := make(page, 0, len(p)+len(edits))
	for _, edit := range edits {
		for len(p) > 0 && p[0].id <= edit.key.id {
			if p[0].id < edit.key.id {
				merged = append(merged, p[0])
			}
			p = p[1:]
		}
		if !edit.delete {
			merged = append(merged, pagedRecord{edit.key.id, edit.record})
		}
	}
	return append(merged, p...)
}

// appendPages appends the edits that replace the page at k by any number of records.
func appendPages(edits []pageEdit, k orderKey, records page) []pageEdit {
	if len(records) == 0 {
		return grow.Append(edits, pageEdit{key: k})
	}
	hasSlack := cap(records) > 2*len(records)
	for len(records) > maxPageRecords {
		oldest := slices.Clone(records[:splitPageRecords])
		edits = grow.Append(edits, pageEdit{orderKey{k.account, oldest[len(oldest)-1].id}, oldest})
		records = records[splitPageRecords:]
		hasSlack = true
	}
	if hasSlack {
		records = slices.Clone(records) // or the page would pin a much larger array
	}
	return grow.Append(edits, pageEdit{k, records})
}

// loadRecords makes the table of some pages that were saved. The root does not cover the count, so a page that is given twice must count once.
func loadRecords(pages []pageEdit) (t recordTable) {
	pages = lastOfEach(pages, func(a, b pageEdit) int { return a.key.compare(b.key) })
	for i := range pages {
		t.count += len(pages[i].page)
	}
	t.pages = trie.With(t.pages, shelfLayout{}, pages, crewForEdits(len(pages)))
	return t
}

// changesSince tells visit, in order, of each page that differs from old's. One that is gone is nil.
func (t recordTable) changesSince(old recordTable, visit func(orderKey, page)) {
	for changes := range t.pages.ChangesSince(old.pages, shelfLayout{}.KeyAt) {
		for _, c := range changes {
			prefetch.Line(&c.Content.keys[c.Slot])
			prefetch.Line(&c.Content.pages[c.Slot])
		}
		for _, c := range changes {
			prefetch.Slice(c.Content.pages[c.Slot])
		}
		for _, c := range changes {
			if c.IsDeleted {
				visit(c.Content.keys[c.Slot], nil)
			} else {
				visit(c.Content.keys[c.Slot], c.Content.pages[c.Slot])
			}
		}
	}
}

// AppendTo encodes p. Each ID is given as its distance from the one before, which takes few bytes.
func (p page) AppendTo(b []byte) []byte {
	b, at := wire.Room(b, 1+4*len(p))
	at = wire.PutUint(b, at, uint64(len(p)))
	var previous unit.ID
	for i := range p {
		r := &p[i]
		at = wire.PutUint(b, at, uint64(r.id-previous))
		at = wire.PutUint(b, at, uint64(r.id-r.first))
		at = wire.PutUint(b, at, wire.Zigzag(int64(r.filled)))
		at = wire.PutUint(b, at, uint64(r.expiry))
		previous = r.id
	}
	return b[:at]
}

func readPage(r *wire.Reader) page {
	p := make(page, r.Count(maxPageRecords))
	if len(p) == 0 {
		r.Fail("an empty page of records")
	}
	var id unit.ID
	for i := range p {
		id += wire.Uint[unit.ID](r)
		p[i].id = id
		p[i].first = id - wire.Uint[unit.ID](r)
		p[i].filled = wire.Int[unit.Lots](r)
		p[i].expiry = wire.Uint[unit.Height](r)
	}
	return p
}
