package checker

// This file checks that no quote is taken whose cancel a validator had received in good time:
// P51 and P52 of audit/promises.md.
//
// Few fills are of a quote whose cancel was sent long before. The replay only collects those,
// and the clients' log is then read again for the receipts of their cancels.

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// cancelLead is how much earlier than a taker a cancel must have arrived, to be sure of beating it.
	cancelLead = 1250 * unit.Millisecond
	// largestBlock is the work that the lanes share as their quotas.
	largestBlock = 1 << 19
	// workPerAction is more than a workload's action costs, with its share of the envelope's bytes.
	workPerAction = 3
	// sheddingTime is how near in time to a refusal for want of room a lane may be out of credit.
	sheddingTime = 5 * unit.Second
)

// staleFills holds what the replay has found for checkStaleFills.
type staleFills struct {
	lastCut  unit.Time
	halts    []halt
	suspects []suspect
}

// A halt is a long gap between two cuts that is not merely a slow block.
type halt struct {
	period
	first           unit.Height // of the block that ended it
	cancelOnlyUntil unit.Time   // the time of the first ordinary block after it, or 0
}

// A suspect is a fill of a quote whose cancel had been signed long before.
type suspect struct {
	height       unit.Height
	sequence     int
	maker        block.Party // without its fee
	rested       unit.Height // the maker's
	cut, lastCut unit.Time   // the times of its block's cut, and of the one before
	// takerSigned is no later than the taker's arrival anywhere. It is 0 if the taker was not a trader's order.
	takerSigned unit.Time
}

// followHalts takes the header of each block that has a cut, in order.
func (s *staleFills) followHalts(header *block.Header, haltGap unit.Time, isSlow bool) {
	if header.Reset {
		return
	}
	followsLongGap := haltGap > 0 && s.lastCut != 0 && header.Time-s.lastCut > haltGap
	if followsLongGap && !isSlow {
		s.halts = append(s.halts, halt{period: period{s.lastCut, header.Time}, first: header.Height})
	}
	for i := len(s.halts) - 1; !header.CancelOnly && i >= 0 && s.halts[i].cancelOnlyUntil == 0; i-- {
		s.halts[i].cancelOnlyUntil = header.Time
	}
	s.lastCut = header.Time
}

// findSuspects takes each block that has a cut, after its outcomes have been read and checkLongGap has judged it.
func (r *replay) findSuspects(b *contents) {
	lastCut := r.stale.lastCut
	r.stale.followHalts(&b.Header, r.Genesis.Rules.HaltGap, r.cancelOnly.isSlow)
	var lastHalt halt
	if n := len(r.stale.halts); n > 0 {
		lastHalt = r.stale.halts[n-1]
	}
	for i := range b.fills {
		f := &b.fills[i]
		quote := r.trader(f.Maker.Account).order(f.Maker.Order)
		isKnownQuote := quote != nil && quote.rested != 0 // One whose outcomes are lost is not.
		if f.Kind == block.Deleverage || !isKnownQuote {
			continue
		}
		s := suspect{
			height: b.height, sequence: i, maker: block.Party{Account: f.Maker.Account, Order: f.Maker.Order},
			rested: quote.rested, cut: b.Header.Time, lastCut: lastCut,
		}
		if f.Kind == block.Trade {
			s.takerSigned = f.Taker.Order.Time()
		}
		r.Findings[NoStaleFill].Checked++
		cancelledInHalt := quote.rested <= lastHalt.first && quote.cancelSent <= lastHalt.to
		cancelledLongBefore := quote.cancelSent+cancelLead < s.takerSigned
		if quote.cancelSent != 0 && (cancelledInHalt || cancelledLongBefore) {
			r.stale.suspects = append(r.stale.suspects, s)
		}
	}
}

// A receipt is a validator's word that it has taken a cancel.
type receipt struct {
	validator int
	at        unit.Time // when the client held it, which is later than the cancel's arrival
}

// An intake is what the clients' log shows of the validators' taking of envelopes.
type intake struct {
	receipts map[block.Party][]receipt // by the order that was cancelled
	work     map[laneSecond]int        // at least that of the requests which were first sent there
	sheds    map[laneSecond]bool       // the validator refused something for want of room
}

type laneSecond struct {
	validator int
	second    unit.Time
}

// readIntake reads the log again, with an eye to the cancels of the suspects' quotes.
func (c *checker) readIntake(ctx context.Context, suspects []suspect) (*intake, error) {
	in := &intake{receipts: map[block.Party][]receipt{}, work: map[laneSecond]int{}, sheds: map[laneSecond]bool{}}
	for _, s := range suspects {
		in.receipts[s.maker] = nil
	}
	quotesOf := map[uint64][]block.Party{} // by the request that cancels them
	for entry, err := range c.Entries() {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		switch e := entry.(type) {
		case *record.Sent:
			in.work[laneSecond{int(e.Validator), e.At / unit.Second}] += workPerAction * len(e.Actions)
			if quotes := in.quotesCancelledBy(e); len(quotes) > 0 {
				quotesOf[e.Request] = quotes
			}
		case *record.Receipts:
			for _, item := range e.Items {
				in.addReceipt(receipt{int(e.Validator), e.At}, item.Refusal, quotesOf[item.Request])
			}
		}
	}
	return in, nil
}

// quotesCancelledBy lists the suspects' quotes that a request cancels. It passes over
// the request of a trading key, which may be revoked before a block reads it.
func (in *intake) quotesCancelledBy(e *record.Sent) (quotes []block.Party) {
	if e.Bogus || e.Key != 0 {
		return nil
	}
	for i := range e.Actions {
		if e.Actions[i].Kind != envelope.Cancel {
			continue
		}
		quote := block.Party{Account: e.Address, Order: e.Actions[i].Target}
		if _, isSuspect := in.receipts[quote]; isSuspect {
			quotes = append(quotes, quote)
		}
	}
	return quotes
}

