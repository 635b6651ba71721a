package trie

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// A Table is an immutable, ordered map with the root that a Trie of its entries would have. It is for millions of entries, and
// for edits that come by the thousand. A Trie has several objects for each entry, and a search waits for memory at each level.
//
// A Table has three levels. The first byte of a key picks a section, which is a sorted list of chunks. A chunk is a subtree
// of a few dozen entries, which the caller keeps in a C of its own design. A new version copies the chunks that it
// changes and their sections' lists. The root does not depend on where the chunks begin.
//
// The zero Table is empty. It is cheap to copy and safe for concurrent use.
type Table[C any] struct {
	top *top[C] // nil if there is no entry
}

const (
	// Sections is how many a Table has.
	Sections = 256
)

type top[C any] struct {
	sections [Sections]*section[C] // nil if empty
	row      row                   // of the others
	entries  int
}

type section[C any] struct {
	chunks []Chunk[C]
	row    row
}

// A Chunk is some entries whose keys are neighbours. Each has a slot, in the order of their keys.
type Chunk[C any] struct {
	Content *C
	row     *row
	first   Key
}

// newChunk makes its two parts in one allocation.
func newChunk[C any](r row) Chunk[C] {
	both := &struct {
		content C
		row     row
	}{row: r}
	return Chunk[C]{Content: &both.content, row: &both.row}
}

func (c *Chunk[C]) prefetch() {
	prefetch.Of(c.Content)
	prefetch.Of(c.row)
}

func sectionOf(key *Key) int { return int(key[0] >> 56) }

// Len is the number of entries.
func (t Table[C]) Len() int {
	if t.top == nil {
		return 0
	}
	return t.top.entries
}

// Root commits to every key and value.
func (t Table[C]) Root() [32]byte {
	if t.top == nil {
		return [32]byte{}
	}
	return *t.top.row.root()
}

func (t Table[C]) section(i int) *section[C] {
	if t.top == nil {
		return nil
	}
	return t.top.sections[i]
}

// Section lists the chunks whose keys have that first byte.
func (t Table[C]) Section(i int) []Chunk[C] { return t.section(i).list() }

func (s *section[C]) list() []Chunk[C] {
	if s == nil {
		return nil
	}
	return s.chunks
}

// Showing returns t with other contents in some chunks, which must have the same keys. It calls replace with a copy of
// each section's list. Nothing is hashed, so the result serves only to be searched and read.
func (t Table[C]) Showing(crew shard.Crew, replace func(section int, chunks []Chunk[C])) Table[C] {
	if t.top == nil {
		return t
	}
	shown := &top[C]{entries: t.top.entries}
	crew.Each(Sections, func(i int) {
		if s := t.top.sections[i]; s != nil {
			shown.sections[i] = &section[C]{chunks: slices.Clone(s.chunks)}
			replace(i, shown.sections[i].chunks)
		}
	})
	return Table[C]{shown}
}

// Near lists the chunks of key's section, but for those that surely have only lower keys. If key is in the table, it is in the first.
func (t Table[C]) Near(key *Key) []Chunk[C] {
	chunks := t.Section(sectionOf(key))
	return chunks[max(lastNotAbove(chunks, key), 0):]
}

// PrefetchNear prepares for Near.
func (t Table[C]) PrefetchNear(key *Key) {
	if chunks := t.Section(sectionOf(key)); len(chunks) > 0 {
		likely := guess(key, len(chunks))
		prefetch.Slice(chunks[max(likely-2, 0):min(likely+3, len(chunks))])
	}
}

// From yields Near, and then each later section.
func (t Table[C]) From(key Key) iter.Seq[[]Chunk[C]] {
	return func(yield func([]Chunk[C]) bool) {
		more := yield(t.Near(&key))
		for i := sectionOf(&key) + 1; more && i < Sections; i++ {
			if chunks := t.Section(i); len(chunks) > 0 {
				more = yield(chunks)
			}
		}
	}
}

// guess is where key would be among so many chunks of a section, if keys were spread evenly.
func guess(key *Key, chunks int) int { return int(key[0] << 8 >> 32 * uint64(chunks) >> 32) }

// lastNotAbove is the last of a section's chunks that begins at or before key, or -1. It starts from a guess, with steps that
// double. So evenly spread keys cost a cache line or two, and keys that were chosen to crowd together twice a bisection.
func lastNotAbove[C any](chunks []Chunk[C], key *Key) int {
	if len(chunks) == 0 {
		return -1
	}
	low := guess(key, len(chunks))
	high := low + 1
	for step := 1; low >= 0 && key.Less(&chunks[low].first); step *= 2 {
		low, high = max(low-step, -1), low
	}
	for step := 1; high < len(chunks) && !key.Less(&chunks[high].first); step *= 2 {
		low, high = high, min(high+step, len(chunks))
	}
	for high-low > 1 {
		if middle := (low + high) / 2; key.Less(&chunks[middle].first) {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}
