package history

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// backfill gives v the blocks of its gap from a donor, with their notes, and one of the parts that come from the book.
// That part is left out for the heights in lost.
func (v *validator) backfill(donor *validator, part archive.Part, lost ...unit.Height) {
	gap, _, err := v.archive.Gap()
	v.check(err)
	for ; gap.To >= gap.From; gap.To-- {
		export := func(part archive.Part) []byte { return must(donor.archive.Export(part, uint64(gap.To), v.chain.txs)) }
		record := must(archive.DecodeBlock(archive.Blocks, gap.To, export(archive.Blocks)))
		v.check(v.archive.Fill(gap, []*archive.Record{record}))
		switch {
		case record.Header.Statements.Count == 0, slices.Contains(lost, gap.To):
		case part == archive.Terms:
			v.check(v.archive.PublishFetched(record, export(archive.Statements)))
			v.check(v.archive.FillTerms(map[*archive.Record][]byte{record: export(archive.Terms)}))
		default:
			v.check(v.archive.FillEndings(map[unit.Height][]byte{gap.To: export(archive.Endings)}))
		}
	}
}

func (c *chain) txs(h unit.Height) ([][]byte, error) {
	return [][]byte{nil, c.blocks[h].book.EncodedBody, nil}, nil
}

// growUntilMended adds blocks, each of which mends a minute, until no stream has a hole that might be mended.
func (v *validator) growUntilMended() {
	hasHole := func(s *stream) bool {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return slices.ContainsFunc(s.holes, func(h hole) bool { return h.Cause == Missed })
	}
	for i := 0; i < 200 && slices.ContainsFunc(v.follow().streams(), hasHole); i++ {
		v.chain.grow(1)
	}
	v.follow()
}

func TestAllHistoryOfAJumpIsIndexedWhenItComes(t *testing.T) {
	c := newChain(t, 9, minute)
	donor, v := c.validator(forever).run(), c.validator(forever)
	v.apply(c.grow(15), true)
	c.grow(20)
	resetAt := c.state.Time()
	c.reset()
	c.grow(20)
	v.check(v.archive.Jump(c.state, c.height()))
	v.boot(forever)
	c.grow(10)
	v.run().follow().lacksOrders(Missed)
	v.backfill(donor.follow(), archive.Terms)
	v.growUntilMended()
	donor.follow()

	v.wholeMarket(Page{})
	transfers, gaps := all(t, v.Transfers, ana, Page{})
	truth, _ := all(t, donor.Transfers, ana, Page{})
	same(t, "transfers", transfers, truth)
	same(t, "their gaps", gaps, nil)
	payments, _ := all(t, v.FundingPayments, ana, Page{})
	paid, _ := all(t, donor.FundingPayments, ana, Page{})
	same(t, "funding", payments, paid)
	fills, _ := all(t, v.Fills, ana, Page{})
	detailed, _ := all(t, donor.Fills, ana, Page{})
	same(t, "fills", fills, detailed)
	orders, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	same(t, "orders", orders, c.orders(ana, block.Status.Ends))
	same(t, "their gaps", gaps, []Gap{{resetAt, resetAt, BookReset}})
}

func TestOrdersThatFilledComeBackFromTheirEndings(t *testing.T) {
	c := newChain(t, 9, minute)
	options := Options{Keep: forever.Keep, KeepUnfilled: time.Minute}
	donor, v := c.validator(forever).run(), c.validator(options)
	c.grow(40)
	v.check(v.archive.Jump(c.state, c.height()))
	v.boot(options)
	c.grow(10)
	v.run().follow().backfill(donor.follow(), archive.Endings)
	v.growUntilMended()

	orders, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	truth := c.orders(ana, block.Status.Ends)
	honest(t, "orders", orders, gaps, truth)
	same(t, "causes", causes(gaps), []Cause{UnfilledPruned})
	unfilled := func(o Order) bool { return o.Filled == 0 }
	same(t, "orders that filled", slices.DeleteFunc(orders, unfilled), slices.DeleteFunc(truth, unfilled))
}

