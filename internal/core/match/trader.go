package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A trader is an account for the length of one run.
type trader struct {
	// What a trade reads comes first.
	*book.Account
	desk     *desk
	funds    *ledger.Trader // nil until asked for, or if the ledger has no such account
	sweep    *sweep         // nil unless some of its orders may be dead
	number   uint32         // in the desk's roster
	outcomes uint32

	hasHeadroom bool // before the block's trades; only for reading ahead
	roomForAll  bool // its limit of open orders would allow all its placements
	hasApproved bool // one of them has been approved
	setSwitch   bool // it has set its dead-man switch
	mayBePoorer bool // it has had a fill of any kind, or has sent money
	isTripped   bool // the present taker has brought it to the limit of its protection
	takes       bool // one of its placements is likely to trade

	// Other reasons to review its orders.
	positionsChanged     bool // in their leverage or margin
	nearItsMargin        bool // see backs and noteLeaving
	keysChanged          bool // in this block
	restedReduceOnly     bool
	holdsOrdersOfLostKey bool // or may, since an earlier block had no room for the review

	tradeShare share // of the placements' room for trades

	marked         unit.ID   // its highest mark: no ID above it needs to look at the others
	quotesMarked   unit.ID   // likewise, of those that reach quotes alone
	throttle       unit.ID   // IDs up to it count as used
	lastExcess     unit.ID   // the highest ID that earlier blocks have marked as used beyond its rate
	lastExcessName unit.ID   // the highest of its IDs in desk.excessNames
	horizon        unit.ID   // or 0 until horizonOf is asked
	active         unit.ID   // the highest ID that this block has used or cancelled, where a wallet may need to know: see late.go
	spareIDs       int       // it can use at least so many more within its rate
	overflow       []unit.ID // the IDs used beyond its rate in this block

	triggerShare   *share    // of the room for triggers,
	sharedInPass   int       // in that pass over them
	crumbs         int       // how many its orders have treated as such: see shield.go
	reviewDueSince unit.Time // or 0, unless an earlier block had no room for the review
}

// trader returns the trader with that address. The block takes it up if it has not yet.
func (r *frame) trader(address unit.Address) *trader { return r.traderOf(r.book.Account(address)) }

// traderOf is trader for an account of the book.
func (r *frame) traderOf(a *book.Account) *trader {
	if t := r.takenUp(a); t != nil {
		return t
	}
	d := r.desk(a.Address())
	t := d.traderRoom.New()
	t.Account, t.desk, t.number = a, d, uint32(len(d.roster))
	if t.marked = r.book.Marked(a, book.Latest); t.marked != 0 {
		t.throttle = r.book.Marked(a, book.Throttle)
		t.lastExcess = r.book.Marked(a, book.LastExcess)
		t.quotesMarked = r.book.Marked(a, book.LatestOfQuotes)
	}
	a.Visit.Block, a.Visit.Number = r.visit, t.number
	d.roster = append(d.roster, t)
	r.resumeSweep(t)
	return t
}

// takenUp returns the trader of an account, which may be nil, if the block has taken it up.
func (r *frame) takenUp(a *book.Account) *trader {
	// The count of visits may have gone round, so only the trader is sure.
	if t := r.likelyTrader(a); t != nil && t.Account == a {
		return t
	}
	return nil
}

// likelyTrader is takenUp, but does not read the trader to make sure.
func (r *frame) likelyTrader(a *book.Account) *trader {
	if a == nil || a.Visit.Block != r.visit {
		return nil
	}
	if roster := r.desks[a.Shard()].roster; int(a.Visit.Number) < len(roster) {
		return roster[a.Visit.Number]
	}
	return nil
}

// funds returns the ledger's side of a trader, or nil if it has none.
func (r *frame) funds(t *trader) *ledger.Trader {
	if t.funds == nil {
		t.funds = r.draft.Trader(t.Address())
	}
	return t.funds
}

// sender returns the trader for whom an envelope speaks, or nil if its signer
// may not. Such an envelope leaves no trace, or a stranger could use up IDs.
func (r *frame) sender(e *envelope.Envelope) *trader {
	if t := r.fundedTrader(e.Account, r.book.Known(e.Account)); t != nil && t.funds.Heeds(&e.Seal) {
		return t
	}
	return nil
}

// fundedTrader returns a trader with its funds, or nil if the ledger has no such account. It takes what book.Known gives.
func (r *frame) fundedTrader(address unit.Address, known *book.Account) *trader {
	if t := r.takenUp(known); t != nil && r.funds(t) != nil {
		return t
	}
	funds := r.draft.Trader(address)
	if funds == nil {
		return nil
	}
	if known == nil {
		known = r.book.Account(address)
	}
	t := r.traderOf(known)
	t.funds = funds
	return t
}

// resumeSweep gives a trader that this block has just come upon the sweep that it has in the book, if any.
func (r *frame) resumeSweep(t *trader) {
	for _, work := range r.book.ResumeSweep(t.Account) {
		if work.Scope == book.Unswept {
			t.openSweep().orders = int(work.Number - 1)
		} else {
			t.openSweep().raise(work.Scope, work.Number)
		}
	}
}

// stakeAt is the stake of an account's equity.
func (r *frame) stakeAt(account unit.Address) int64 {
	if funds := r.draft.Trader(account); funds != nil {
		return stakeOf(funds.Equity())
	}
	return 0
}

// tradable is how much of what is left of an order may trade now. That is all of
// it, unless the order is reduce-only.
func (r *frame) tradable(t *trader, o *envelope.Order, left unit.Lots) unit.Lots {
	if !o.ReduceOnly {
		return left
	}
	if funds := r.funds(t); funds != nil {
		return min(left, max(0, -o.Side.Signed(funds.Position(o.Market))))
	}
	return 0
}

func (r *frame) check(p *placement) refusal.Code {
	funds := r.funds(p.trader)
	if funds == nil {
		return refusal.UnknownAccount
	}
	if p.Envelope == nil {
		return r.draft.CheckOrder(funds, p.id, &p.order)
	}
	return r.draft.CheckSignedOrder(funds, &p.Seal, p.id, &p.order)
}

// backsAt reports whether a trader could surely fill lots that rest at that price or at worse ones.
func (r *frame) backsAt(t *trader, market unit.Market, side unit.Side, price unit.Ticks, lots unit.Lots) bool {
	return r.funds(t).SurelyBacks(market, side, lots, r.draft.MakerCost(market, side, price, lots))
}

// backsAmply reports whether a trader could surely fill lots, at whatever prices they rest.
func (r *frame) backsAmply(t *trader, market unit.Market, side unit.Side, lots unit.Lots) bool {
	return r.backsEasily(t, market, side, lots) || r.backsAt(t, market, side, r.draft.BandEdge(market, side), lots)
}

// isSigned reports whether the key behind one of a trader's orders may still trade.
func (r *frame) isSigned(t *trader, h book.Handle, signers *envelope.Signers) bool {
	t.desk.evidence = r.book.AppendEvidence(t.desk.evidence[:0], h)
	return r.funds(t) != nil && t.funds.MayTrade(signers.Of(t.desk.evidence))
}
