package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file has the rules by which one order's end, or a position's, reaches other orders:
//
//   - Every reduce-only order ends when its position is closed or turned round.
//   - An entry's exits wait, on the book's Dormant ladder, until the entry has filled.
//   - An exit that fills in full ends its sibling. So if both rest, the depth has only the first.
//
// A bracket goes by the ID of its first order as that was signed. The book keeps that ID
// with each order of the bracket, and a replacement takes it over.
//
// Orders often end where the book must not change otherwise: in a taker's walk, or on
// several goroutines. So an end is only noted, and settleExits acts on the notes
// before the next order is placed.

// A bracketNote says that something has happened which a bracket's exits must follow.
type bracketNote struct {
	trader  *trader
	bracket unit.ID
	link    envelope.Link // of the order that it happened to
}

// listBracket lists the bracket that begins with action first, and returns its length.
// An entry is listed after its exits. So they are in the book before it can fill, and
// it can be held back if the book refuses one of them.
func (r *run) listBracket(t *trader, e posting, first int) int {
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
				r.replace(p)
			} else {
				t.desk.placements = grow.Append(t.desk.placements, p)
			}
		}
	}
	return length
}

// inherit puts a replacement in the bracket of the order with that ID, if it can play
// the same part there. Call it before that order is cancelled.
func (r *run) inherit(p *placement, target unit.ID) {
	if h := p.trader.Find(target); h != 0 {
		r.inheritFrom(p, h)
	} else if i, listed := p.trader.desk.replacing[subject{p.trader, target}]; listed {
		old := &p.trader.desk.placements[i]
		p.succeed(TermsOf(&old.order), old.bracket, old.dormant)
	}
}

