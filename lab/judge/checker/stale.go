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

// cancelLead is how much earlier than a taker a cancel must have been received, to be sure of beating it.
const cancelLead = unit.Second

// staleFills holds what the replay has found for checkStaleFills.
type staleFills struct {
	lastCut  unit.Time
	halts    []halt
	suspects []suspect
}

// A halt is a long gap between two cuts that is not merely a slow block.
type halt struct {
	period
	cancelOnlyUntil unit.Time // the time of the first ordinary block after it, or 0
}

// A suspect is a fill of a quote whose cancel had been signed long before.
type suspect struct {
	height   unit.Height
	sequence int
	maker    block.Party // without its fee
	cut      unit.Time   // of its block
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
		s.halts = append(s.halts, halt{period: period{s.lastCut, header.Time}})
	}
	for i := len(s.halts) - 1; !header.CancelOnly && i >= 0 && s.halts[i].cancelOnlyUntil == 0; i-- {
		s.halts[i].cancelOnlyUntil = header.Time
	}
	s.lastCut = header.Time
}

// findSuspects takes each block that has a cut, after its outcomes have been read and checkLongGap has judged it.
func (r *replay) findSuspects(b *contents) {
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
			cut: b.Header.Time,
		}
		if f.HasBothOrders() {
			s.takerSigned = f.Taker.Order.Time()
		}
		r.Findings[NoStaleFill].Checked++
		cancelledInHalt := quote.cancelSent <= lastHalt.to
		cancelledLongBefore := quote.cancelSent+cancelLead < s.takerSigned
		if quote.cancelSent != 0 && (cancelledInHalt || cancelledLongBefore) {
			r.stale.suspects = append(r.stale.suspects, s)
		}
	}
}

// A receipt is a node's word that it has received a cancel.
type receipt struct {
	node int
	at   unit.Time // when the client held it, which is later than the cancel's arrival
}

// receipts are those of the suspects' cancels, by the quote that was cancelled.
type receipts map[block.Party][]receipt

// readReceipts reads the log again, with an eye to the cancels of the suspects' quotes.
func (c *checker) readReceipts(ctx context.Context, suspects []suspect) (receipts, error) {
	found := receipts{}
	for _, s := range suspects {
		found[s.maker] = nil
	}
	quotesOf := map[uint64][]block.Party{} // by the request that cancels them
	for entry, err := range c.Entries() {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		switch e := entry.(type) {
		case *record.Sent:
			if quotes := found.quotesCancelledBy(e); len(quotes) > 0 {
				quotesOf[e.Request] = quotes
			}
		case *record.Receipts:
			for _, item := range e.Items {
				found.add(receipt{int(e.Validator), e.At}, item.Refusal, quotesOf[item.Request])
			}
		}
	}
	return found, nil
}

// quotesCancelledBy lists the suspects' quotes that a request cancels. It passes over
// the request of a trading key, which may be revoked before a block reads it.
func (rs receipts) quotesCancelledBy(e *record.Sent) (quotes []block.Party) {
	if e.Bogus || e.Key != 0 {
		return nil
	}
	for i := range e.Actions {
		if e.Actions[i].Kind != envelope.Cancel {
			continue
		}
		quote := block.Party{Account: e.Address, Order: e.Actions[i].Target}
		if _, isSuspect := rs[quote]; isSuspect {
			quotes = append(quotes, quote)
		}
	}
	return quotes
}

// add keeps an answer if it says that the request's cancels were received.
func (rs receipts) add(r receipt, code refusal.Code, quotes []block.Party) {
	if code != refusal.None && code != refusal.PlacementsShed && code != refusal.Replayed {
		return
	}
	for _, quote := range quotes {
		rs[quote] = append(rs[quote], r)
	}
}

// checkStaleFills judges the suspects by the receipts of their cancels.
func (c *checker) checkStaleFills(ctx context.Context) error {
	if len(c.stale.suspects) == 0 {
		return nil
	}
	found, err := c.readReceipts(ctx, c.stale.suspects)
	if err != nil {
		return err
	}
	for _, s := range c.stale.suspects {
		c.checkSuspect(s, found[s.maker])
	}
	return nil
}

