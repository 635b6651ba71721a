package trie

import (
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
)

// A Difference is one slot of a chunk: of the old table if it IsDeleted, and otherwise of the new.
type Difference[C any] struct {
	Content   *C
	Slot      int
	IsDeleted bool
}

// differencesTogether is about how many ChangesSince yields at a time.
const differencesTogether = 32

// ChangesSince yields, in order of key, each entry that old lacks or has with another value, and each of old's that t lacks.
// They come a few dozen at a time, for the caller to prefetch. The cost follows the number of changes. KeyAt is that of the Layout.
func (t Table[C]) ChangesSince(old Table[C], keyAt func(*C, int) Key) iter.Seq[[]Difference[C]] {
	return func(yield func([]Difference[C]) bool) {
		var found []Difference[C]
		var stretches []stretch[C]
		for i := range Sections {
			if t.section(i) == old.section(i) {
				continue
			}
			stretches = appendStretches(stretches[:0], old.section(i), t.section(i))
			for j, s := range stretches {
				stretches[min(j+2, len(stretches)-1)].prefetch()
				if found = s.appendDifferences(found, keyAt); len(found) >= differencesTogether {
					if !yield(found) {
						return
					}
					found = found[:0]
				}
			}
		}
		yield(found)
	}
}

// A stretch is the chunks that two tables have for the same range of keys.
type stretch[C any] struct{ was, now []Chunk[C] }

// appendStretches splits two versions of a section, either of which may be nil, wherever both have a chunk that begins with
// one key. It leaves out the chunks that they share.
func appendStretches[C any](stretches []stretch[C], old, next *section[C]) []stretch[C] {
	was, now := old.list(), next.list()
	for len(was)+len(now) > 0 {
		if len(was) > 0 && len(now) > 0 && was[0].Content == now[0].Content {
			was, now = was[1:], now[1:]
			continue
		}
		ofWas, ofNow := untilSameStart(was, now)
		s := stretch[C]{was[:ofWas], now[:ofNow]}
		if s.isPair() {
			prefetch.Of(s.was[0].row)
			s.now[0].prefetch()
		}
		stretches, was, now = append(stretches, s), was[ofWas:], now[ofNow:]
	}
	return stretches
}

// untilSameStart counts the chunks of two lists before the next two that begin with one key, leaving aside the first of each.
func untilSameStart[C any](a, b []Chunk[C]) (ofA, ofB int) {
	for ofA, ofB = 1, 1; ofA < len(a) && ofB < len(b); {
		switch a[ofA].first.Compare(&b[ofB].first) {
		case 0:
			return ofA, ofB
		case -1:
			ofA++
		default:
			ofB++
		}
	}
	return len(a), len(b)
}

func (s stretch[C]) isPair() bool { return len(s.was) == 1 && len(s.now) == 1 }

func (s stretch[C]) prefetch() {
	if !s.isPair() {
		return
	}
	was, now := s.was[0].row, s.now[0].row
	prefetch.Slice(was.changed)
	prefetch.Slice(now.changed)
	if !now.sharesHashesWith(was) {
		prefetch.Slice(was.hashes)
		prefetch.Slice(now.hashes)
	}
}

// appendDifferences goes by the entries' hashes. It reads their keys only where those differ.
func (s stretch[C]) appendDifferences(found []Difference[C], keyAt func(*C, int) Key) []Difference[C] {
	if s.isPair() && s.now[0].row.sharesHashesWith(s.was[0].row) {
		return s.appendPatchedDifferences(found)
	}
	a, b := entryCursor[C]{chunks: s.was}, entryCursor[C]{chunks: s.now}
	haveSameKeys := s.isPair() && s.now[0].row.hasKeysOf(s.was[0].row)
	for !a.isDone() || !b.isDone() {
		order := 0
		switch {
		case a.isDone():
			order = 1
		case b.isDone():
			order = -1
		case *a.hash() == *b.hash():
			a.advance()
			b.advance()
			continue
		case !haveSameKeys:
			order = new(keyAt(a.chunks[0].Content, a.slot)).Compare(new(keyAt(b.chunks[0].Content, b.slot)))
		}
		if order < 0 {
			found = append(found, Difference[C]{a.chunks[0].Content, a.slot, true})
		} else {
			found = append(found, Difference[C]{b.chunks[0].Content, b.slot, false})
			b.advance()
		}
		if order <= 0 {
			a.advance()
		}
	}
	return found
}

// appendPatchedDifferences is for a pair that differs only in its patches.
func (s stretch[C]) appendPatchedDifferences(found []Difference[C]) []Difference[C] {
	was, now := s.was[0].row, s.now[0].row
	for _, at := range (spots{was.patched[0] | now.patched[0], was.patched[1] | now.patched[1]}).all {
		if slot := at / 2; at == itemAt(slot) && *was.hash(at) != *now.hash(at) {
			found = append(found, Difference[C]{s.now[0].Content, slot, false})
		}
	}
	return found
}

// An entryCursor is at a slot of the first of some chunks.
type entryCursor[C any] struct {
	chunks []Chunk[C]
	slot   int
}

func (c *entryCursor[C]) isDone() bool    { return len(c.chunks) == 0 }
func (c *entryCursor[C]) hash() *[32]byte { return c.chunks[0].row.hash(itemAt(c.slot)) }

func (c *entryCursor[C]) advance() {
	if c.slot++; c.slot == c.chunks[0].row.len() {
		c.chunks, c.slot = c.chunks[1:], 0
	}
}
