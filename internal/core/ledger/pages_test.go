package ledger

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The table grows, so that pages split, and then shrinks, so that they empty.
// Each version must agree with a map, and must stay as it is while the next is made.
func TestPagesOfRecordsAgreeWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	randomKey := func() orderKey { return orderKey{unit.Address{19: byte(rng.IntN(3))}, unit.ID(rng.IntN(400))} }
	var table recordTable
	want := map[orderKey]orderRecord{}
	for round := range 200 {
		before := maps.Clone(want)
		edits := map[orderKey]recordEdit{}
		for range rng.IntN(150) {
			k := randomKey()
			record := orderRecord{first: k.id / 2, filled: unit.Lots(rng.IntN(9)), expiry: unit.Height(round)}
			shrinking := round%100 >= 30
			edits[k] = recordEdit{key: k, record: record, delete: shrinking || rng.IntN(8) == 0}
			want[k] = record
			if edits[k].delete {
				delete(want, k)
			}
		}
		next := table.with(slices.Collect(maps.Values(edits)))
		checkTable(t, table, before, randomKey())
		table = next
		checkTable(t, table, want, randomKey())
	}
}

func checkTable(t *testing.T, table recordTable, want map[orderKey]orderRecord, start orderKey) {
	t.Helper()
	if got := maps.Collect(table.from(orderKey{})); !maps.Equal(got, want) || table.count != len(want) {
		t.Fatalf("the table has %d records and counts %d, where the map has %d", len(got), table.count, len(want))
	}
	following := slices.SortedFunc(maps.Keys(want), orderKey.compare)
	following = slices.DeleteFunc(following, func(k orderKey) bool { return k.compare(start) < 0 })
	var listed []orderKey
	for k := range table.from(start) {
		listed = append(listed, k)
	}
	if !slices.Equal(listed, following) {
		t.Fatalf("from %v the table lists %v, and not %v", start, listed, following)
	}
	hasNext := len(following) > 0 && following[0].account == start.account
	if next, found := table.next(start); found != hasNext || found && next != want[following[0]] {
		t.Fatalf("after %v it finds %+v, %v", start, next, found)
	}
	var twin trie.Trie[page]
	pages := twin.Edit()
	table.changesSince(recordTable{}, func(key orderKey, p page) {
		r := wire.NewReader(p.AppendTo(nil))
		if read := readPage(r); r.Close() != nil || !slices.Equal(read, p) {
			t.Fatalf("the page at %v does not read back: %v", key, r.Err())
		}
		pages.Set(key.append(nil), p)
	})
	if twin = pages.Freeze(); twin.Root() != table.root() {
		t.Fatalf("the table has the root %x, and a trie of its pages %x", table.root(), twin.Root())
	}
}
