package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// This file stores the records of record.go.
//
// A busy market adds tens of thousands of records a second, and an account's newest are next to each
// other. So they are kept in pages, and the trie has a leaf for each page and not for each record.
// That leaves far fewer nodes to walk, copy, hash, save and collect.

// A page that would grow past maxPageRecords gives its oldest splitPageRecords to a new page.
const (
	maxPageRecords   = 32
	splitPageRecords = maxPageRecords / 2
)

// unbounded is the bound of the page that takes an account's newest records.
const unbounded = unit.ID(math.MaxUint64)

// A page is some records of one account, in order of ID. It is never empty. Its key in the trie is the account and a
// bound: it holds the IDs up to that bound, and above the bound of the page before it.
type page []pagedRecord

type pagedRecord struct {
	id unit.ID
	orderRecord
}

// A recordTable is an immutable map from orderKey to orderRecord. Where its pages begin and end depends
// on the order of the edits, which is the same on every validator.
type recordTable struct {
	pages trie.Trie[page]
	count int // of records
}

// A recordEditor makes the next recordTable.
type recordEditor struct {
	pages *trie.Editor[page]
	count int
}

// A recordEdit sets or deletes one record.
type recordEdit struct {
	key    orderKey
	record orderRecord
	delete bool
}

func (t recordTable) edit() *recordEditor {
	return &recordEditor{pages: t.pages.Edit(), count: t.count}
}

func (e *recordEditor) freeze() recordTable { return recordTable{e.pages.Freeze(), e.count} }

// from yields, in order, the records whose key is not below start.
func (t recordTable) from(start orderKey) iter.Seq2[orderKey, orderRecord] {
	return func(yield func(orderKey, orderRecord) bool) {
		for key, p := range t.pages.Range(start.bytes()) {
			account := unit.Address(key)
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

// from is the part of p whose IDs are not below id.
func (p page) from(id unit.ID) page {
	if p[len(p)-1].id < id {
		return nil
	}
	i, _ := slices.BinarySearchFunc(p, id, func(r pagedRecord, id unit.ID) int { return cmp.Compare(r.id, id) })
	return p[i:]
}

// pageOf returns the page in which k belongs, which is nil if there is none yet, and its bound.
func (e *recordEditor) pageOf(k orderKey) (p page, bound unit.ID) {
	key, p, found := e.pages.First(k.bytes())
	if !found || unit.Address(key) != k.account {
		return nil, unbounded
	}
	return p, readOrderKey(key).id
}

// next is the account's first record whose key is not below k.
func (e *recordEditor) next(k orderKey) (r orderRecord, found bool) {
	for {
		p, bound := e.pageOf(k)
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

// apply makes edits, no two of which may have the same key. It sorts them, so as to copy each page once.
func (e *recordEditor) apply(edits []recordEdit) {
	slices.SortFunc(edits, func(a, b recordEdit) int { return a.key.compare(b.key) })
	for prefetched := 0; len(edits) > 0; {
		if prefetched <= 0 {
			prefetched = e.prefetchFirst(edits)
		}
		account := edits[0].key.account
		old, bound := e.pageOf(edits[0].key)
		n := 1
		for n < len(edits) && edits[n].key.account == account && edits[n].key.id <= bound {
			n++
		}
		edited := old.with(edits[:n])
		e.count += len(edited) - len(old)
		e.store(orderKey{account, bound}, edited)
		edits, prefetched = edits[n:], prefetched-n
	}
}

// recordsPerWorker is the least editing that pays for a goroutine.
const recordsPerWorker = 256

// applySideBySide is apply for many edits. It also hashes each part of the table, while that is in the cache.
func (e *recordEditor) applySideBySide(edits []recordEdit) {
	crew := min(shard.Crew(len(edits)/recordsPerWorker), scanCrew)
	if crew <= 1 {
		e.apply(edits)
		return
	}
	parts := e.pages.Split()
	var added atomic.Int64
	crew.Each(len(parts), func(i int) {
		own := make([]recordEdit, 0, 2*len(edits)/len(parts))
		for j := range edits {
			if trie.PartOf(edits[j].key.account[:]) == i {
				own = append(own, edits[j])
			}
		}
		part := recordEditor{pages: parts[i]}
		part.apply(own)
		added.Add(int64(part.freeze().count))
	})
	e.pages.Join(parts)
	e.count += int(added.Load())
}

// prefetchFirst prepares for the first of some edits, and says for how many.
func (e *recordEditor) prefetchFirst(edits []recordEdit) int {
	keys := make([]orderKey, 0, ahead)
	for i := range edits[:min(len(edits), ahead)] {
		keys = append(keys, edits[i].key)
	}
	e.prefetch(keys)
	return len(keys)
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

// store replaces the page at k by any number of records.
func (e *recordEditor) store(k orderKey, records page) {
	if len(records) == 0 {
		e.pages.Delete(k.bytes())
		return
	}
	hasSlack := cap(records) > 2*len(records)
	for len(records) > maxPageRecords {
		oldest := slices.Clone(records[:splitPageRecords])
		e.pages.Set(orderKey{k.account, oldest[len(oldest)-1].id}.bytes(), oldest)
		records = records[splitPageRecords:]
		hasSlack = true
	}
	if hasSlack {
		records = slices.Clone(records) // or the page would pin a much larger array
	}
	e.pages.Set(k.bytes(), records)
}

// load adds a page that was saved. The root does not cover the count, so a page that is given twice must count once.
func (e *recordEditor) load(key []byte, p page) {
	replaced, _ := e.pages.Get(key)
	e.pages.Set(key, p)
	e.count += len(p) - len(replaced)
}

// AppendTo encodes p. Each ID is given as its distance from the one before, which takes few bytes.
func (p page) AppendTo(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(p)))
	var previous unit.ID
	for _, r := range p {
		b = wire.AppendUint(b, r.id-previous)
		b = wire.AppendUint(b, r.id-r.first)
		b = wire.AppendInt(b, r.filled)
		b = wire.AppendUint(b, r.expiry)
		previous = r.id
	}
	return b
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
