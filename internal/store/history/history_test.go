package history

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// whole checks orders, trades and candles against the chain's own record.
func (v *validator) whole(p Page) {
	c, t := v.chain, v.chain.t
	t.Helper()
	outside := func(at Place) bool { return at.Time < p.From || p.To != 0 && at.Time > p.To }
	orders, orderGaps := all(t, v.Orders, ana, p)
	same(t, "orders", orders, slices.DeleteFunc(c.orders(ana, block.Status.Ends), func(o Order) bool { return outside(o.Place) }))
	same(t, "gaps in orders", orderGaps, nil)
	v.wholeMarket(p)
}

func (v *validator) wholeMarket(p Page) {
	c, t := v.chain, v.chain.t
	t.Helper()
	trades, gaps := all(t, v.Trades, 1, p)
	same(t, "trades", trades, slices.DeleteFunc(c.trades(1), func(x Trade) bool { return x.Time < p.From || p.To != 0 && x.Time > p.To }))
	same(t, "gaps in trades", gaps, nil)
	for _, interval := range []unit.Time{unit.Second, 15 * unit.Second, minute, 15 * minute, hour, 4 * hour, day, 7 * day} {
		candles, gaps := all(t, v.candlesOf(interval), 1, p)
		same(t, "candles of "+interval.Duration().String(), candles,
			slices.DeleteFunc(c.candles(1, interval, 0), func(k Candle) bool { return k.Start+interval <= p.From || p.To != 0 && k.Start > p.To }))
		same(t, "gaps in candles", gaps, nil)
	}
}

func TestAnyPageOfAnyRangeIsWhatHappened(t *testing.T) {
	for seed, pace := range []unit.Time{20 * unit.Second, 45 * minute} {
		c := newChain(t, uint64(seed), pace)
		v := c.validator(forever).run()
		for range 4 {
			c.grow(60)
			v.follow().whole(Page{})
			trades := c.trades(1)
			for range 4 {
				a, b := trades[c.random.IntN(len(trades))].Time, trades[c.random.IntN(len(trades))].Time
				end := min(max(a, b)+1, c.state.Time()) // A span that ends after the newest block rightly has a gap.
				v.whole(Page{From: min(a, b) + unit.Time(c.random.IntN(2)), To: end, Limit: 1 + c.random.IntN(20), Oldest: c.random.IntN(2) == 0})
			}
		}
		sum := c.candles(1, endOfTime, truncate(c.state.Time()-day, minute))[0]
		sum.Start = truncate(c.state.Time()-day, minute)
		same(t, "the day", must(v.Days(t.Context())).Items[1:], []Candle{sum})
	}
}

func TestShortCandlesComeInMorePagesWhenTradesAreMany(t *testing.T) {
	defer func(was uint64) { maxTradesRead = was }(maxTradesRead)
	maxTradesRead = 5
	c := newChain(t, 1, 20*unit.Second)
	c.grow(100)
	v := c.validator(forever).run().follow()
	if first := must(v.Candles(t.Context(), 1, unit.Second, Page{})); first.Next == nil || len(first.Items) > 5 {
		t.Errorf("the first page has %d candles", len(first.Items))
	}
	v.wholeMarket(Page{})
	v.wholeMarket(Page{Oldest: true})
}

// TestHistoryAddsUpToTheLedger rebuilds each account from its history alone.
func TestHistoryAddsUpToTheLedger(t *testing.T) {
	c := newChain(t, 5, 10*minute)
	c.grow(300)
	isDeleverage := func(x Trade) bool { return x.Kind == block.Deleverage }
	for c.height() < 2000 && !slices.ContainsFunc(append(c.trades(0), c.trades(1)...), isDeleverage) {
		c.grow(50)
	}
	v := c.validator(forever).run().follow()
	kinds, paid := map[block.FillKind]bool{}, 0
	for _, opening := range c.genesis.Accounts {
		account, balance, positions := opening.Address, opening.Collateral, map[unit.Market]unit.Lots{}
		fills, _ := all(t, v.Fills, account, Page{Limit: 7})
		for _, f := range fills {
			if signed := c.signed[orderKey{account, f.Order}]; !f.Detailed || f.StartPosition != positions[f.Market] || f.ClientID != signed.ClientID {
				t.Fatalf("%+v came from position %d and order %+v", f, positions[f.Market], signed)
			}
			if proved := c.blocks[f.Height].book.Fills[f.Sequence]; f.Party != proved.Maker && f.Party != proved.Taker {
				t.Fatalf("%+v is not in %+v", f, proved)
			}
			positions[f.Market] += f.Side().Signed(f.Size)
			balance, kinds[f.Kind] = balance+f.ClosedPnL-f.Fee, true
		}
		payments, _ := all(t, v.FundingPayments, account, Page{Limit: 3, Oldest: true})
		for _, p := range payments {
			balance, paid = balance+p.Amount, paid+1
		}
		transfers, _ := all(t, v.Transfers, account, Page{Limit: 3})
		for _, x := range transfers {
			if balance += x.Amount; x.From == account {
				balance -= 2 * x.Amount
			}
		}
		view, _ := c.state.View(account)
		for _, p := range view.Positions {
			if balance += p.FundingOwed; p.Size != positions[p.Market] {
				t.Errorf("the fills come to %d lots, but the ledger has %d", positions[p.Market], p.Size)
			}
		}
		if balance != view.Balance {
			t.Errorf("the history of %v comes to %v, but the ledger has %v", account, balance, view.Balance)
		}
	}
	var total unit.Micros
	rates, _ := all(t, v.FundingRates, 1, Page{})
	for _, r := range rates {
		total += r.PerLot
	}
	if total != c.state.Market(1).FundingTotal || paid == 0 || len(kinds) != 3 {
		t.Errorf("funding comes to %v, not %v; or the test is thin: %d payments, fills of kinds %v", total, c.state.Market(1).FundingTotal, paid, kinds)
	}
	if transfers, _ := all(t, v.Transfers, ana.Subaccount(1), Page{}); len(transfers) == 0 || transfers[0].From != ana {
		t.Errorf("the subaccount got %+v", transfers)
	}
}