// A block's outcomes can be lost on every validator, as those of the last block before a reset may be.
func TestABlockWhoseOutcomesAreLostHidesNoOlderOrder(t *testing.T) {
	c := newChain(t, 9, minute)
	options := Options{Keep: forever.Keep, KeepUnfilled: time.Minute}
	donor, v := c.validator(forever).run(), c.validator(options)
	c.grow(40)
	lost := c.height() - 5
	for c.blocks[lost].book == nil || len(c.blocks[lost].book.Statements) == 0 {
		lost--
	}
	v.check(v.archive.Jump(c.state, c.height()))
	v.boot(options)
	c.grow(10)
	v.run().follow().backfill(donor.follow(), archive.Endings, lost)
	v.growUntilMended()

	orders, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	truth := c.orders(ana, block.Status.Ends)
	honest(t, "orders", orders, gaps, truth)
	same(t, "causes", causes(gaps), []Cause{Missed, UnfilledPruned})
	excused := func(o Order) bool { return o.Filled == 0 || o.Height == lost }
	same(t, "orders that filled", slices.DeleteFunc(orders, excused), slices.DeleteFunc(truth, excused))
}

func TestABlockThatIsLostHidesNoOlderTrade(t *testing.T) {
	c := newChain(t, 9, minute)
	donor, v := c.validator(forever).run(), c.validator(forever)
	top := c.grow(40)
	lost := top - 5
	v.check(v.archive.Jump(c.state, top))
	v.boot(forever)
	c.grow(10)
	v.run().follow()
	donor.follow()
	for h := top; h >= 1; h-- {
		if h != lost {
			item := must(donor.archive.Export(archive.Blocks, uint64(h), c.txs))
			gap, _, err := v.archive.GapUpTo(h)
			v.check(errors.Join(err, v.archive.Fill(gap, []*archive.Record{must(archive.DecodeBlock(archive.Blocks, h, item))})))
		}
	}
	v.growUntilMended()

	trades, gaps := all(t, v.Trades, 1, Page{})
	honest(t, "trades", trades, gaps, c.trades(1))
	same(t, "trades", trades, slices.DeleteFunc(c.trades(1), func(trade Trade) bool { return trade.Height == lost }))
}

// Bug 192. These blocks stay in their gap, since nobody has their transactions.
func TestABlockThatIsLostHidesNoTradeOfAnOlderRecord(t *testing.T) {
	c := newChain(t, 9, minute)
	donor, v := c.validator(forever).run(), c.validator(forever)
	top := c.grow(40)
	lost := top - 5
	v.check(v.archive.Jump(c.state, top))
	v.boot(forever)
	c.grow(10)
	v.run().follow()
	donor.follow()
	for h := top; h >= 1; h-- {
		if h != lost {
			item := must(donor.archive.Export(archive.Records, uint64(h), nil))
			v.check(v.archive.FillRecords([]*archive.Record{must(archive.DecodeBlock(archive.Records, h, item))}))
		}
	}
	v.growUntilMended()

	trades, gaps := all(t, v.Trades, 1, Page{})
	honest(t, "trades", trades, gaps, c.trades(1))
	same(t, "trades", trades, slices.DeleteFunc(c.trades(1), func(trade Trade) bool { return trade.Height == lost }))
}

// jumpOverHours gives a validator the chain's first blocks, has it jump over eight hours, and gives it their endings.
// The last of those blocks is two hours old by then.
func jumpOverHours(t *testing.T, options Options) *validator {
	c := newChain(t, 9, minute)
	donor, v := c.validator(forever).run(), c.validator(options)
	v.apply(c.grow(3), true)
	for range 6 {
		c.notBefore = c.state.Time() + hour
		c.grow(6)
	}
	v.check(v.archive.Jump(c.state, c.height()))
	v.boot(options)
	c.notBefore = c.state.Time() + 2*hour
	c.grow(10)
	v.run().follow().backfill(donor.follow(), archive.Endings)
	v.growUntilMended()
	return v
}

func (v *validator) hasEveryOrderThatFilled() {
	t := v.chain.t
	t.Helper()
	orders, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	truth := v.chain.orders(ana, block.Status.Ends)
	honest(t, "orders", orders, gaps, truth)
	unfilled := func(o Order) bool { return o.Filled == 0 }
	same(t, "orders that filled", slices.DeleteFunc(orders, unfilled), slices.DeleteFunc(truth, unfilled))
}

// Bug 220. A new disk applies the chain's first blocks before it jumps.
func TestOrdersThatFilledComeBackAfterAJumpOverHours(t *testing.T) {
	jumpOverHours(t, Options{Keep: forever.Keep, KeepUnfilled: time.Hour}).hasEveryOrderThatFilled()
}

