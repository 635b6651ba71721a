package ledger

// A book that was not in time to witness a block must still match it. By then this node has checked the block, and has the
// ledger that it leaves. That follows from the parent and the body alone, so a match that gives the same body need not seal it again.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
)

// Committed is a block that this node has checked, and the ledger that the check gave.
type Committed struct {
	Header block.Header
	State  *State
}

// Expect says that the block is likely to be c, which may be nil. If it is, its Result has only State, Header, Body and EncodedBody.
// Call it before BeginSurvey, and not for a Draft that is to have a shadow.
func (d *Draft) Expect(c *Committed) { d.committed = c }

// sealAsCommitted returns nil unless d has made the block that it expects.
func (d *Draft) sealAsCommitted(digests func() block.BookDigests) *Result {
	c := d.committed
	if c == nil {
		return nil
	}
	h := &c.Header
	if h.Height != d.height || h.Time != d.time || h.Parent != d.parent.root || h.Ledger != c.State.root || h.Reset {
		return nil
	}
	r := &Result{State: c.State, Header: *h, Body: d.body}
	r.Body.Orders = d.bodyOrders()
	if r.hashBody(digests); r.Header.Body != h.Body {
		return nil
	}
	return r
}
