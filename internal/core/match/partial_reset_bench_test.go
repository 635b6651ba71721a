package match

// A trial of a reset that drops only the orders of the accounts which a lost block touched.
// It is not in the product, because no header could tell released clients the truth about it.

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// touchedBy is what a block would have to name, since its statements may be lost with its batches.
func touchedBy(lost *Result) map[unit.Address]bool {
	touched := map[unit.Address]bool{}
	for _, s := range lost.Statements {
		touched[s.Account] = true
	}
	for _, f := range lost.Fills {
		touched[f.Maker.Account], touched[f.Taker.Account] = true, true
	}
	return touched
}

func (m *Matcher) dropAccounts(accounts map[unit.Address]bool) {
	for account := range accounts {
		for _, o := range m.book.OpenOrders(account) {
			m.book.Remove(o.Handle)
		}
	}
	m.Commit()
}

// Run it with -benchtime 1x. An order is "untold" if the lost block called it open, and no book can ever give its end.
func BenchmarkPartialReset(b *testing.B) {
	for b.Loop() {
		f := newFloor(b).open(b, false)
		in := f.second()
		lost := f.matcher.Run(f.state, in)
		f.matcher.Undo()
		var untold int
		for _, s := range lost.Statements {
			known := f.matcher.UnfinishedOrders(s.Account)
			isOpen := map[unit.ID]bool{}
			for _, o := range s.Outcomes {
				isOpen[o.ID] = o.Status.IsOpen()
			}
			for id, open := range isOpen {
				if open && !slices.ContainsFunc(known, func(o OpenOrder) bool { return o.ID == id }) {
					untold++
				}
			}
		}
		before, touched := f.matcher.Summary().Orders, touchedBy(lost)
		f.matcher.dropAccounts(touched)
		b.ReportMetric(float64(len(touched)), "accounts-touched")
		b.ReportMetric(100*float64(f.matcher.Summary().Orders)/float64(before), "%-kept")
		b.ReportMetric(float64(untold), "orders-untold")
	}
}
