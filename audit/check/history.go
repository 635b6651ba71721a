package check

import (
	"slices"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// settledAfter is how long a block has been out before an answer that names no height must know of it.
// docs/hyperliquid-server.md lets a validator's newest block be 10 s old, and its book 2 s behind that.
const settledAfter = 12 * wire.Million

type gap struct{ From, To wire.Int }

type historyPage struct {
	Coverage struct {
		Height wire.Int
		Gaps   []gap
	}
	Fills []struct {
		Height, Sequence, Time, OrderID wire.Int
		Price, Size, Fee, StartPosition wire.Decimal
		Side                            string
		Detailed                        bool
	}
	Orders    []servedOrder
	Transfers []struct {
		Height, ID wire.Int
		Amount     wire.Decimal
	}
}

type servedOrder struct {
	ID, Height wire.Int
	Status     string
	Filled     wire.Decimal
}

// A line is an item of any history, in a form that can be compared.
type line struct {
	height, id int64
	what       any
}

// compareLines checks a page: all that it has is true, and whatever it lacks lies in a gap that it admits.
func (c *checker) compareLines(call *record.Call, q question, page historyPage, got, all []line) {
	through := min(int64(page.Coverage.Height), c.last.Height)
	got = slices.DeleteFunc(got, func(l line) bool { return l.height > c.last.Height })
	var missing []line
	for _, l := range all {
		t := wire.Int(c.blocks[l.height].Time)
		if t < wire.Int(q.Range.From) || t > wire.Int(q.Range.To) {
			continue
		}
		if i := slices.Index(got, l); i >= 0 {
			got = slices.Delete(got, i, i+1)
		} else if l.height <= through && !slices.ContainsFunc(page.Coverage.Gaps, func(g gap) bool { return g.From <= t && (g.To == 0 || t <= g.To) }) {
			missing = append(missing, l)
		}
	}
	if len(page.Coverage.Gaps) > 0 {
		c.saw("history: pages that admitted a gap")
	}
	c.expect(History, len(got)+len(missing) == 0, "at %.1f s validator %d's %s %s, with coverage %+v, has %v falsely and lacks %v",
		c.second(call.At), call.Validator, call.Method, call.Request, page.Coverage, got, missing)
}

func (c *checker) checkHistory() {
	each(c, History, "ListAccountFills", c.compareFills)
	each(c, History, "ListOrders", func(call *record.Call, q question, page historyPage) {
		var got, all []line
		for _, o := range page.Orders {
			got = append(got, line{int64(o.Height), int64(o.ID), [2]any{o.Status, c.lots(o.Filled)}})
		}
		for _, o := range c.accounts[q.Account].finished {
			all = append(all, line{o.ended, o.id, [2]any{o.end.String(), o.filled}})
		}
		c.compareLines(call, q, page, got, all)
	})
	each(c, History, "ListTransfers", func(call *record.Call, q question, page historyPage) {
		var got, all []line
		for _, t := range page.Transfers {
			got = append(got, line{int64(t.Height), int64(t.ID), int64(t.Amount)})
		}
		for _, p := range c.accounts[q.Account].payments {
			all = append(all, line{p.ended, p.id, p.Amount})
		}
		c.compareLines(call, q, page, got, all)
	})
	each(c, History, "GetOrder", func(call *record.Call, q question, answer struct{ Order *servedOrder }) {
		o, s := c.actions[name{q.Account, q.ID}], answer.Order
		if o == nil || call.Done > c.last.seen-settledAfter {
			return
		}
		holds := s == nil && !c.settled(o.read, call) ||
			s != nil && s.Height == 0 && o.read != 0 && !c.settled(o.ended, call) ||
			s != nil && int64(s.Height) == o.ended && s.Status == o.end.String() && c.lots(s.Filled) == o.filled
		c.expect(History, holds, "at %.1f s validator %d says %+v of %v", c.second(call.At), call.Validator, s, o)
	})
}

func (c *checker) compareFills(call *record.Call, q question, page historyPage) {
	var got, all []line
	starts := map[[2]int64]int64{}
	for _, f := range c.accounts[q.Account].fills {
		all, starts[[2]int64{f.height, f.sequence}] = append(all, line{f.height, f.sequence, f}), f.start
	}
	for _, s := range page.Fills {
		f := accountFill{int64(s.Height), int64(s.Sequence), int64(s.Time), int64(s.OrderID), c.ticks(s.Price), c.lots(s.Size), s.Side == "sell", int64(s.Fee), c.lots(s.StartPosition)}
		if !s.Detailed {
			f.start = starts[[2]int64{f.height, f.sequence}]
		}
		got = append(got, line{f.height, f.sequence, f})
	}
	c.compareLines(call, q, page, got, all)
}

// settled reports whether a block had been out long enough before a call that the answer must know of it.
func (c *checker) settled(height int64, call *record.Call) bool {
	return height != 0 && c.blocks[height].seen < call.At-settledAfter
}
