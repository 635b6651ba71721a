package book

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestSiblingsShareTheirEndsUntilTheLastGoes(t *testing.T) {
	const siblings = 600 // more than one string can count
	b, ends := New(), Ends{Front: 100, Back: 200}
	evidence := func(family byte, id unit.ID) []byte {
		return slices.Concat(make([]byte, ends.Front), []byte{byte(id)}, bytes.Repeat([]byte{family}, ends.Back))
	}
	a := b.Account(unit.Address{1})
	var grains ref
	for family := range byte(4) {
		first := 1 + unit.ID(family)*siblings
		for id := first; id < first+siblings; id++ {
			b.Use(a, id)
			b.Add(a, Order{ID: id, Price: 5, Size: 1, Left: 1}, b.Keep(a, unit.ClientID{}, evidence(family, id), ends))
		}
		for id := first; id < first+siblings; id++ {
			if !bytes.Equal(b.AppendEvidence(nil, a.Find(id)), evidence(family, id)) {
				t.Fatalf("order %d has the wrong evidence", id)
			}
			b.Remove(a.Find(id))
			b.Commit()
			// Whatever that freed is overwritten.
			b.Add(a, Order{ID: id, Price: 5, Size: 1, Left: 1}, b.Keep(a, unit.ClientID{}, evidence(99, id), ends))
			b.Undo()
		}
		if family == 0 {
			grains = b.evidence.next
		}
	}
	if grains > 2*siblings || b.evidence.next != grains {
		t.Errorf("%d siblings took %d grains, and those that replaced them %d more", siblings, grains, b.evidence.next-grains)
	}
}
