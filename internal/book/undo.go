package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/shard"
)

// Undo takes back all outstanding changes, if there are any.
func (b *Book) Undo() {
	b.undoTo(&boundary{head: b.committed})
	b.journal.lower = nil
}

// undoGroups is how many groups of markets, and of shards, are undone side by
// side. Each group reads the whole journal, so they are few.
const undoGroups = 4

// undoTo goes back to a boundary. The expiries, the ladders and the accounts have
// nothing in common that changes, and storage is freed only when all are done.
func (b *Book) undoTo(e *boundary) {
	j := &b.journal
	changes, uses := j.changes[e.changes:], j.uses[e.uses:]
	if len(changes)+len(uses) > 0 {
		tasks := []func(){func() { b.unfileExpiries(e.changes) }}
		for group := range undoGroups {
			tasks = append(tasks, func() { b.undoAccounts(group, changes, uses) }, func() { b.undoLadders(group, changes) })
		}
		b.Crew.Do(tasks...)
	}
	for i := len(changes) - 1; i >= 0; i-- {
		if c := &changes[i]; c.kind == added {
			b.free(garbage{c.order, c.evidence})
			if c.emptied != 0 {
				b.levels.free(c.emptied)
			}
		}
	}
	for i, d := range b.ladders {
		d.touched = d.touched[:e.touchesOn(i)]
	}
	j.changes, j.uses = j.changes[:e.changes], j.uses[:e.uses]
	j.epoch++
	b.head = e.head.clone()
}

func (b *Book) undoLadders(group int, changes []change) {
	for i := len(changes) - 1; i >= 0; i-- {
		switch c := &changes[i]; {
		case int(c.market)%undoGroups != group:
		case c.kind == added:
			c.emptied = b.dequeue(c.order)
		case c.kind == reduced, c.kind == cut:
			b.setLeft(c.order, c.left)
			if c.kind == cut {
				b.orders.at(c.order).Size += c.by
			}
		case c.kind == removed:
			b.requeue(c.order)
		}
	}
}

func (b *Book) undoAccounts(group int, changes []change, uses []use) {
	for i := len(changes) - 1; i >= 0; i-- {
		c := &changes[i]
		if int(c.shard)%undoGroups != group {
			continue
		}
		rec := b.orders.at(c.order)
		a := b.owner(rec.account)
		a.lastChange = c.previous
		switch c.kind {
		case added:
			b.detach(c.order)
			a.tally(rec, -c.left)
		case removed:
			b.attach(c.order)
			a.tally(rec, c.left)
		case reduced, cut:
			a.tally(rec, c.by)
		}
	}
	for _, u := range slices.Backward(uses) {
		if int(u.account%shard.Count)%undoGroups == group {
			b.owner(u.account).ids.delete(u.id)
		}
	}
}
