package trie

import (
	"slices"
	"sort"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// A Layout says how a Table's caller keeps a chunk's entries in a C, and what an edit E does. It must be safe for concurrent use.
type Layout[C, E any] interface {
	// MaxChunk bounds the entries of a chunk. An edit may copy all of its chunk, and a scan pays for each chunk.
	MaxChunk() int
	// Key is that of the entry which an edit sets or deletes.
	Key(*E) Key
	// Deletes reports whether an edit does that.
	Deletes(*E) bool
	// AppendLeaf appends the LeafPrefix and the value of the first of some edits, which sets an entry. It may prefetch for the others.
	AppendLeaf(b []byte, edits []E) []byte
	// Search returns the slot of an edit's key, or else the slot before which it belongs.
	Search(*C, *E) (slot int, found bool)
	// KeyAt is the key in a slot.
	KeyAt(c *C, slot int) Key
	// Prefetch prepares for Search and Build, given the chunk's edits.
	Prefetch(*C, []E)
	// Build fills a new C with some entries. Old is nil if none comes from it. KeepsKeys says that each has the slot it had in old.
	Build(c, old *C, entries []Source[E], keepsKeys bool)
}

// A Source is where an entry of a new chunk comes from: an edit, or if that is nil a slot of the old chunk.
type Source[E any] struct {
	Edit *E
	Slot int
}

// LeafPrefix appends what is hashed for a leaf ahead of its value.
func LeafPrefix(b, key []byte) []byte { return appendLeafKey(b, key) }

// editsPerTask is about how many one goroutine takes at a time. Their chunks then stay in its cache until they are hashed.
const editsPerTask = 256

// With returns the table after some edits, which are in order of key, and no two of which have the same.
// The result does not depend on the crew.
func With[C, E any](t Table[C], layout Layout[C, E], edits []E, crew shard.Crew) Table[C] {
	if len(edits) == 0 {
		return t
	}
	next := new(top[C])
	if t.top != nil {
		*next = *t.top
	}
	var tasks [][]E
	for len(edits) > 0 {
		end := endOfSection(layout, edits, min(editsPerTask, len(edits))-1)
		tasks, edits = append(tasks, edits[:end]), edits[end:]
	}
	editors := make([]tableEditor[C, E], max(min(int(crew), len(tasks)), 1))
	idle := make(chan *tableEditor[C, E], len(editors))
	for i := range editors {
		editors[i].layout, editors[i].scratch = layout, spareScratch.Get().(*scratch)
		defer editors[i].release()
		idle <- &editors[i]
	}
	shard.Crew(len(editors)).Each(len(tasks), func(i int) {
		e := <-idle
		e.editSections(&next.sections, tasks[i])
		idle <- e
	})
	for i := range editors {
		next.entries += editors[i].added
	}
	if next.entries == 0 {
		return Table[C]{}
	}
	editors[0].joinSections(t, next)
	return Table[C]{next}
}

// endOfSection is the index after the last edit that has the section of the i-th.
func endOfSection[C, E any](layout Layout[C, E], edits []E, i int) int {
	section := func(i int) int { return sectionOf(new(layout.Key(&edits[i]))) }
	own := section(i)
	return i + sort.Search(len(edits)-i, func(after int) bool { return section(i+after) > own })
}

// A tableEditor is one goroutine's room for editing a Table.
type tableEditor[C, E any] struct {
	layout Layout[C, E]
	added  int // entries, less those deleted

	*scratch
	changes []chunkChange[C]
	sources []Source[E]
	made    []Chunk[C]
}

// scratch is the part of that room which later edits use again, so that a small block allocates little.
type scratch struct {
	queue  hashQueue
	splice splice
	leaves [][32]byte // of the task's edits
	slots  []int      // of one chunk's
}

var spareScratch = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) release() {
	s.splice.begin(row{})
	spareScratch.Put(s)
}

// A chunkChange is the edits that fall in one chunk, or in one gap between chunks.
type chunkChange[C any] struct {
	section, place     int
	old                *Chunk[C] // nil for a gap, which comes before that place
	firstEdit, endEdit int
	firstMade, endMade int // the chunks that take its place
}