// Bug 221.
func TestOrdersThatFilledComeBackThoughUnfilledOnesAreKeptLonger(t *testing.T) {
	jumpOverHours(t, forever).hasEveryOrderThatFilled()
}

func TestTheGapInUnfilledOrdersOutlastsARestartAndARebuild(t *testing.T) {
	v := jumpOverHours(t, forever)
	_, before := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	v.stopAll()
	v.rebuild()
	v.boot(forever)
	v.run().follow().hasEveryOrderThatFilled()

	listed, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	if len(gaps) == 0 || !slices.Equal(gaps, before) || slices.ContainsFunc(gaps, func(g Gap) bool { return g.Cause != Missed }) {
		t.Fatalf("the gaps are %v, and were %v", gaps, before)
	}
	// A hole that was split while its blocks came leaves two gaps, but with no block between them.
	for i, upper := range gaps[1:] {
		lower := gaps[i]
		for h := unit.Height(1); h <= v.chain.height(); h++ {
			if at := must(v.archive.Block(h)).Time; lower.To+1 >= upper.From || lower.To < at && at < upper.From {
				t.Fatalf("the gaps %v and %v touch, or have block %d between them", lower, upper, h)
			}
		}
	}
	isListed := func(o Order) bool { return slices.Contains(listed, o) }
	missing := slices.DeleteFunc(v.chain.orders(ana, block.Status.Ends), isListed)
	if _, _, err := v.Order(t.Context(), ana, missing[0].ID); refusal.CodeOf(err) != refusal.NotKept {
		t.Errorf("asked about an unfilled order in the gap, it says %v", err)
	}
}

// Endings can come before the outcomes of their block. To take them at once would lose its unfilled orders.
func TestEndingsWaitForOutcomesThatMayStillCome(t *testing.T) {
	c := newChain(t, 9, minute)
	donor, v := c.validator(forever).run(), c.validator(forever)
	top := c.grow(40)
	v.check(v.archive.Jump(c.state, top))
	v.boot(forever)
	c.grow(10)
	v.run().follow().backfill(donor.follow(), archive.Endings)
	c.grow(10)
	v.follow()
	for h := top; h >= 1; h-- {
		if record := must(v.archive.Block(h)); record.Header.Statements.Count > 0 {
			v.check(v.archive.PublishFetched(record, must(donor.archive.Export(archive.Statements, uint64(h), nil))))
			v.check(v.archive.FillTerms(map[*archive.Record][]byte{record: must(donor.archive.Export(archive.Terms, uint64(h), nil))}))
		}
	}
	v.growUntilMended()

	orders, _ := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	same(t, "orders", orders, c.orders(ana, block.Status.Ends))
}

func TestGapsInUnfilledOrdersAreBoundedAndCoverAllThatIsKept(t *testing.T) {
	const floor, count = 100, 2 * maxHoles
	var p progress
	for i := range unit.Time(count) {
		p.noteUnfilledGap(Gap{10 * i, 10*i + 5, Missed}, floor)
	}
	if len(p.unfilledGaps) != maxHoles || p.unfilledGaps[0].From != floor {
		t.Fatalf("there are %d gaps, from %v", len(p.unfilledGaps), p.unfilledGaps[0])
	}
	for at := unit.Time(floor); at < 10*count; at += 10 {
		covers := func(h hole) bool { return h.From <= at && at+5 <= h.To }
		if !slices.ContainsFunc(p.unfilledGaps, covers) {
			t.Fatalf("the gap at %d is forgotten", at)
		}
	}
}

// A cold store has endings, and no outcomes.
func TestRecentOrdersComeFromTheirEndingsIfNobodyHasTheOutcomes(t *testing.T) {
	c := newChain(t, 9, unit.Second)
	donor, v := c.validator(forever).run(), c.validator(forever)
	top := c.grow(40)
	v.check(v.archive.Jump(c.state, top))
	v.boot(forever)
	v.Index.options.AreOutcomesGone = func(h unit.Height) bool { return h <= top }
	c.grow(10)
	v.run().follow().backfill(donor.follow(), archive.Endings)
	v.awaitMended()

	orders, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	truth := c.orders(ana, block.Status.Ends)
	honest(t, "orders", orders, gaps, truth)
	unfilled := func(o Order) bool { return o.Filled == 0 }
	same(t, "orders that filled", slices.DeleteFunc(orders, unfilled), slices.DeleteFunc(truth, unfilled))
}