func TestLiveBlocksAgreeWithTheIndex(t *testing.T) {
	c := newChain(t, 2, 10*minute)
	c.grow(100) // more than the archive holds in memory
	v := c.validator(forever).run().follow()
	var fills []Fill
	var payments []FundingPayment
	var orders []Order
	for h := range c.height() {
		b := must(v.Block(t.Context(), h+1))
		fills, payments = append(fills, b.Fills(ana)...), append(payments, b.FundingPayments(ana)...)
		orders = append(orders, must(v.Updates(t.Context(), h+1)).Orders(ana)...)
	}
	indexed, _ := all(t, v.Fills, ana, Page{})
	same(t, "fills", fills, indexed)
	indexedPayments, _ := all(t, v.FundingPayments, ana, Page{})
	same(t, "payments", payments, indexedPayments)
	same(t, "updates", orders, c.orders(ana, func(s block.Status) bool { return s <= block.Dropped }))
}

func TestEveryOrderIsFound(t *testing.T) {
	c := newChain(t, 3, minute)
	c.grow(60)
	v := c.validator(forever).run().follow()
	latest := map[unit.ID]Order{}
	for _, o := range c.orders(ana, func(s block.Status) bool { return s <= block.Dropped }) {
		latest[o.ID] = o
	}
	for _, open := range c.matcher.OpenOrders(ana) {
		o := latest[open.ID]
		o.Place, o.Filled, o.OpenAt = Place{}, open.Filled, c.height()
		o.Size = open.Order.Size        // a reduce-only order may have been cut
		o.Envelope = unit.Fingerprint{} // an open order is read from the book, which keeps none
		latest[open.ID] = o
	}
	for id, want := range latest {
		if got, found, err := v.Order(t.Context(), ana, id); !found || got != want {
			t.Fatalf("found %+v, %v; want %+v", got, err, want)
		}
		if got, found, err := v.OrderByClientID(t.Context(), ana, want.ClientID); err != nil || found != (want.ClientID != unit.ClientID{}) || found && got != want {
			t.Fatalf("by name, found %+v, %v; want %+v", got, err, want)
		}
	}
	for _, id := range []unit.ID{5, unit.ID(c.state.Time() + 99), 1<<64 - 1} {
		if o, found, err := v.Order(t.Context(), ana, id); found || err != nil {
			t.Errorf("order %d was never sent, but is %+v, %v", id, o, err)
		}
	}
}

func TestBadQueriesAreRefused(t *testing.T) {
	c := newChain(t, 4, minute)
	c.grow(5)
	v := c.validator(forever).run().follow()
	for _, p := range []Page{{From: -1}, {From: 2, To: 1}, {Limit: -1}, {After: []byte("short")}, {After: slices.Repeat([]byte{0xff}, cursorBytes)}} {
		if _, err := v.Fills(t.Context(), ana, p); refusal.CodeOf(err) != refusal.BadRequest {
			t.Errorf("%+v: %v", p, err)
		}
	}
	for _, interval := range []unit.Time{0, -minute, unit.Second / 2, 61 * unit.Second, 61 * minute, 61 * day} {
		if _, err := v.Candles(t.Context(), 0, interval, Page{}); refusal.CodeOf(err) != refusal.BadRequest {
			t.Errorf("interval %v: %v", interval, err)
		}
	}
	for _, p := range []Page{{From: endOfTime}, {Oldest: true, After: cursorOf(Place{Time: endOfTime})}, {After: cursorOf(Place{})}} {
		if l, err := v.Candles(t.Context(), 0, day, p); err != nil || len(l.Items) > 0 {
			t.Errorf("%+v: %+v, %v", p, l, err)
		}
	}
	v.stopAll()
	if _, err := v.Fills(t.Context(), testkit.Address("ben"), Page{}); refusal.CodeOf(err) != refusal.CatchingUp {
		t.Errorf("once closed: %v", err)
	}
}