// editSections makes edits that no other task's sections have. It goes through them all once for each level, so that the hashes come in batches.
func (e *tableEditor[C, E]) editSections(sections *[Sections]*section[C], edits []E) {
	e.changes, e.made = slices.Grow(e.changes[:0], min(len(edits), editsPerTask)), slices.Grow(e.made[:0], min(len(edits), editsPerTask))
	for first := 0; first < len(edits); first = e.changes[len(e.changes)-1].endEdit {
		e.changes = append(e.changes, e.route(sections, edits, first))
	}
	e.leaves = slices.Grow(e.leaves[:0], len(edits))[:len(edits)]
	e.queue.hashLeaves(e.leaves, func(b []byte, i int) []byte {
		if e.layout.Deletes(&edits[i]) {
			return b
		}
		return e.layout.AppendLeaf(b, edits[i:])
	})
	for i := range e.changes {
		if later := &e.changes[min(i+2, len(e.changes)-1)]; later.old != nil {
			later.old.row.prefetchFor(later.endEdit - later.firstEdit)
			e.layout.Prefetch(later.old.Content, edits[later.firstEdit:later.endEdit])
		}
		c := &e.changes[i]
		if c.firstMade = len(e.made); !e.replaceInChunk(c, edits) {
			e.spliceChunk(c, edits)
		}
		c.endMade = len(e.made)
	}
	e.queue.hashBranches()
	for changes := e.changes; len(changes) > 0; {
		i := changes[0].section
		own := sort.Search(len(changes), func(j int) bool { return changes[j].section > i })
		sections[i], changes = e.editSection(sections[i], changes[:own]), changes[own:]
	}
	e.queue.hashBranches()
}

// route finds the chunk or the gap of one edit, and how many of the next go there too.
//
// A chunk is a subtree, so it takes just the keys that share more bits with it than its neighbours do. Any other key
// branches off above some chunks, and begins a chunk of its own, by the same rule.
func (e *tableEditor[C, E]) route(sections *[Sections]*section[C], edits []E, first int) chunkChange[C] {
	key := e.layout.Key(&edits[first])
	c := chunkChange[C]{section: sectionOf(&key), firstEdit: first, endEdit: first + 1}
	var chunks []Chunk[C]
	if s := sections[c.section]; s != nil {
		chunks = s.chunks
	}
	nearest := func(key *Key, places ...int) int {
		shared := 7 // as at most with another section
		for _, place := range places {
			if place >= 0 && place < len(chunks) {
				shared = max(shared, sharedBits(key, &chunks[place].first))
			}
		}
		return shared
	}
	before := lastNotAbove(chunks, &key)
	c.place = before + 1
	ofNeighbours := nearest(&key, before, before+1)
	for place := max(before, 0); place < min(before+2, len(chunks)); place++ {
		own := &chunks[place]
		if shared := nearest(&own.first, place-1, place+1); sharedBits(&key, &own.first) > shared {
			c.place, c.old, ofNeighbours = place, own, shared
			own.prefetch()
			break
		}
	}
	for c.endEdit < len(edits) && sharedBits(&key, new(e.layout.Key(&edits[c.endEdit]))) > ofNeighbours {
		c.endEdit++
	}
	return c
}

// replaceInChunk is spliceChunk for a change that only replaces entries. It reports false, and does nothing, for any other.
func (e *tableEditor[C, E]) replaceInChunk(c *chunkChange[C], edits []E) bool {
	if c.old == nil {
		return false
	}
	e.slots = e.slots[:0]
	for i := c.firstEdit; i < c.endEdit; i++ {
		slot, found := e.layout.Search(c.old.Content, &edits[i])
		if !found || e.layout.Deletes(&edits[i]) {
			return false
		}
		e.slots = append(e.slots, slot)
	}
	e.sources = slices.Grow(e.sources[:0], c.old.row.len())[:c.old.row.len()]
	for slot := range e.sources {
		e.sources[slot] = Source[E]{Slot: slot}
	}
	for i, slot := range e.slots {
		e.sources[slot].Edit = &edits[c.firstEdit+i]
	}
	made := newChunk[C](c.old.row.replacing(e.slots, e.leaves[c.firstEdit:c.endEdit], &e.queue))
	e.layout.Build(made.Content, c.old.Content, e.sources, true)
	e.made = append(e.made, made)
	return true
}

