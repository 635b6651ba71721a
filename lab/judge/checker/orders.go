package checker

import (
	"cmp"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// orders follows the life of every order through the fills and outcomes of each block.
type orders struct {
	*checker
	book     *book       // nil from a block whose outcomes are lost, until a reset
	open     uint64      // how many rest, are armed or wait
	floor    unit.ID     // of the last reset
	previous unit.Height // of the last block that was not empty
	before   unit.Time   // that block's time
	root     unit.Hash   // the ledger's, after that block
	desks    []*trader   // that have had an outcome since the last reset
	loose
}

// loose is what one block's outcomes and fills leave to be checked at its end.
type loose struct {
	height   unit.Height
	time     unit.Time
	seen     unit.Time // when a client first held its proof, or 0
	readings [parts]reading
	reported []report // of all the readings
	traded   []*order
}

// A reading takes one block's outcomes for one part of the traders, and touches nothing
// but theirs. What they mean for the book, it leaves in lists.
type reading struct {
	Verdict
	block *orders // only to be read

	reported []report // those of an account lie together
	cancels  []*order // whose cancels the block read
	opened   int      // how many more orders rest
	// By part of the book.
	leaving, joining [parts][]*order
}

// A report is an outcome, with the order that it is of.
type report struct {
	account *trader
	*order
	block.Outcome
}

func newOrders(c *checker) *orders {
	return &orders{checker: c, book: newBook()}
}

// apply takes a block in three steps. First whatever it cancels, expires or drops leaves
// the book, so that all that remains must be respected by every fill. Then come the
// fills. Orders that it rests join last, since outcomes do not say between which fills.
func (s *orders) apply(b *contents) {
	s.loose = loose{height: b.height, time: b.Header.Time, seen: s.chain.at(b.height).seen, reported: s.reported[:0]}
	s.expect(SameChain, s.previous == 0 || b.Header.Parent == s.root, b.height,
		"the block starts from ledger %v, but the last one left %v", b.Header.Parent, s.root)
	if b.Header.Reset {
		s.expect(SameBook, s.excused(DiskHarmed, s.aDiskWasHarmed(&b.Header, harmsBook)), b.height,
			"the book is reset, though every validator has kept its disk")
		s.sawReset = true
		s.reset(unit.ID(b.Header.Time + s.Genesis.Rules.NonceAhead))
	}
	if b.outcomesLost {
		s.expect(Outcomes, s.excused(DiskHarmed, s.aDiskWasHarmed(&b.Header, harmsArchive)), b.height,
			"no validator has the block's outcomes, though each has kept its disk")
	}
	if b.outcomesLost && s.book != nil {
		s.note("no validator had the outcomes of height %d, so from there to the next reset priority and the book's size are unchecked", b.height)
		s.book = nil
	}
	s.read(b.statements)
	for i := range b.fills {
		s.fill(i, &b.fills[i])
		if i+1 == len(b.fills) || !haveOneTaker(&b.fills[i], &b.fills[i+1]) {
			s.pullTripped()
		}
	}
	inParts(func(part int) { s.readings[part].checkAgainstFills() })
	for i := range s.readings {
		s.take(&s.readings[i].Verdict)
		s.open, s.reported = s.open+uint64(s.readings[i].opened), append(s.reported, s.readings[i].reported...)
	}
	if s.book != nil {
		s.checkTraded()
		s.checkDesks()
		s.checkBook(b.Header.Book.Orders)
	}
	s.previous, s.before, s.root = b.height, b.Header.Time, b.Header.Ledger
}

func haveOneTaker(a, b *block.Fill) bool {
	return a.Taker.Account == b.Taker.Account && a.Taker.Order == b.Taker.Order && a.Market == b.Market
}

func (s *orders) reset(floor unit.ID) {
	s.book, s.open, s.floor, s.desks = newBook(), 0, floor, nil
	for _, t := range s.traders {
		for _, o := range t.orders {
			o.level = nil
		}
	}
}

// read takes a block's outcomes, and removes from the book what they cancel, expire or drop.
func (s *orders) read(statements []block.Statement) {
	owners := make([]*trader, len(statements))
	var byPart [parts][]int
	for i := range statements {
		owners[i] = s.trader(statements[i].Account)
		byPart[owners[i].part] = append(byPart[owners[i].part], i)
		if owners[i].desk != nil {
			s.readDesk(owners[i], &statements[i])
		}
	}
	s.fireSwitches()
	inParts(func(part int) {
		s.readings[part].block = s
		for _, i := range byPart[part] {
			s.readings[part].readStatement(owners[i], &statements[i])
		}
	})
	inParts(func(part int) {
		for i := range s.readings {
			for _, o := range s.readings[i].leaving[part] {
				s.book.remove(o)
			}
		}
	})
}

func (s *reading) readStatement(t *trader, statement *block.Statement) {
	for _, outcome := range statement.Outcomes {
		if o := t.order(outcome.ID); o != nil {
			s.readOutcome(t, o, outcome)
		} else if c := t.cancelsAmong(outcome.ID, 1); len(c) == 1 {
			c[0].answered = true
			if outcome.Reason == refusal.OrderClosed {
				s.commitCancel(t.order(c[0].target))
			}
		} else if sent := t.transfers[outcome.ID]; sent != nil {
			s.Findings[Outcomes].Checked++
			sent.answered = true
		} else if s.fails(Outcomes, t.sentOldCancel(outcome.ID) || t.sentDeskAction(outcome.ID) ||
			t.address == s.block.clerk) {
			s.broke(Outcomes, s.block.height, "%v never sent the action of outcome %+v, or it ended long ago", t.address, outcome)
		}
	}
	// An envelope is read whole. So a block that answers a placement has read the cancels
	// beside it, even those of which it says nothing.
	for _, outcome := range statement.Outcomes {
		o := t.order(outcome.ID)
		if o == nil || outcome.Status == block.Cancelled {
			continue
		}
		if mayBeOld := o.hasTrigger() || o.rested != 0 && o.rested != s.block.height; mayBeOld {
			continue
		}
		beside := t.cancelsAmong(o.id-unit.ID(o.index), o.count)
		for i := range beside {
			if !beside[i].answered {
				beside[i].answered = true
				s.commitCancel(t.order(beside[i].target))
			}
		}
	}
}

func (s *reading) commitCancel(o *order) {
	if o != nil && o.cancelled == 0 {
		o.cancelled, s.cancels = s.block.height, append(s.cancels, o)
	}
}

func (s *reading) readOutcome(t *trader, o *order, outcome block.Outcome) {
	if problem := s.block.objection(t, o, outcome); s.fails(Outcomes, problem == "") {
		s.broke(Outcomes, s.block.height, "%v of %v is %v, but %s", o, t.address, outcome.Status, problem)
	}
	if o.ended != 0 {
		return
	}
	s.reported = append(s.reported, report{t, o, outcome})
	if outcome.Status.IsOpen() && !o.wasOpen() {
		s.opened++
	}
	switch part := (bookSide{o.market, o.side}).part(); {
	case outcome.Status == block.Resting && o.rested == 0:
		o.rested = s.block.height
		s.joining[part] = append(s.joining[part], o)
	case outcome.Status == block.Armed && o.hasTrigger():
		o.terms.armed = cmp.Or(o.terms.armed, s.block.height)
	case outcome.Status == block.Waiting && o.hasTrigger():
		o.terms.waited = s.block.height
	case outcome.Status.Ends():
		o.ended, o.end = s.block.height, outcome.Status
		if o.wasOpen() {
			s.opened--
		}
		if o.end == block.Filled && o.closesWholePosition() {
			o.size = outcome.Filled
			o.wasWhole = true
		}
		if o.end != block.Filled {
			s.leaving[part] = append(s.leaving[part], o)
		}
		if actsBetweenFills := outcome.Reason == refusal.Protection; o.end == block.Cancelled && !actsBetweenFills {
			s.commitCancel(o)
		}
	}
}

// objection says why o cannot have this outcome now, if it cannot.
func (s *orders) objection(t *trader, o *order, outcome block.Outcome) string {
	// checkDesks judges a protection once the fills are known. While outcomes are lost, so is what a desk has ended.
	mayBeByDesk := t.desk != nil && (outcome.Reason == refusal.Protection || s.book == nil || t.desk.hasEnded(o, outcome.Reason))
	needsCancel := outcome.Status == block.Cancelled && !mayBeByDesk
	switch status := outcome.Status; {
	case o.ended != 0:
		return fmt.Sprintf("it was %v at height %d", o.end, o.ended)
	case status == block.Resting && (o.rested != 0 || !o.timeInForce.Rests()):
		return "it is immediate, or rests already"
	case status == block.Armed && (!o.hasTrigger() || o.rested != 0):
		return "it has no trigger, or rests already"
	case status == block.Waiting &&
		(!o.isExit() || o.wasOpen() || o.terms.link != envelope.EntryExit && o.terms.replaces == 0):
		return "it is not the new exit of an entry"
	case status.IsOpen() && (o.id <= s.floor || o.cancelled != 0):
		return "it is from before a reset, or after its cancel"
	case !status.IsOpen() && !status.Ends():
		return "that is no outcome of an order"
	case needsCancel && o.cancelSent == 0:
		return "its owner sent no cancel"
	case needsCancel && s.seen != 0 && o.cancelSent > s.seen:
		return "its owner sent no cancel until after the block had committed"
	case status == block.Resting && o.lapsed(s.time):
		return "it arrived after its expiresAfter"
	case status == block.Expired && !s.mayExpire(o):
		return "its time has not come"
	case o.wasOpen() && s.isLastBlock(o, s.previous, s.before) && s.book != nil:
		return "an earlier block should have expired it"
	}
	return ""
}

// mayExpire reports whether o's time has come in this block.
func (s *orders) mayExpire(o *order) bool {
	arrivedTooLate := o.rested == 0 && o.lapsed(s.time)
	return s.isLastBlock(o, s.height, s.time) || arrivedTooLate || o.isOver(s.time)
}

func (s *orders) fill(sequence int, f *block.Fill) {
	if f.Kind == block.Deleverage {
		return
	}
	if f.HasBothOrders() {
		s.fillSide(sequence, f, f.Taker, f.TakerSide)
	}
	maker := s.fillSide(sequence, f, f.Maker, f.TakerSide.Opposite())
	if maker == nil || s.book == nil {
		return
	}
	if d := s.trader(f.Maker.Account).desk; d != nil {
		s.fillDesk(sequence, f, d, maker)
	}
	if ahead := s.book.meet(maker); s.fails(Priority, ahead == nil) {
		s.broke(Priority, s.height, "fill %d took %v, passing over %v", sequence, maker, ahead)
	} else if maker.rested == 0 || f.Price != maker.price {
		s.broke(Priority, s.height, "fill %d, at %d, is not at the price of a resting maker: %v", sequence, f.Price, maker)
	}
	if maker.filled >= maker.size {
		s.book.remove(maker)
	}
}

// fillSide applies a fill to one party's order, and returns that order if it was ever sent.
func (s *orders) fillSide(sequence int, f *block.Fill, party block.Party, side unit.Side) *order {
	o := s.trader(party.Account).order(party.Order)
	if o == nil {
		s.broke(Signed, s.height, "fill %d is of order %d, which %v never sent, or which ended long ago", sequence, party.Order, party.Account)
		return nil
	}
	o.filled += f.Size
	s.traded = append(s.traded, o)
	takes := side == f.TakerSide
	if s.fails(WithinOrder, o.market == f.Market && o.side == side && o.filled <= o.size && side.Accepts(o.price, f.Price) &&
		!(takes && o.timeInForce == envelope.PostOnly) && f.Maker.Account != f.Taker.Account) {
		s.broke(WithinOrder, s.height, "fill %d, %+v, is not allowed by %v", sequence, *f, o)
	}
	if s.fails(NoDeadFill, !pastExpiry(o.lastExpiry(s.Genesis), s.height, s.time) && !(takes && o.lapsed(s.time)) &&
		o.id > s.floor && (o.cancelled == 0 || o.cancelled == s.height) &&
		(o.ended == 0 || o.ended == s.height)) {
		s.broke(NoDeadFill, s.height, "fill %d is of %v; cancelled at %d, ended at %d, reset up to ID %d",
			sequence, o, o.cancelled, o.ended, s.floor)
	}
	if o.cancelled == s.height {
		s.broke(CancelsFirst, s.height, "fill %d is of %v, whose cancel is in the same block", sequence, o)
	}
	return o
}

// checkAgainstFills holds the outcomes against the block's fills, once those are applied.
func (s *reading) checkAgainstFills() {
	for _, r := range s.reported {
		if r.Status.Ends() && (r.Filled != r.filled || (r.Status == block.Filled) != (r.filled == r.size)) ||
			r.Filled > r.filled {
			s.broke(Outcomes, s.block.height, "the fills of %v disagree with its outcome: %v, with %d filled", r.order, r.Status, r.Filled)
		}
	}
	if s.block.book == nil {
		return
	}
	for _, o := range s.cancels {
		if s.fails(CancelsFirst, !o.wasOpen() || o.ended != 0 || o.id <= s.block.floor) {
			s.broke(CancelsFirst, s.block.height, "the block read a cancel of %v, which still rests", o)
		}
	}
}

// isLastBlock reports whether no block after the one of that height and time could fill o.
func (s *orders) isLastBlock(o *order, height unit.Height, time unit.Time) bool {
	return pastExpiry(o.expiry, height+1, time+s.Genesis.Rules.BlockInterval)
}

func (s *orders) checkTraded() {
	for _, o := range s.traded {
		if o.ended == 0 && (!o.wasOpen() || o.filled == o.size) {
			s.broke(Outcomes, s.height, "%v filled, and got no outcome to say so", o)
		}
	}
}

// checkBook checks that no taker stopped short of an order that rested all through the
// block. It then rests the new orders, and checks the book that results.
func (s *orders) checkBook(count uint64) {
	for _, r := range s.reported {
		if r.Reason != refusal.NoLiquidity || r.isTWAP() || r.isOpenedTriggerEntry() { // see checkLastSlice and checkEntryRanOutOfQuotes
			continue
		}
		if best := s.book.best(r.market, r.side.Opposite()); s.fails(Priority, best == nil || !r.side.Accepts(r.price, best.price)) {
			s.broke(Priority, s.height, "%v found no liquidity, though %v was resting", r.order, best)
		}
	}
	inParts(func(part int) {
		for i := range s.readings {
			for _, o := range s.readings[i].joining[part] {
				if o.ended == 0 {
					s.book.add(o)
				}
			}
		}
	})
	for m := range unit.Market(len(s.allMarkets.Markets)) {
		if bid, ask := s.book.best(m, unit.Buy), s.book.best(m, unit.Sell); bid != nil && ask != nil {
			s.expect(Priority, bid.price < ask.price, s.height, "the book is crossed: %v and %v", bid, ask)
		}
	}
	s.expect(Outcomes, s.open == count, s.height, "the outcomes leave %d orders resting, but the header says %d", s.open, count)
}
