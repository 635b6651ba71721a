package checker

// This file follows a market maker's actions: shrinks, moves, mass quotes, protection and the switch for quotes.
// They are P190 to P195 of audit/promises.md. drops.go judges the rules for self-trades.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A desk is those actions of one trader.
type desk struct {
	sent map[unit.ID]envelope.Action
	quoting
}

// quoting is what the book keeps for a desk, and loses in a reset.
type quoting struct {
	// Quotes below these IDs have been ended.
	replacedBelow              map[unit.Market]unit.ID
	switchedBelow, pulledBelow unit.ID

	deadline   unit.Time // of the switch, or 0
	protection envelope.Protection
	windowEnd  unit.Time
	tally      unit.Micros
	isTripped  bool // by the present taker
}

func (t *trader) fileDeskAction(id unit.ID, a envelope.Action) {
	if t.desk == nil {
		t.desk = &desk{sent: map[unit.ID]envelope.Action{}}
	}
	t.desk.sent[id] = a
}

func (t *trader) sentDeskAction(id unit.ID) bool { return t.desk != nil && t.desk.sent[id].Kind != 0 }

func (o *order) isQuote() bool {
	return o.timeInForce == envelope.PostOnly && !o.reduceOnly && !o.hasTrigger() && !o.isEntry()
}

func (o *order) hasOption(option envelope.Options) bool {
	return o.terms != nil && o.terms.options&option != 0
}

// hasEnded reports whether the desk, which may be nil, has ended an order for that reason.
func (d *desk) hasEnded(o *order, reason refusal.Code) bool {
	if d == nil {
		return false
	}
	var below unit.ID
	switch reason {
	case refusal.None:
		return o.terms != nil && o.terms.isShrunkAway
	case refusal.Replaced:
		below = d.replacedBelow[o.market]
	case refusal.DeadMan:
		below = d.switchedBelow
	case refusal.Protection:
		below = d.pulledBelow
	}
	return o.isQuote() && o.id < below
}

// deskEffects has each reason for which a desk ends an order.
var deskEffects = map[refusal.Code]Effect{
	refusal.None: ShrunkAway, refusal.Replaced: QuoteReplaced, refusal.DeadMan: QuoteSwitchedOff, refusal.Protection: QuotePulled,
}

func (d *desk) hasEndedAtAll(o *order) bool {
	for reason := range deskEffects {
		if d.hasEnded(o, reason) {
			return true
		}
	}
	return false
}

// readDesk takes what a block does for a desk before its fills. A setting that a later one overtook is refused, so it is passed over.
func (s *orders) readDesk(t *trader, statement *block.Statement) {
	if !slices.Contains(s.desks, t) {
		s.desks = append(s.desks, t)
		t.desk.quoting = quoting{replacedBelow: map[unit.Market]unit.ID{}}
	}
	byID := func(a, b block.Outcome) int { return cmp.Compare(a.ID, b.ID) }
	for _, outcome := range slices.SortedStableFunc(slices.Values(statement.Outcomes), byID) {
		if o := t.order(outcome.ID); o != nil && o.hasOption(envelope.OnlyWhatIsLeft) && !o.terms.answered {
			if old := o.terms.replaced; old != nil {
				o.holdTo(old.size - old.filled)
			}
		}
		if outcome.Status != block.Done {
			continue
		}
		switch a := t.desk.sent[outcome.ID]; a.Kind {
		case envelope.Shrink:
			s.shrink(t.order(a.Target), a.Order.Size)
		case envelope.Quote:
			t.desk.replacedBelow[a.Order.Market] = max(t.desk.replacedBelow[a.Order.Market], outcome.ID)
		case envelope.CancelQuotesAfter:
			t.desk.deadline = a.Deadline
		case envelope.Protect:
			t.desk.protection = a.Protection()
			t.desk.pulledBelow = min(t.desk.pulledBelow, s.pauseEnd(t.desk))
		}
	}
}

func (s *orders) shrink(o *order, size unit.Lots) {
	if o == nil || size >= o.size {
		return
	}
	o.holdTo(size)
	if left := s.valueOf(o.market, o.price, max(size-o.filled, 0)); left < s.Genesis.Rules.MinOrderValue {
		o.terms.isShrunkAway = true
	}
}

// holdTo lowers an order's size, unless nothing would be left. Such an order is cancelled or dropped, and not filled.
func (o *order) holdTo(size unit.Lots) {
	if o.terms == nil {
		o.terms = new(terms)
	}
	if size > o.filled && size < o.size {
		o.terms.cut += o.size - size
		o.size = size
	}
}

func (s *orders) valueOf(m unit.Market, price unit.Ticks, size unit.Lots) unit.Micros {
	value, _ := s.allMarkets.Markets[m].Notional(price, size) // A desk's orders are small.
	return value
}

// fireSwitches follows every readDesk of a block, since that may renew one.
func (s *orders) fireSwitches() {
	for _, t := range s.desks {
		if d := t.desk; d.deadline != 0 && s.time >= d.deadline {
			d.switchedBelow, d.deadline = max(d.switchedBelow, unit.ID(d.deadline)), 0
		}
	}
}

// fillDesk checks a fill of a desk's resting order, and counts it toward its protection.
func (s *orders) fillDesk(sequence int, f *block.Fill, d *desk, o *order) {
	s.expect(NoDeadFill, !d.hasEndedAtAll(o), s.height, "fill %d is of %v, which its desk has ended", sequence, o)
	if o.terms != nil && o.terms.cut > 0 && o.hasOption(envelope.OnlyWhatIsLeft) {
		s.Effects[CutMoveFilled]++
	} else if o.terms != nil && o.terms.cut > 0 {
		s.Effects[ShrunkFilled]++
	}
	if !o.isQuote() || d.protection.Limit == 0 || d.isTripped {
		return
	}
	if s.time >= d.windowEnd {
		d.windowEnd, d.tally = s.time+d.protection.Window, 0
	}
	d.tally += s.valueOf(f.Market, f.Price, f.Size)
	d.isTripped = d.tally >= d.protection.Limit
}

// pauseEnd is the first ID after a pause that begins in this block.
func (s *orders) pauseEnd(d *desk) unit.ID {
	return unit.ID(s.time+max(d.protection.Pause, s.Genesis.Rules.NonceAhead)) + 1
}

// pullTripped follows the last fill of each taker.
func (s *orders) pullTripped() {
	for _, t := range s.desks {
		if d := t.desk; d.isTripped {
			d.isTripped, d.windowEnd, d.pulledBelow = false, 0, max(d.pulledBelow, s.pauseEnd(d))
		}
	}
}

// checkDesks checks that a block has left open no order that a desk has ended, and has pulled none without cause.
func (s *orders) checkDesks() {
	for _, t := range s.desks {
		for _, o := range t.orders {
			if o.wasOpen() && o.ended == 0 && o.id > s.floor && s.fails(CancelsFirst, !t.desk.hasEndedAtAll(o.order)) {
				s.broke(CancelsFirst, s.height, "%v still rests, though its desk has ended it", o.order)
			}
		}
	}
	for _, r := range s.reported {
		if r.Status != block.Cancelled {
			continue
		}
		if r.account.desk.hasEnded(r.order, r.Reason) {
			s.Effects[deskEffects[r.Reason]]++
		} else if r.Reason == refusal.Protection {
			s.broke(FairDrops, s.height, "%v was pulled, though no protection reaches it", r.order)
		}
	}
}