// spliceChunk makes the chunks that take the place of a change's old one, and queues their branches.
func (e *tableEditor[C, E]) spliceChunk(c *chunkChange[C], edits []E) {
	var old *C
	var oldRow row
	if c.old != nil {
		old, oldRow = c.old.Content, *c.old.row
	}
	s := &e.splice
	s.begin(oldRow)
	e.sources = slices.Grow(e.sources[:0], max(e.layout.MaxChunk(), oldRow.len()+c.endEdit-c.firstEdit))
	keepUntil := func(end int) {
		for slot := s.next; slot < end; slot++ {
			e.sources = append(e.sources, Source[E]{Slot: slot})
		}
		s.keepUntil(end)
	}
	for i := c.firstEdit; i < c.endEdit; i++ {
		edit, slot, found := &edits[i], 0, false
		if old != nil {
			slot, found = e.layout.Search(old, edit)
		}
		keepUntil(slot)
		switch deletes := e.layout.Deletes(edit); {
		case deletes && found:
			s.drop()
		case deletes:
		case found:
			s.replace(&e.leaves[i])
			e.sources = append(e.sources, Source[E]{edit, slot})
		default:
			s.insert(&e.leaves[i])
			e.sources = append(e.sources, Source[E]{edit, -1})
		}
	}
	keepUntil(oldRow.len())
	s.finish(func(place int) Key { return e.keyOf(old, place) })
	e.added += s.made.len() - oldRow.len()
	e.cutChunks(old, 0, s.made.len())
}

// keyOf is that of one of the sources.
func (e *tableEditor[C, E]) keyOf(old *C, place int) Key {
	if from := e.sources[place]; from.Edit != nil {
		return e.layout.Key(from.Edit)
	}
	return e.layout.KeyAt(old, e.sources[place].Slot)
}

// cutChunks makes chunks of the sources from low to high-1. It splits too many at their top branch.
func (e *tableEditor[C, E]) cutChunks(old *C, low, high int) {
	switch {
	case high-low > e.layout.MaxChunk():
		top := e.splice.made.top(low, high, 0)
		e.cutChunks(old, low, top)
		e.cutChunks(old, top, high)
	case high > low:
		made := newChunk[C](e.splice.cut(low, high, &e.queue))
		e.layout.Build(made.Content, old, e.sources[low:high], e.splice.keepsKeys())
		if !e.splice.keepsKeys() { // or else it has the old chunk's
			made.first = e.keyOf(old, low)
		}
		e.made = append(e.made, made)
	}
}

// editSection puts the chunks that some changes have made in their places, and queues the branches above them.
func (e *tableEditor[C, E]) editSection(old *section[C], changes []chunkChange[C]) *section[C] {
	if old == nil {
		old = new(section[C])
	}
	count := len(old.chunks)
	for _, c := range changes {
		if count += c.endMade - c.firstMade; c.old != nil {
			count--
		}
	}
	if count == 0 {
		return nil
	}
	chunks, s := make([]Chunk[C], 0, count), &e.splice
	s.begin(old.row)
	for _, c := range changes {
		chunks = append(chunks, old.chunks[s.next:c.place]...)
		s.keepUntil(c.place)
		made := e.made[c.firstMade:c.endMade]
		if c.old != nil && len(made) == 0 {
			s.drop()
		} else if c.old != nil {
			if made[0].row.hasKeysOf(c.old.row) {
				made[0].first = c.old.first
			}
			s.replace(made[0].row.root())
			chunks, made = append(chunks, made[0]), made[1:]
		}
		for _, chunk := range made {
			s.insert(chunk.row.root())
			chunks = append(chunks, chunk)
		}
	}
	chunks = append(chunks, old.chunks[s.next:]...)
	s.finish(func(place int) Key { return chunks[place].first })
	return &section[C]{chunks, s.cut(0, count, &e.queue)}
}

// joinSections gives the top of a new table its row.
func (e *tableEditor[C, E]) joinSections(old Table[C], next *top[C]) {
	s, present, passed := &e.splice, make([]*section[C], 0, Sections), 0 // of the old sections
	s.begin(next.row)
	for i, now := range &next.sections {
		was := old.section(i)
		if was != now {
			s.keepUntil(passed)
			switch {
			case now == nil:
				s.drop()
			case was == nil:
				s.insert(now.row.root())
			default:
				s.replace(now.row.root())
			}
		}
		if was != nil {
			passed++
		}
		if now != nil {
			present = append(present, now)
		}
	}
	s.finish(func(place int) Key { return present[place].chunks[0].first })
	next.row = s.cut(0, len(present), &e.queue)
	e.queue.hashBranches()
}
