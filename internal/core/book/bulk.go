package book

// An order with Bulk has large evidence, nearly all of which it has in common with the other orders of its source: the
// request that they were signed in. The book keeps that part once for as long as any of them is open, and counts it once.

import "github.com/halyard-exchange/halyard/protocol/unit"

// sourceBytes at the start of such evidence tell its source from any other. They must cover a signature.
const sourceBytes = 128

// A source is what an account's open orders from one request have in common.
type source struct {
	orders int
	common ref // the string that all of them use, or zero if they differ
}

func sourceOf(evidence []byte) unit.Hash { return unit.Sum(evidence[:min(len(evidence), sourceBytes)]) }

func (b *Book) sourceAt(h Handle) unit.Hash {
	var stack [4096]byte // which holds most requests
	return sourceOf(b.AppendEvidence(stack[:0], h))
}

// marginalPlaces is how many places one order with that bulk takes, beside so many others of its source.
func marginalPlaces(others int, bulk uint8) int {
	switch {
	case others == 0:
		return 1 + int(bulk)
	case others > int(bulk):
		return 1
	}
	return 0
}

// Places is OpenCount, except that the orders of one source together count as at least one more than their Bulk.
func (a *Account) Places() int { return int(a.open + a.extraPlaces) }

// PlacesFor is how much Places would grow by an order with that evidence and that bulk.
func (a *Account) PlacesFor(evidence []byte, bulk uint8) int {
	return marginalPlaces(a.sources[sourceOf(evidence)].orders, bulk)
}

// CountFreedPlaces returns a function that says how much an account's Places would fall if an order
// were removed, after all those that the function was given before. The book must not change meanwhile.
func (b *Book) CountFreedPlaces(a *Account) func(Handle) int {
	removed := map[unit.Hash]int{}
	return func(h Handle) int {
		bulk := b.orders.at(ref(h)).Bulk
		if bulk == 0 {
			return 1
		}
		key := b.sourceAt(h)
		removed[key]++
		return marginalPlaces(a.sources[key].orders-removed[key], bulk)
	}
}

// joinSource counts an order with Bulk among the open orders of its source.
func (b *Book) joinSource(a *Account, r ref) {
	rec, key := b.orders.at(r), b.sourceAt(Handle(r))
	s := a.sources[key]
	if s.orders == 0 {
		s.common = rec.common
	} else if s.common != rec.common {
		s.common = 0
	}
	a.extraPlaces += int32(marginalPlaces(s.orders, rec.Bulk) - 1)
	s.orders++
	if a.sources == nil {
		a.sources = map[unit.Hash]source{}
	}
	a.sources[key] = s
}

// leaveSource reverses joinSource.
func (b *Book) leaveSource(a *Account, r ref) {
	key := b.sourceAt(Handle(r))
	s := a.sources[key]
	s.orders--
	a.extraPlaces -= int32(marginalPlaces(s.orders, b.orders.at(r).Bulk) - 1)
	switch {
	case s.orders > 0:
		a.sources[key] = s
	case len(a.sources) > 1:
		delete(a.sources, key)
	default:
		a.sources = nil // a map never shrinks
	}
}

// recallSource has the next evidence share its common part with the open orders of its source, if there are any.
func (l *locker) recallSource(a *Account, evidence []byte) {
	if len(a.sources) == 0 {
		return
	}
	if common := a.sources[sourceOf(evidence)].common; common != 0 {
		l.common = common
	}
}
