package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file lists and places the orders of brackets. Once they are in the book, exits.go follows them.

// listBracket lists the bracket that begins with action first, and returns its length.
// An entry is listed after its exits. So they are in the book before it can fill, and
// it can be held back if the book refuses one of them.
func (r *canceller) listBracket(t *trader, e posting, first int) int {
	length := envelope.BracketLen(e.Actions[first:])
	for _, link := range []envelope.Link{envelope.PositionExit, envelope.EntryExit, envelope.Entry} {
		for i := first; i < first+length; i++ {
			if e.Actions[i].Order.Link != link {
				continue
			}
			p := e.placement(t, i)
			p.bracket = e.ID(first)
			p.dormant = link == envelope.EntryExit
			if p.order.Replaces != 0 {
				r.replaceInTurn(p)
			} else {
				t.desk.placements = grow.Append(t.desk.placements, p)
			}
		}
	}
	return length
}

// inherit puts a replacement in the bracket of the order with that ID, if it can play
// the same part there. It also passes on that order's hold. Call it before that order is cancelled.
func (r *canceller) inherit(p *placement, target unit.ID) {
	if h := p.trader.Find(target); h != 0 {
		r.inheritFrom(p, h)
	} else if i, listed := p.trader.desk.replacing[subject{p.trader, target}]; listed {
		old := &p.trader.desk.placements[i]
		p.succeed(TermsOf(&old.order), old.bracket, old.dormant)
		r.inheritHold(p, old.order.Market, old.order.Side, old.dueSince)
	}
}

func (r *canceller) inheritFrom(p *placement, h book.Handle) {
	o, _ := r.book.Order(h)
	old := tagged(o.Tag)
	old.Market = o.Market
	if bracket := r.book.Bracket(h); bracket != 0 {
		p.succeed(old, bracket, o.Ladder == book.Dormant)
	}
	r.inheritHold(p, old.Market, old.Side, r.book.DueSince(r.book.Arrival(h)))
}

// succeed gives p the place of an order with those terms, if it fits there.
func (p *placement) succeed(old Terms, bracket unit.ID, dormant bool) {
	o := &p.order
	samePart := o.IsExit()
	if old.Link == envelope.Entry {
		samePart = !o.ReduceOnly
	}
	if o.Link == envelope.Unlinked && samePart && o.Market == old.Market && o.Side == old.Side {
		o.Link = old.Link
		p.bracket = bracket
		p.dormant = dormant
	}
}

// placeReplacedExits places the exits that replace other orders, ahead of all that can
// trade. Otherwise the position could be closed and opened again, or the entry fill,
// while neither the old exit nor the new one was in the book to follow that.
func (r *placer) placeReplacedExits() {
	var exits []*placement
	for i := range r.desks {
		d := &r.desks[i]
		for _, listed := range d.replacedExits {
			exits = append(exits, &d.placements[listed])
		}
	}
	slices.SortStableFunc(exits, func(x, y *placement) int { return cmp.Compare(x.position, y.position) })
	for _, p := range exits {
		if !p.concluded {
			r.settle(p, r.enter(p))
		}
	}
}

// checkBracket says why an order cannot take its part in its bracket, if it cannot.
func (r *placer) checkBracket(p *placement) refusal.Code {
	o := &p.order
	switch {
	case o.Link == envelope.Entry:
		if p.fired == nil && !r.exitsAreWaiting(p) {
			return refusal.ExitRefused
		}
	case !p.dormant && r.tradable(p.trader, o, o.Size) == 0:
		return refusal.NothingToReduce
	}
	return refusal.None
}

// exitsAreWaiting reports whether the book has taken every exit that was signed with an entry.
func (r *placer) exitsAreWaiting(entry *placement) bool {
	if entry.Actions[entry.index].Order.Link != envelope.Entry {
		return true // it has inherited its exits
	}
	for i := 1; i < envelope.BracketLen(entry.Actions[entry.index:]); i++ {
		h := entry.trader.Find(entry.id + unit.ID(i))
		if h == 0 || r.book.Bracket(h) != entry.bracket {
			return false
		}
	}
	return true
}

// fitToPosition gives an exit of the whole position its size, as it fires.
func (r *placer) fitToPosition(p *placement) {
	if !p.order.ClosesWholePosition() {
		return
	}
	if held := r.tradable(p.trader, &p.order, p.order.Size-p.filled); held > 0 {
		p.order.Size = p.filled + held
	}
}
