package match

import "github.com/halyard-exchange/halyard/protocol/block"

// closedSpans tells the ledger which of the spans that it asks about hold no order
// that is open or may yet come, so that it can fold their records. It reads the book as the last block left it.
func (r *run) closedSpans() (closed block.Bits) {
	for i, s := range r.draft.Spans() {
		if !r.book.AnyOpen(s.Account, s.First, s.Last) && s.Last < r.book.HorizonOf(s.Account) {
			closed.Set(i)
		}
	}
	return closed
}