func (r *run) inheritFrom(p *placement, h book.Handle) {
	if bracket := r.book.Bracket(h); bracket != 0 {
		o, _ := r.book.Order(h)
		old := tagged(o.Tag)
		old.Market = o.Market
		p.succeed(old, bracket, o.Ladder == book.Dormant)
	}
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
func (r *run) placeReplacedExits() {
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
func (r *run) checkBracket(p *placement) refusal.Code {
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
func (r *run) exitsAreWaiting(entry *placement) bool {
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
func (r *run) fitToPosition(p *placement) {
	if !p.order.ClosesWholePosition() {
		return
	}
	if held := r.tradable(p.trader, &p.order, p.order.Size-p.filled); held > 0 {
		p.order.Size = p.filled + held
	}
}

// noteOutcome notes what an outcome of an order in a bracket means for the bracket's exits.
func (r *run) noteOutcome(t *trader, bracket unit.ID, link envelope.Link, out *block.Outcome) {
	d := t.desk
	note := bracketNote{t, bracket, link}
	entryEnded := link == envelope.Entry && out.Status.Ends()
	switch {
	case out.Status == block.Filled:
		d.filledInBrackets = append(d.filledInBrackets, note)
	case entryEnded && out.Filled > 0 && out.Status != block.Cancelled:
		// The owner did not choose to stop the entry short, so what it did open gets its exits.
		d.filledInBrackets = append(d.filledInBrackets, note)
	case entryEnded, out.Status == block.Waiting:
		d.maybeOrphaned = append(d.maybeOrphaned, note)
	}
}

// settleExits follows up the orders in brackets that have filled, and the positions
// that have ended, since it was last called. Call it after every step that can make a fill.
func (r *run) settleExits() {
	for _, note := range r.takeFilledInBrackets() {
		if note.link == envelope.Entry {
			r.armExits(note.trader, note.bracket)
		} else {
			r.dropSiblings(note.trader, note.bracket)
		}
	}
	closed := slices.Clone(r.draft.ClosedPositions()[r.settledPositions:])
	r.settledPositions += len(closed)
	slices.SortStableFunc(closed, func(x, y ledger.ClosedPosition) int { return cmp.Compare(x.Market, y.Market) })
	for _, position := range closed {
		r.endWithPosition(r.trader(position.Account), position.Market, book.PositionClosedBy(position.ClosingSide))
	}
	r.unsettled = false
}

// endWithPosition ends the orders that are tied to a position which has been closed.
// If the block has no more room for that, they are dead until they are swept.
func (r *run) endWithPosition(t *trader, market unit.Market, position book.Position) {
	if r.room.tied > 0 {
		for _, h := range t.TiedToPosition(market, position) {
			r.end(t, h, block.Dropped, refusal.PositionClosed)
			r.room.tied--
		}
	} else if t.OpenCount() > 0 {
		r.killOpen(t, book.Closed(market, position))
	}
}

// takeFilledInBrackets empties the desks' notes. It sorts them by account, since the
// order in which exits are armed decides which fires first.
func (r *run) takeFilledInBrackets() (notes []bracketNote) {
	for i := range r.desks {
		if d := &r.desks[i]; len(d.filledInBrackets) > 0 {
			notes = append(notes, d.filledInBrackets...)
			d.filledInBrackets = nil
		}
	}
	slices.SortStableFunc(notes, func(x, y bracketNote) int { return byAddress(x.trader, y.trader) })
	return notes
}

// armExits wakes the exits of an entry that has filled. An entry need not leave a position
// for them: it may only have closed an opposite one.
func (r *run) armExits(t *trader, bracket unit.ID) {
	for _, h := range t.InBracket(bracket) {
		if o, _ := r.book.Order(h); o.Ladder == book.Dormant && !r.isDead(h) {
			r.armExit(t, h)
		}
	}
}

// armExit moves an exit to the ladder of its trigger. A block may arm two for each entry
// that expires, so it does not decode the exit's evidence, which may be a whole request.
func (r *run) armExit(t *trader, h book.Handle) {
	o, _ := r.book.Order(h)
	terms := termsAt(r.book, h, &o, &r.evidence)
	signed := envelope.Order{Market: o.Market, Side: terms.Side, ReduceOnly: terms.ReduceOnly, Trigger: terms.Trigger}
	out := block.Outcome{ID: o.ID, ClientID: r.book.ClientID(h), Status: block.Armed}
	if r.tradable(t, &signed, o.Size) > 0 {
		o.Ladder = triggerLadder(&signed)
		o.TiedTo = positionOf(&signed, o.Ladder)
		evidence := r.book.KeepAgain(h, &r.evidence)
		r.book.Remove(h)
		r.book.Add(t.Account, o, evidence)
		r.wokenExits = append(r.wokenExits, subject{t, o.ID})
	} else {
		r.book.Remove(h)
		out.Status = block.Dropped
		out.Reason = refusal.NothingToReduce
	}
	r.report(t, out, terms)
}

// dropSiblings ends the other exit of a bracket in which one has filled. An exit of the
// whole position is spared as long as some of the position is left for it to protect.
func (r *run) dropSiblings(t *trader, bracket unit.ID) {
	for _, h := range t.InBracket(bracket) {
		sibling := &r.excerpts.read(h).Action.Order
		if !sibling.ClosesWholePosition() || r.tradable(t, sibling, sibling.Size) == 0 {
			r.end(t, h, block.Dropped, refusal.SiblingFilled)
		}
	}
}

// noteFilledExit notes that the present walk has taken all that was left of a resting order, if that is an exit
// in a bracket. The same walk may meet its sibling, before settleExits can drop that.
func (r *run) noteFilledExit(t *trader, h book.Handle, signed *envelope.Order) {
	if !signed.IsExit() {
		return
	}
	o, _ := r.book.Order(h)
	if bracket := r.book.Bracket(h); bracket != 0 && !wasCutDown(&o, signed.Size) {
		if r.exitedBrackets == nil {
			r.exitedBrackets = map[subject]bool{}
		}
		r.exitedBrackets[subject{t, bracket}] = true
	}
}

// wasCutDown reports whether an exit has been cut down to its position, and so can no longer fill in full.
func wasCutDown(o *book.Order, signedSize unit.Lots) bool {
	return o.Size < signedSize && signedSize != envelope.WholePosition
}

// endsWithSibling reports whether the present walk has filled the sibling of a resting order, and so ended it.
func (r *run) endsWithSibling(t *trader, h book.Handle, signed *envelope.Order) bool {
	if r.exitedBrackets == nil || signed.ClosesWholePosition() {
		return false
	}
	return r.exitedBrackets[subject{t, r.book.Bracket(h)}]
}

// hideSecondExits keeps out of the depth each exit that a taker could reach only by filling its sibling, which would
// end it. The exit stays open and keeps its place, and is shown again if the sibling ends in some other way.
func (r *run) hideSecondExits() {
	for _, changed := range r.book.ChangedBrackets() {
		exits := r.restingExits(changed)
		for i, exit := range exits {
			endsIt := func(earlier book.Handle) bool { return r.wouldEnd(earlier, exit) }
			r.book.SetHidden(exit, slices.ContainsFunc(exits[:i], endsIt))
		}
	}
}

// restingExits lists the live exits of a bracket on one side of one market, in the order in which a taker meets them.
// The bracket can have exits elsewhere too, if its owner has signed two brackets under one ID.
func (r *run) restingExits(at book.BracketSide) (exits []book.Handle) {
	for _, h := range at.Owner.InBracket(at.Bracket) {
		o, _ := r.book.Order(h)
		restsHere := o.Market == at.Market && o.Ladder == book.LadderOf(at.Side)
		if restsHere && o.Visibility != book.Dead && !r.isEntry(h) {
			exits = append(exits, h)
		}
	}
	r.sortByPriority(exits, at.Side)
	return exits
}

// wouldEnd reports whether a taker that takes all that is left of an exit thereby ends its sibling.
func (r *run) wouldEnd(exit, sibling book.Handle) bool {
	o, _ := r.book.Order(exit)
	return !wasCutDown(&o, r.signedSize(exit)) && r.signedSize(sibling) != envelope.WholePosition
}

// signedSize is the size with which an exit was signed.
func (r *run) signedSize(exit book.Handle) unit.Lots {
	r.evidence = r.book.AppendEvidence(r.evidence[:0], exit)
	return trailerOf(r.evidence).size
}

// dropOrphans ends the exits that wait for an entry which is no longer open. It comes
// last in a block, because until then a replacement may take the entry's place.
func (r *run) dropOrphans(d *desk) {
	slices.SortFunc(d.maybeOrphaned, func(x, y bracketNote) int { return cmp.Compare(x.bracket, y.bracket) })
	for _, note := range d.maybeOrphaned {
		members := note.trader.InBracket(note.bracket)
		if slices.ContainsFunc(members, r.isEntry) {
			continue
		}
		for _, h := range members {
			if o, _ := r.book.Order(h); o.Ladder == book.Dormant {
				r.end(note.trader, h, block.Dropped, refusal.EntryUnfilled)
			}
		}
	}
}

func (r *run) isEntry(h book.Handle) bool {
	o, _ := r.book.Order(h)
	return tagged(o.Tag).Link == envelope.Entry
}

// positionOf is the position with which an order on that ladder ends, if there is one.
// A dormant exit has none yet: it is for the position that its entry will open.
func positionOf(o *envelope.Order, ladder book.Ladder) book.Position {
	if !o.ReduceOnly || ladder == book.Dormant {
		return book.NoPosition
	}
	return book.PositionClosedBy(o.Side)
}
