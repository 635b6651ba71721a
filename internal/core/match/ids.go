package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An idKeeper sees to it that each ID of an account is used once, and within its message rate.
type idKeeper struct {
	*frame
	late []*envelope.Envelope // the block's requests from before the nonce window
}

// A claim is the result of trying to use an ID. Each ID of an account can be
// used once, which is why an order has at most one life and one end.
type claim uint8

const (
	granted   claim = iota
	throttled       // granted, but beyond the account's message rate
	repeated        // used before
	stale           // too old to tell whether it was
	early           // too far ahead of the block's time; a later block may take it
)

// fresh reports whether the ID was used just now, so that an outcome may bear it.
func (c claim) fresh() bool { return c <= throttled }

// claim uses an ID of e if it can.
//
// The book remembers IDs one by one only up to the account's message rate, which
// so bounds its memory. Beyond that they are remembered until the block's end. The highest
// few then get a mark each, and a single mark stands for every ID up to the highest of the rest.
func (r *idKeeper) claim(t *trader, e *envelope.Envelope, id unit.ID) claim {
	switch {
	case id > r.newest:
		return early
	case id < r.book.Horizon() && !r.mayBeLate(t, e) && !endsOrdersAtAnyAge(e.Actions[id-e.Nonce].Kind):
		return stale
	}
	return r.claimTarget(t, id)
}

// endsOrdersAtAnyAge reports whether an action must leave its marks for as long as any order that it reaches can come.
func endsOrdersAtAnyAge(kind envelope.Kind) bool { return kind.IsCancel() && !kind.SetsSafeguard() }

// claimTarget is claim for the ID that a cancel names, which may be further ahead: see targetIsEarly.
func (r *idKeeper) claimTarget(t *trader, id unit.ID) claim {
	if past := r.pastClaim(t, id); past != granted {
		return past
	}
	if len(t.overflow) == 0 && (t.spareIDs > 0 || !r.atRate(t)) {
		t.spareIDs--
		r.book.Use(t.Account, id)
		return granted
	}
	t.desk.overflow[subject{t, id}] = struct{}{}
	t.overflow = append(t.overflow, id)
	return throttled
}

// pastClaim says whether an ID is stale or repeated, without using it. It gives granted for one that is free.
func (r *idKeeper) pastClaim(t *trader, id unit.ID) claim {
	switch {
	case r.isForgotten(t, id) || id <= t.throttle:
		return stale
	case id <= t.lastExcess && r.book.Marked(t.Account, book.Excess(id)) != 0:
		return repeated
	case r.book.Used(t.Account, id):
		return repeated
	case len(t.overflow) == 0:
		return granted
	}
	if _, ok := t.desk.overflow[subject{t, id}]; ok {
		return repeated
	}
	return granted
}

// isBeyondRate reports whether an ID with that claim was used beyond the account's rate, just now or before.
func (r *idKeeper) isBeyondRate(t *trader, id unit.ID, c claim) bool {
	return c == throttled || c == repeated && !r.book.Used(t.Account, id)
}

// atRate reports whether a trader has used all the IDs that its message rate
// allows in one nonce window, or in all the windows since its own horizon.
func (r *idKeeper) atRate(t *trader) bool {
	allowed := r.idsInWindow(t)
	if !t.MayHaveUsed(allowed) {
		return false
	}
	if r.book.UsedAtLeast(t.Account, allowed) {
		return true
	}
	window, held := unit.ID(r.genesis.Rules.NonceBehind), r.book.Horizon()-r.horizonOf(t)
	allowed *= 1 + int((held+window-1)/window)
	return held > 0 && t.MayHaveUsed(allowed) && r.book.UsedBetween(t.Account, r.horizonOf(t), unit.MaxID) >= allowed
}

// countSpareIDs spares most of a trader's claims the question whether it is atRate. Its equity must not change before the last of them.
func (r *idKeeper) countSpareIDs(t *trader) {
	allowed := r.idsInWindow(t)
	t.spareIDs = allowed - r.book.UsedAtMost(t.Account, allowed/2)
}

// expect makes room for the IDs of a trader's n-th envelope of this block, if those are likely to be granted.
func (r *idKeeper) expect(t *trader, e *envelope.Envelope, n int) {
	if last := e.ID(len(e.Actions) - 1); n < t.spareIDs && last <= r.newest {
		t.ExpectIDs(e.Nonce, last)
	}
}

// idsInWindow is how many IDs that is.
func (r *idKeeper) idsInWindow(t *trader) int {
	rate := ledger.MinMessageRate
	if funds := r.funds(t); funds != nil {
		rate = funds.MessageRate()
	}
	return rate * int(r.genesis.Rules.NonceBehind/unit.Second)
}

// A holding is one account's position in one market.
type holding struct {
	trader *trader
	market unit.Market
}

// excessPart is the part of idsInWindow that the book remembers besides, of an account's highest IDs beyond its rate.
// Without those, one such ID would hide every lower one, and so an order to close a position that it had overtaken.
const excessPart = 8

// closeThrottles marks the block's IDs beyond each account's rate, and forgets the names of its cancels beyond it.
func (r *idKeeper) closeThrottles(d *desk) {
	for _, t := range d.roster {
		if t.lastExcessName != 0 {
			r.book.Mark(t.Account, book.AnyName, t.lastExcessName)
		}
		switch {
		case len(t.overflow) == 0:
		case r.isProtocol1():
			r.book.Mark(t.Account, book.Throttle, slices.Max(t.overflow))
		default:
			r.markExcess(t)
		}
	}
}

func (r *idKeeper) markExcess(t *trader) {
	kept := r.idsInWindow(t) / excessPart
	slices.Sort(t.overflow)
	highest := t.overflow[max(len(t.overflow)-kept-1, 0):] // with one more, which then stands for all below it
	for _, id := range highest {
		r.book.Mark(t.Account, book.Excess(id), id)
	}
	r.book.Mark(t.Account, book.LastExcess, slices.Max(highest))
	r.book.LimitExcess(t.Account, kept)
}

// mark remembers a wide cancel for the sake of the orders that it overtook.
func (r *idKeeper) mark(t *trader, scope book.Scope, id unit.ID) {
	r.book.Mark(t.Account, scope, id)
	t.marked = max(t.marked, id)
	if scope.IsOfQuotes() {
		r.book.Mark(t.Account, book.LatestOfQuotes, id)
		t.quotesMarked = max(t.quotesMarked, id)
	}
}
