package book

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A request's stops fire at different times, so its orders need not be added one after another.
func TestTheOrdersOfOneSourceShareItWheneverTheyAreAdded(t *testing.T) {
	const length, bulk, each = 1200, 3, 10
	b := New()
	a := b.Account(unit.Address{1})
	copies := map[ref]bool{}
	for i := range 2 * each {
		evidence := append(bytes.Repeat([]byte{byte(i % 2)}, length), byte(i))
		kept := b.Keep(a, unit.ClientID{}, evidence, Ends{Front: length})
		b.Add(a, Order{ID: unit.ID(1 + i), Price: 1, Size: 1, Left: 1, Expiry: 9, Bulk: bulk}, kept)
		copies[kept.common] = true
		if !bytes.Equal(b.AppendEvidence(nil, a.Find(unit.ID(1+i))), evidence) {
			t.Fatalf("order %d has another's evidence", i)
		}
	}
	if len(copies) != 2 || a.Places() != 2*each {
		t.Errorf("two requests take %d copies and %d places", len(copies), a.Places())
	}
	for id := unit.ID(3); id <= 2*each; id++ {
		b.Remove(a.Find(id))
	}
	if a.Places() != 2*(1+bulk) {
		t.Errorf("the last order of each request takes %d places in all", a.Places())
	}
}