func (in *intake) addReceipt(r receipt, code refusal.Code, quotes []block.Party) {
	if code == refusal.Overloaded || code == refusal.PlacementsShed {
		in.sheds[laneSecond{r.validator, r.at / unit.Second}] = true
	}
	if code != refusal.None && code != refusal.PlacementsShed {
		return
	}
	for _, quote := range quotes {
		in.receipts[quote] = append(in.receipts[quote], r)
	}
}

// mayExceedQuota reports whether a validator's lane may have had more waiting in a period than a block owes it.
func (in *intake) mayExceedQuota(validator int, waiting period, quota int) bool {
	work := 0
	for second := waiting.from / unit.Second; second <= waiting.to/unit.Second; second++ {
		work += in.work[laneSecond{validator, second}]
	}
	for second := (waiting.from - sheddingTime) / unit.Second; second <= (waiting.to+sheddingTime)/unit.Second; second++ {
		if in.sheds[laneSecond{validator, second}] {
			return true
		}
	}
	return work > quota
}

// checkStaleFills judges the suspects by the receipts of their cancels.
func (c *checker) checkStaleFills(ctx context.Context) error {
	if len(c.stale.suspects) == 0 {
		return nil
	}
	in, err := c.readIntake(ctx, c.stale.suspects)
	if err != nil {
		return err
	}
	unreceived := 0
	for _, s := range c.stale.suspects {
		receipts := slices.DeleteFunc(slices.Clone(in.receipts[s.maker]), func(r receipt) bool { return !c.staysInService(r, s) })
		if len(receipts) == 0 {
			unreceived++
		}
		inHalt := slices.IndexFunc(receipts, func(r receipt) bool { return c.haltProtects(r, s) })
		if inHalt >= 0 {
			r := receipts[inHalt]
			c.broke(NoStaleFill, s.height, "fill %d took order %d of %v, whose cancel validator %d had received in a halt, at %v of the run",
				s.sequence, s.maker.Order, s.maker.Account, r.validator, (r.at - c.Zero).Duration())
		}
		ahead := slices.IndexFunc(receipts, func(r receipt) bool { return c.mustBeatTaker(in, r, s) })
		if ahead >= 0 {
			r := receipts[ahead]
			c.broke(NoStaleFill, s.height, "fill %d took order %d of %v, whose cancel validator %d had received %v before the taker was signed",
				s.sequence, s.maker.Order, s.maker.Account, r.validator, (s.takerSigned - r.at).Duration())
		}
	}
	c.measured("%d fills took a quote whose cancel was signed in a halt or %v before the taker; "+
		"for %d of them, no validator that stayed in service had said that it received the cancel",
		len(c.stale.suspects), cancelLead.Duration(), unreceived)
	return nil
}

// staysInService reports whether an honest validator gave a receipt, and was sound from then until the fill's cut.
func (c *checker) staysInService(r receipt, s suspect) bool {
	isHonestValidator := r.validator < c.validators() && !c.liar[r.validator]
	return isHonestValidator && r.at < s.cut && c.isSpared(r.validator, period{r.at, s.cut})
}

// isSpared reports whether no fault struck a validator in a period. A fault takes a moment
// to impose, and is recorded only then. A partition into equal halves strikes both.
func (c *checker) isSpared(validator int, p period) bool {
	const imposing = 2 * unit.Second
	n := c.validators()
	return !slices.ContainsFunc(c.network.Faults, func(f record.Fault) bool {
		overlaps := f.Began != 0 && f.Began-imposing <= p.to && (f.Ended == 0 || p.from <= f.Ended)
		halves := f.Kind == workload.Partition && 2*len(f.Validators) == n
		return overlaps && (halves || strikes(f, validator, n))
	})
}

// hasAtMostF reports whether at most f validators were faulty or lagging all through a period.
func (c *checker) hasAtMostF(p period) bool {
	f := (c.validators() - 1) / 3
	withinF := func(s struck) bool { return s.faulty+s.late <= f }
	return c.longestOwed(p.from, p.to, withinF) == p.length()
}

// haltProtects reports whether P52 forbids the fill. The quote must have been on the book when the
// halt ended, and the cancel-only blocks must not have run into their limit.
func (c *checker) haltProtects(r receipt, s suspect) bool {
	return slices.ContainsFunc(c.stale.halts, func(h halt) bool {
		receivedInIt := h.from < r.at && r.at <= h.to
		ranOut := h.cancelOnlyUntil-h.to > longestAfterHalt
		return receivedInIt && s.rested <= h.first && !ranOut && c.hasAtMostF(period{h.to, s.cut})
	})
}

// mustBeatTaker reports whether P51 forbids the fill. Validators take time to come back
// from a fault, so that promise's assumptions must have held for maxStall already.
func (c *checker) mustBeatTaker(in *intake, r receipt, s suspect) bool {
	labsOwnDelay := unit.Time(c.network.Relays.LatenessMax.Microseconds())
	if s.takerSigned-r.at <= cancelLead+labsOwnDelay {
		return false
	}
	rested := c.chain.at(s.rested)
	wasOpen := rested != nil && rested.header.Time < r.at
	settled := period{r.at - maxStall, s.cut}
	waiting := period{min(s.lastCut, r.at) - cancelLead, r.at}
	return wasOpen && c.isSpared(r.validator, settled) && c.hasAtMostF(settled) &&
		!in.mayExceedQuota(r.validator, waiting, largestBlock/c.validators())
}
