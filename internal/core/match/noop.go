package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The cancel in a modification is never too old to act, unless a noop has voided it. So the book must remember each
// noop for as long as an order from before it is open. If it has no room for one more, it refuses the noop.

// noop uses up a request's nonce. As on Hyperliquid, what the signer has signed with that
// nonce is then void, unless it came first, in which case the noop is refused.
func (r *idKeeper) noop(t *trader, e *envelope.Envelope, c claim) refusal.Code {
	first, last := e.Request.IDs()
	switch {
	case c != granted:
		return refusal.RateLimited // which only a throttled noop is told
	case r.isForgotten(t, first) || first <= max(t.throttle, t.lastExcess):
		return refusal.NonceTooOld // the book cannot tell whether the nonce was used
	case r.book.UsedBetween(t.Account, first, last) > 1: // the noop's own ID is one
		return refusal.Replayed
	case !r.isProtocol1() && !r.makeRoomForNoop(t):
		return refusal.RateLimited
	}
	r.mark(t, book.Voided(e.Signer, e.Request.Nonce), last)
	r.book.MarkLasting(t.Account, book.PastNoop(e.Signer, e.Request.Nonce), max(last, r.book.Horizon()), r.noopMemory())
	if r.isProtocol1() {
		r.book.LimitPastNoops(t.Account, noopsKept, r.noopMemory())
	}
	return refusal.None
}

const (
	// noopsKept is how many noops the book remembers for any account. It adds one for each order that the account may have open.
	noopsKept = 64
	// noopsForgottenAtOnce bounds the work of one noop, after the end of an order that has held many in memory.
	noopsForgottenAtOnce = 4
)

// makeRoomForNoop forgets some of a trader's noops that no longer matter, and reports whether the book can keep another.
func (r *idKeeper) makeRoomForNoop(t *trader) bool {
	needed := r.oldestNeededNoop(t)
	forgotten := 0
	for forgotten < noopsForgottenAtOnce && r.book.ForgetOldestNoop(t.Account, needed, r.noopMemory()) {
		forgotten++
	}
	return forgotten > 0 || r.book.CountPastNoops(t.Account) < noopsKept+t.funds.MaxOpenOrders()
}

// oldestNeededNoop is the lowest ID of a modification that could name one of a trader's orders, whether open or still to come.
// That may be below the order's own ID, since the two can have been signed by clocks at opposite ends of what a block allows.
func (r *idKeeper) oldestNeededNoop(t *trader) unit.ID {
	oldest := r.horizonOf(t)
	for _, o := range t.Before(oldest) {
		oldest = o.ID
		break
	}
	rules := &r.genesis.Rules
	return oldest - min(oldest, unit.ID(rules.NonceBehind+3*rules.NonceAhead))
}

// noopMemory is how long the book remembers an account's noops. It outlasts the orders that
// were open then, even those that expire by height while blocks come at half their pace.
func (r *idKeeper) noopMemory() unit.Time { return 2 * r.genesis.Rules.MaxSpan() }

// voided reports whether a noop has used up e's nonce, or one that protocol 1 forgot may have.
func (r *idKeeper) voided(t *trader, e *envelope.Envelope) bool {
	if e.Request == nil {
		return false
	}
	if _, last := e.Request.IDs(); r.isForgotten(t, last) {
		isVoid := r.book.Marked(t.Account, book.PastNoop(e.Signer, e.Request.Nonce)) != 0
		mayBeVoid := last <= r.book.MarkedLasting(t.Account, book.OlderNoops, r.noopMemory())
		return isVoid || mayBeVoid
	}
	return r.book.Marked(t.Account, book.Voided(e.Signer, e.Request.Nonce)) != 0
}
