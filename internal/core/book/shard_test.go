package book

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// One book stages its orders shard by shard, takes some back, and links only some of them
// early. The other adds the same orders one by one. They must stay alike, and like the list.
func TestStagingAndPostponingChangeNothing(t *testing.T) {
	d := &driver{Rand: rand.New(rand.NewPCG(6, 1)), clock: 1000, accounts: inThreeShards}
	b, plain := New(), New()
	b.Crew = 3
	for round := range 40 {
		before := slices.Clone(d.list)
		b.Stack()
		d.stage(b)
		b.Undo()
		d.list = before
		checkLive(t, b, d.list)

		d.stage(b, plain)
		for range d.IntN(100) { // some of these meet postponed orders
			d.change(b, plain)
		}
		if round%2 == 0 {
			checkLive(t, b, d.list)
		}
		same(t, "changes", b.Changes(), plain.Changes())
		b.Commit()
		plain.Commit()
		checkLive(t, b, d.list)
		if !bytes.Equal(encode(t, b.Checkpoint()), encode(t, plain.Checkpoint())) {
			t.Fatalf("round %d: the books differ", round)
		}
	}
}

// stage gives b some orders by Stage, and the other books the same by Add.
func (d *driver) stage(b *Book, others ...*Book) {
	orders := make([]listed, d.IntN(60))
	for i := range orders {
		d.clock += 400 // beyond the reach of the driver's backdated IDs
		orders[i] = d.draw()
		orders[i].ID = d.clock
	}
	staged := make([]Staged, len(orders))
	b.Reserve(len(orders))
	b.ByShard(func(own int) {
		for i, o := range orders {
			if shard.Of(o.account) == own {
				a := b.Account(o.account)
				b.Use(a, o.ID)
				b.Stage(&staged[i], a, &o.Order, b.Keep(a, o.ClientID, o.Evidence, Ends{}))
			}
		}
	})
	for i, o := range orders {
		if d.IntN(10) == 0 {
			b.linkUpTo(b.ladder(indexOf(o.Market, o.Ladder)), o.Ladder.rank(o.Price))
		}
		arrives := d.IntN(5) > 0
		if arrives {
			b.Arrive(&staged[i])
			d.list = append(d.list, o)
		} else {
			b.Unstage(staged[i].Handle)
		}
		for _, other := range others {
			a := other.Account(o.account)
			other.Use(a, o.ID)
			if arrives {
				other.Add(a, o.Order, other.Keep(a, o.ClientID, o.Evidence, Ends{}))
			}
		}
	}
}
