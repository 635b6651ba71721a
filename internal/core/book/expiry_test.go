package book

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A search makes bounds exact while orders are away, and an undo then brings those back.
func TestExpiringAgreesWithAListOverManyPages(t *testing.T) {
	b, random := New(), rand.New(rand.NewPCG(5, 6))
	b.Crew = 3
	expiry := func() unit.Height { return unit.Height(random.IntN(2)*envelope.FirstDeadline + random.IntN(2000)) }
	var open []listed
	check := func() {
		t.Helper()
		for range 3 {
			first, limit := expiry(), expiry()
			var got, want []Order
			for _, h := range b.Expiring(first, limit) {
				o, _ := b.Order(h)
				got = append(got, o)
			}
			for _, o := range open {
				if first <= o.Expiry && o.Expiry < limit {
					want = append(want, o.Order)
				}
			}
			slices.SortStableFunc(want, func(x, y Order) int { return cmp.Compare(x.Expiry, y.Expiry) })
			if !slices.Equal(got, want) {
				t.Fatalf("from %d to %d: %d orders, and not those %d", first, limit, len(got), len(want))
			}
		}
	}
	var id unit.ID
	for round := range 12 {
		for range pageSize / 2 {
			id++
			o := listed{OpenOrder{Order: Order{ID: id, Price: 5, Size: 1, Left: 1, Expiry: expiry()}}, unit.Address{byte(id)}}
			a := b.Account(o.account)
			b.Add(a, o.Order, b.Keep(a, unit.ClientID{}, nil, Ends{}))
			open = append(open, o)
		}
		b.Commit()
		before, soon := slices.Clone(open), unit.Height(random.IntN(1000))
		open = slices.DeleteFunc(open, func(o listed) bool {
			if o.Expiry%envelope.FirstDeadline >= soon {
				return false
			}
			b.Remove(b.Account(o.account).Find(o.ID))
			return true
		})
		if check(); round%2 == 0 {
			b.Undo()
			open = before
			check()
		}
	}
}
