package match

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/book"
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

// An exitKeeper applies those rules.
type exitKeeper struct {
	*frame
	sweeper *sweeper

	unsettled        bool // something has happened that settleExits may have to follow up
	settledPositions int  // how many of the ledger's closed positions it has followed up

	exitedBrackets map[subject]bool // those in which the present walk has filled an exit in full
	wokenExits     []subject        // those that their entries have armed, since fireTriggers last looked
}

// A bracketNote says that something has happened which a bracket's exits must follow.
type bracketNote struct {
	trader  *trader
	bracket unit.ID
	link    envelope.Link // of the order that it happened to
}

// settleExits follows up the orders in brackets that have filled, and the positions
// that have ended, since it was last called. Call it after every step that can make a fill.
func (r *exitKeeper) settleExits() {
	for _, note := range r.takeFilledInBrackets() {
		if note.link == envelope.Entry {
			r.armExits(note.trader, note.bracket)
		} else {
			r.dropSiblings(note.trader, note.bracket)
		}
	}
	closed := r.draft.ClosedPositions()[r.settledPositions:]
	r.settledPositions += len(closed)
	closed = r.mayHaveExits(closed)
	slices.SortStableFunc(closed, func(x, y ledger.ClosedPosition) int { return cmp.Compare(x.Market, y.Market) })
	for _, position := range closed {
		r.endWithPosition(r.trader(position.Account), position.Market, book.PositionClosedBy(position.ClosingSide))
	}
	r.unsettled = false
}

// mayHaveExits is a copy of some closed positions. If they are many, it leaves out those for which endWithPosition would do nothing.
func (r *exitKeeper) mayHaveExits(closed []ledger.ClosedPosition) []ledger.ClosedPosition {
	const perTask = 1024
	if len(closed) <= perTask {
		return slices.Clone(closed)
	}
	tasks := slices.Collect(slices.Chunk(closed, perTask))
	kept := make([][]ledger.ClosedPosition, len(tasks))
	var tied atomic.Int64
	var hasStrangers atomic.Bool
	r.crew.Each(len(tasks), func(i int) {
		accounts, known := make([]unit.Address, 0, dropsAhead), make([]*book.Account, 0, dropsAhead)
		for some := range slices.Chunk(tasks[i], dropsAhead) {
			accounts = accounts[:0]
			for _, position := range some {
				accounts = append(accounts, position.Account)
			}
			known = r.book.AppendKnown(known[:0], accounts)
			for j, position := range some {
				a := known[j]
				if a == nil || a.OpenCount() == 0 {
					continue
				}
				if r.takenUp(a) == nil {
					hasStrangers.Store(true)
				} else if orders := len(a.TiedToPosition(position.Market, book.PositionClosedBy(position.ClosingSide))); orders > 0 {
					tied.Add(int64(orders))
					kept[i] = append(kept[i], position)
				}
			}
		}
	})
	if hasStrangers.Load() || tied.Load() >= int64(r.room.tied) { // Beyond the room, even a position with no such order begins a sweep.
		return slices.Clone(closed)
	}
	return slices.Concat(kept...)
}

// endWithPosition ends the orders that are tied to a position which has been closed.
// If the block has no more room for that, they are dead until they are swept.
func (r *exitKeeper) endWithPosition(t *trader, market unit.Market, position book.Position) {
	if r.room.tied > 0 {
		for _, h := range t.TiedToPosition(market, position) {
			r.end(t, h, block.Dropped, refusal.PositionClosed)
			r.room.tied--
		}
	} else if t.OpenCount() > 0 {
		r.sweeper.killOpen(t, book.Closed(market, position))
	}
}

// takeFilledInBrackets empties the desks' notes. It sorts them by account, since the
// order in which exits are armed decides which fires first.
func (r *exitKeeper) takeFilledInBrackets() (notes []bracketNote) {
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
func (r *exitKeeper) armExits(t *trader, bracket unit.ID) {
	for _, h := range t.InBracket(bracket) {
		if o, _ := r.book.Order(h); o.Ladder == book.Dormant && !r.sweeper.isDead(h) {
			r.armExit(t, h)
		}
	}
}

// armExit moves an exit to the ladder of its trigger. A block may arm two for each entry
// that expires, so it does not decode the exit's evidence, which may be a whole request.
func (r *exitKeeper) armExit(t *trader, h book.Handle) {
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
func (r *exitKeeper) dropSiblings(t *trader, bracket unit.ID) {
	for _, h := range t.InBracket(bracket) {
		sibling := &r.excerptOf(h).Action.Order
		if !sibling.ClosesWholePosition() || r.tradable(t, sibling, sibling.Size) == 0 {
			r.end(t, h, block.Dropped, refusal.SiblingFilled)
		}
	}
}

// noteFilledExit notes that the present walk has taken all that was left of a resting order, if that is an exit
// in a bracket. The same walk may meet its sibling, before settleExits can drop that.
func (r *exitKeeper) noteFilledExit(t *trader, h book.Handle, signed *envelope.Order) {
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
func (r *exitKeeper) endsWithSibling(t *trader, h book.Handle, signed *envelope.Order) bool {
	if r.exitedBrackets == nil || signed.ClosesWholePosition() {
		return false
	}
	return r.exitedBrackets[subject{t, r.book.Bracket(h)}]
}

// hideSecondExits keeps out of the depth each exit that a taker could reach only by filling its sibling, which would
// end it. The exit stays open and keeps its place, and is shown again if the sibling ends in some other way.
func (r *exitKeeper) hideSecondExits() {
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
func (r *exitKeeper) restingExits(at book.BracketSide) (exits []book.Handle) {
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
func (r *exitKeeper) wouldEnd(exit, sibling book.Handle) bool {
	o, _ := r.book.Order(exit)
	return !wasCutDown(&o, r.signedSize(exit)) && r.signedSize(sibling) != envelope.WholePosition
}

// signedSize is the size with which an exit was signed.
func (r *exitKeeper) signedSize(exit book.Handle) unit.Lots {
	r.evidence = r.book.AppendEvidence(r.evidence[:0], exit)
	return trailerOf(r.evidence).size
}

// dropOrphans ends the exits that wait for an entry which is no longer open. It comes
// last in a block, because until then a replacement may take the entry's place.
func (r *exitKeeper) dropOrphans(d *desk) {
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

func (r *exitKeeper) isEntry(h book.Handle) bool {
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