// checkSuspect needs an excuse for each receipt. It counts that of the one which came nearest to forbidding the fill.
func (c *checker) checkSuspect(s suspect, receipts []receipt) {
	nearest := CancelNotReceived
	for _, r := range receipts {
		if r.at >= s.cut || !c.isBelieved(r.node) {
			continue
		}
		inHalt, ahead := c.excuseAfterHalt(r, s), c.excuseForTaker(r, s)
		switch noExcuse {
		case inHalt:
			c.broke(NoStaleFill, s.height, "fill %d took order %d of %v, whose cancel node %d had received in a halt, at %v of the run",
				s.sequence, s.maker.Order, s.maker.Account, r.node, (r.at - c.Zero).Duration())
			return
		case ahead:
			c.broke(NoStaleFill, s.height, "fill %d took order %d of %v, whose cancel node %d had received %v before the taker was signed",
				s.sequence, s.maker.Order, s.maker.Account, r.node, (s.takerSigned - r.at).Duration())
			return
		}
		nearest = max(nearest, inHalt, ahead)
	}
	c.Excuses[nearest]++
}

// isBelieved reports whether a node's receipt binds the network. An observer's may be the word of any validator.
func (c *checker) isBelieved(node int) bool {
	return !c.liar[node] && (node < c.validators() || c.liarCount() == 0)
}

// suffered lists the faults that struck a node in a period. A fault takes a moment
// to impose, and is recorded only then. A partition into equal halves strikes both.
func (c *checker) suffered(node int, p period) []record.Fault {
	const imposing = 2 * unit.Second
	n := c.validators()
	return slices.DeleteFunc(slices.Clone(c.network.Faults), func(f record.Fault) bool {
		overlaps := f.Began != 0 && f.Began-imposing <= p.to && (f.Ended == 0 || p.from <= f.Ended)
		halves := f.Kind == workload.Partition && 2*len(f.Validators) == n
		return !overlaps || !halves && !strikes(f, node, n)
	})
}

// hasAtMostF reports whether at most f validators were faulty or lagging all through a period.
func (c *checker) hasAtMostF(p period) bool {
	f := (c.validators() - 1) / 3
	withinF := func(s struck) bool { return s.faulty+s.late <= f }
	return c.longestOwed(p.from, p.to, withinF) == p.length()
}

// excuseAfterHalt is noExcuse if P52 forbids the fill.
func (c *checker) excuseAfterHalt(r receipt, s suspect) Excuse {
	i := slices.IndexFunc(c.stale.halts, func(h halt) bool { return h.from < r.at && r.at <= h.to })
	if i < 0 {
		return ReceivedTooLate
	}
	h := c.stale.halts[i]
	reopened := period{cmp.Or(h.cancelOnlyUntil, h.to), s.cut}
	switch {
	case c.lostItsDisk(r.node, period{r.at, s.cut}) || len(c.suffered(r.node, reopened)) > 0:
		return ReceiverStayedAway
	case h.cancelOnlyUntil-h.to > longestAfterHalt:
		return CancelOnlyRanOut
	case !c.hasAtMostF(period{h.to, s.cut}):
		return StaleBeyondF
	}
	return noExcuse
}

// excuseForTaker is noExcuse if P51 forbids the fill, which it does whatever becomes of the node that gave the receipt.
// Floors rest on no timing, and outlive any crash. So only lies and lost disks count towards f.
// A block that is kept from an earlier round needs no excuse, since its takers are as old as its cut.
func (c *checker) excuseForTaker(r receipt, s suspect) Excuse {
	switch {
	case s.takerSigned-r.at <= cancelLead:
		return ReceivedTooLate
	case c.mayLackFloors(period{r.at, s.cut}) > (c.validators()-1)/3:
		return StaleBeyondF
	}
	return noExcuse
}

// mayLackFloors counts the validators that lie, or whose disks lost what they had synced in a period.
func (c *checker) mayLackFloors(p period) (count int) {
	for v := range c.validators() {
		if c.liar[v] || c.lostItsDisk(v, p) {
			count++
		}
	}
	return count
}

func (c *checker) lostItsDisk(node int, p period) bool {
	return slices.ContainsFunc(c.suffered(node, p), func(f record.Fault) bool { return f.Kind.HarmsDisk() })
}
