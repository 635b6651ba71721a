package trie

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// An item is an entry with a key of two bytes, or with no value the edit that deletes one.
type item struct {
	key   uint16
	value text
}

// itemLayout keeps a chunk as a plain list of at most so many.
type itemLayout int

func (l itemLayout) MaxChunk() int                 { return int(l) }
func (itemLayout) Key(e *item) Key                 { return Key{uint64(e.key) << 48} }
func (itemLayout) Deletes(e *item) bool            { return e.value == "" }
func (l itemLayout) KeyAt(c *[]item, slot int) Key { return l.Key(&(*c)[slot]) }
func (itemLayout) Prefetch(*[]item, []item)        {}

func (itemLayout) AppendLeaf(b []byte, edits []item) []byte {
	return edits[0].value.AppendTo(LeafPrefix(b, binary.BigEndian.AppendUint16(nil, edits[0].key)))
}

func (itemLayout) Search(c *[]item, e *item) (int, bool) {
	return slices.BinarySearchFunc(*c, e.key, func(held item, key uint16) int { return int(held.key) - int(key) })
}

func (itemLayout) Build(c, old *[]item, entries []Source[item], _ bool) {
	for _, from := range entries {
		if from.Edit != nil {
			*c = append(*c, *from.Edit)
		} else {
			*c = append(*c, (*old)[from.Slot])
		}
	}
}

// Small chunks make every edit split one, empty one or fall between two. Edits start from any earlier version, as after a lost round.
func TestATableHasTheRootTheEntriesAndTheChangesOfATrie(t *testing.T) {
	for _, layout := range []itemLayout{1, 2, 5, 64} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(layout), 1))
			tables, twins := []Table[[]item]{{}}, []Trie[text]{{}}
			for round := range 300 {
				from := len(tables) - 1 - random.IntN(min(len(tables), 3))
				edits := randomEdits(random, twins[from], round)
				twin := twins[from].Edit()
				for _, e := range edits {
					if key := binary.BigEndian.AppendUint16(nil, e.key); e.value == "" {
						twin.Delete(key)
					} else {
						twin.Set(key, e.value)
					}
				}
				tables = append(tables, With(tables[from], layout, edits, shard.Crew(1+round%4)))
				twins = append(twins, twin.Freeze())
				now, old := len(tables)-1, random.IntN(len(tables))
				requireSameEntries(t, tables[now], twins[now], layout)
				requireSameEntries(t, tables[old], twins[old], layout)
				for _, since := range []int{from, old} {
					if got, want := tableChanges(tables[now], tables[since], layout), trieChanges(twins[now], twins[since]); !slices.Equal(got, want) {
						t.Fatalf("round %d: the changes since %d are %v, and not %v", round, since, got, want)
					}
				}
			}
		})
	}
}

// randomEdits grow a table for a while, and then empty it.
func randomEdits(random *rand.Rand, held Trie[text], round int) (edits []item) {
	values, mask := map[uint16]text{}, uint16(random.Uint32())|0x0101
	for range random.IntN(1 << random.IntN(11)) {
		values[uint16(random.Uint32())&mask&0x83ff] = []text{"", "a", "b", "c"}[random.IntN(4)]
	}
	if round%50 >= 40 {
		clear(values)
		for key := range held.Range(nil) {
			if random.IntN(2) == 0 || round%50 > 46 {
				values[binary.BigEndian.Uint16(key)] = ""
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		edits = append(edits, item{key, values[key]})
	}
	return edits
}

func requireSameEntries(t *testing.T, table Table[[]item], twin Trie[text], layout itemLayout) {
	t.Helper()
	if table.Root() != twin.Root() || table.Len() != twin.Len() {
		t.Fatalf("%d entries under %x, where the trie has %d under %x", table.Len(), table.Root(), twin.Len(), twin.Root())
	}
	var listed []item
	for chunks := range table.From(Key{}) {
		for _, c := range chunks {
			if listed = append(listed, *c.Content...); len(*c.Content) > int(layout) {
				t.Fatalf("a chunk has %d entries", len(*c.Content))
			}
		}
	}
	want := trieChanges(twin, Trie[text]{})
	if !slices.Equal(listed, want) {
		t.Fatalf("the table lists %v, and not %v", listed, want)
	}
	for _, e := range want {
		if near := table.Near(new(layout.Key(&e))); !slices.Contains(*near[0].Content, e) {
			t.Fatalf("%v is not in the chunk %v", e, *near[0].Content)
		}
	}
}

func tableChanges(now, since Table[[]item], layout itemLayout) (changes []item) {
	for some := range now.ChangesSince(since, layout.KeyAt) {
		for _, c := range some {
			changed := (*c.Content)[c.Slot]
			if c.IsDeleted {
				changed.value = ""
			}
			changes = append(changes, changed)
		}
	}
	return changes
}

func trieChanges(now, since Trie[text]) (changes []item) {
	for c := range now.ChangesSince(since) {
		changes = append(changes, item{binary.BigEndian.Uint16(c.Key), c.Value})
	}
	return changes
}
