package hlapi

import (
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A result is what a committed block did with one action. A cancel is Done only
// if it, or another, ended an order.
type result struct {
	block.Outcome
	decided bool
	height  unit.Height
	traded  traded // in that block
	// foreign says that the outcome under this ID is not this request's doing:
	// an earlier copy, or another request with its nonce, used the ID first.
	foreign bool
	// passedOver says that the block had the request, and gave this order no outcome. That block does not tell why.
	passedOver bool
	// replaced is the order that the action named to be replaced, if that block cancelled it.
	replaced unit.ID
	// inForce says that a cancel, or that of a modification, ended no order in that block, but will end any that it has overtaken.
	inForce bool
	// spared is an open order that has the cloid to be cancelled, but an ID that the cancel does not reach.
	spared unit.ID
	// mayHaveSpared says that this validator lacks the blocks that could show such an order.
	mayHaveSpared bool
}

// traded sums an order's fills.
type traded struct {
	size  unit.Lots
	value wide.Int
}

// An action is one envelope's claim to an ID.
type action struct {
	envelope unit.Fingerprint
	id       unit.ID
}

// news is what one block says of one account, ready to be looked up.
type news struct {
	height    unit.Height
	account   unit.Address
	last      map[unit.ID]*block.Outcome
	firsts    map[action]*block.Outcome // the outcomes that name their envelope
	terms     map[unit.ID]*match.Terms
	cancelled map[unit.ClientID]unit.ID // the lowest order that a cancel ended, by name
	replaced  map[unit.ClientID]unit.ID // the last order that a modification ended, by name
	traded    map[unit.ID]traded
}

func newNews(g *genesis.Genesis, record *archive.Record, s *block.Statement, terms []match.Terms) *news {
	n := &news{
		height: record.Height, account: s.Account, last: make(map[unit.ID]*block.Outcome, len(s.Outcomes)),
		terms: make(map[unit.ID]*match.Terms, len(s.Outcomes)), cancelled: map[unit.ClientID]unit.ID{}, traded: map[unit.ID]traded{},
		firsts: make(map[action]*block.Outcome, len(s.Outcomes)), replaced: map[unit.ClientID]unit.ID{},
	}
	for i := range s.Outcomes {
		o := &s.Outcomes[i]
		if n.last[o.ID] = o; terms != nil {
			n.terms[o.ID] = &terms[int(s.First)+i]
		}
		if !o.Envelope.IsZero() {
			n.firsts[action{o.Envelope, o.ID}] = o
		}
		if wasReplaced(o) {
			n.replaced[o.ClientID] = o.ID
		}
		if cancelledForGood(o) && o.ClientID != (unit.ClientID{}) {
			if lowest, ok := n.cancelled[o.ClientID]; !ok || o.ID < lowest {
				n.cancelled[o.ClientID] = o.ID
			}
		}
	}
	for _, sequence := range record.FillsOf(s.Account) {
		f := &record.Fills[sequence]
		id := f.Taker.Order
		if f.Maker.Account == s.Account {
			id = f.Maker.Order
		}
		sum := n.traded[id]
		n.traded[id] = traded{sum.size + f.Size, sum.value.Add(valueOf(&g.Markets[f.Market], f.Price, f.Size))}
	}
	return n
}

// cancelledForGood leaves out an order that lives on as its replacement.
func cancelledForGood(o *block.Outcome) bool {
	return o != nil && o.Status == block.Cancelled && o.Reason != refusal.Replaced
}

// wasNeverPlaced reports whether an outcome is of an ID that a cancel named, and for which the block found no order.
func wasNeverPlaced(o *block.Outcome) bool {
	return o != nil && o.Status == block.Cancelled && o.Reason == refusal.OrderClosed
}

func wasReplaced(o *block.Outcome) bool {
	return o != nil && o.Status == block.Cancelled && o.Reason == refusal.Replaced
}

// replacedBy is the order that action i of e names to be replaced, if the block cancelled it so. Otherwise it is 0.
func (n *news) replacedBy(e *envelope.Envelope, i int) unit.ID {
	if name, byName := e.ReplacedName(i); byName {
		if n.replaced[name] == 0 && n.cancelledByName(name, e.ID(i)) { // as it arrived, in the same block
			return n.cancelled[name]
		}
		return n.replaced[name]
	}
	if old := e.Actions[i].Order.Replaces; wasReplaced(n.last[old]) {
		return old
	}
	return 0
}

// decide adds to an envelope's results, and reports whether no later block can.
// That is so once all are in, or once an outcome has named the envelope.
func (n *news) decide(e *envelope.Envelope, results []result) (final bool) {
	here := false
	for i := range e.Actions {
		here = here || n.firsts[action{e.Fingerprint, e.ID(i)}] != nil
	}
	all := true
	for i := range e.Actions {
		if !results[i].decided {
			results[i] = n.resultOf(e, i, here)
		}
		all = all && results[i].decided
	}
	return all || here
}

// resultOf is what the block did with action i of e, which may be known to be here, in this block.
func (n *news) resultOf(e *envelope.Envelope, i int, here bool) result {
	id, a := e.ID(i), &e.Actions[i]
	first, last := n.firsts[action{e.Fingerprint, id}], n.last[id]
	r := result{decided: true, height: n.height, replaced: n.replacedBy(e, i)}
	switch {
	case first != nil && a.Kind == envelope.Place:
		r.Outcome = *last
		r.traded = n.traded[id]
		r.inForce = r.Reason == refusal.OrderClosed && wasNeverPlaced(n.last[a.Order.Replaces])
	case first != nil:
		r.Outcome = *first
		if a.Kind == envelope.CancelByClientID && r.Status == block.Done && !n.cancelledByName(a.Order.ClientID, id) {
			r.Status = block.Refused
			r.Reason = refusal.OrderClosed
			r.inForce = true
		}
	case a.Kind == envelope.Cancel && wasNeverPlaced(n.last[a.Target]):
		r.Outcome = block.Outcome{ID: id, Status: block.Refused, Reason: refusal.OrderClosed}
		r.inForce = true
	case a.Kind == envelope.Cancel && cancelledForGood(n.last[a.Target]):
		r.Outcome = block.Outcome{ID: id, Status: block.Done}
	case a.Kind == envelope.CancelByClientID && here && n.cancelledByName(a.Order.ClientID, id):
		// Many orders can have one name. So the end of one proves nothing, unless the block is known to have had this cancel.
		r.Outcome = block.Outcome{ID: id, Status: block.Done}
	case runsUnderAUsedID(e, i):
		return result{}
	case a.Kind == envelope.Place && last != nil && last.Status == block.Cancelled && !n.terms[id].Known:
		r.Outcome = *last // a cancel overtook it
	case last != nil:
		r.foreign = true
	case here:
		return result{passedOver: true, replaced: r.replaced}
	default:
		return result{}
	}
	return r
}

// cancelledByName reports whether the block cancelled an order with that name and a lower ID.
func (n *news) cancelledByName(name unit.ClientID, below unit.ID) bool {
	lowest, ok := n.cancelled[name]
	return ok && lowest < below
}

// runsUnderAUsedID reports whether action i of e takes effect even if another has used its ID.
func runsUnderAUsedID(e *envelope.Envelope, i int) bool {
	x := e.Excerpt(i)
	return x.Action.Kind == envelope.Cancel || x.Action.Kind == envelope.CancelByClientID || x.IsRevocation()
}

// itemStatus is the answer to one order. A cancel that succeeds is a bare string instead.
type itemStatus struct {
	Resting *placed `json:"resting,omitempty"`
	Filled  *placed `json:"filled,omitempty"`
	Error   string  `json:"error,omitempty"`
	Code    string  `json:"code,omitempty"`
	// Canceled is Halyard's own: the old order that a modification ended, although its new one failed.
	Canceled unit.ID `json:"canceled,omitempty"`
	// InForce is Halyard's own too: a cancel found no open order, but ends any that is still on its way.
	InForce bool `json:"inForce,omitempty"`
}

type placed struct {
	TotalSz string  `json:"totalSz,omitempty"`
	AvgPx   string  `json:"avgPx,omitempty"`
	Oid     unit.ID `json:"oid"`
	Cloid   *string `json:"cloid,omitempty"`
}

// lostItsID reports whether another request, or a noop, had used the action's ID.
func (r *result) lostItsID() bool { return r.foreign || r.Reason == refusal.Replayed }

// problem says what went wrong with action i, or is nil.
func (r *result) problem(x *explainer, i int) *failure {
	e := x.request
	switch {
	case !r.decided:
		return unknown(e, fmt.Sprintf("no block has spoken of id %d, which may have been used or canceled before", e.ID(i)))
	case r.lostItsID() && e.Request.Type.Modifies():
		return duplicateModification(e.ID(i))
	case r.lostItsID():
		return duplicate(e.ID(i))
	case r.spared != 0:
		const text = "Order %d has this cloid and is still open after block %d: its nonce is later than this request's, " +
			"which reaches only earlier orders. Name it by its oid, or check your clocks and sign again."
		return refuse(refusal.NonceTooOld, fmt.Sprintf(text, r.spared, r.height))
	case r.mayHaveSpared:
		return unknown(e, fmt.Sprintf("block %d found no earlier order with this cloid, but this validator cannot tell whether a later one is open", r.height))
	case r.Status == block.Done, r.Status.IsOpen(), r.traded.size > 0:
		return nil
	case r.inForce && (e.Actions[i].Kind == envelope.Cancel || e.Actions[i].Order.Replaces != 0):
		const text = "block %d found that account %v has had no order with this oid: check it, and the vaultAddress. " +
			"If that order is still on its way, it will not be placed"
		return refuse(r.Reason, withStockText(r.Reason, fmt.Sprintf(text, r.height, e.Account)))
	case r.inForce:
		const text = "block %d found no open order with this cloid, but the cancel is in force: " +
			"any that was signed before it and is still on its way will be canceled when it arrives"
		return refuse(r.Reason, withStockText(r.Reason, fmt.Sprintf(text, r.height)))
	case wasReplaced(&r.Outcome):
		const text = "Order %d was cancelled in block %d, with nothing filled, by a later modification. See the answer to that one."
		return refuse(refusal.OrderClosed, fmt.Sprintf(text, e.ID(i), r.height))
	case r.Status == block.Cancelled, r.Status == block.Expired:
		return refuse(refusal.OrderClosed, fmt.Sprintf("Order %d was %v in block %d, with nothing filled.", e.ID(i), r.Status, r.height))
	case r.Reason == refusal.CancelOnly:
		const text = "Order %d would have traded in block %d, which was cancel-only so that makers' cancels could catch up. " +
			"Nothing filled, and the order has ended. Sign it again."
		return refuse(r.Reason, fmt.Sprintf(text, e.ID(i), r.height))
	case r.Reason == refusal.BadRequest && e.Actions[i].Kind == envelope.NameSubaccount:
		return errSubaccountName
	}
	return x.refusal(i, r.Reason, r.height)
}

const oldOrderInDoubt = " (The old order may have been, or may yet be, canceled all the same.)"

// mayHaveCancelled reports whether action i is a modification whose cancel may have had an effect, or may yet.
// The block that decides it need not show that. Any validator can carry the cancel alone in an earlier block, and if the
// new order was cancelled on its way, the cancel comes in a later one. A cancel by client ID also reaches an order
// that no block has had, and any cancel runs under a used ID.
// So the cancel is known to have failed only if it named an ID, and the block refused it.
func (r *result) mayHaveCancelled(e *envelope.Envelope, i int) bool {
	if r.replaced != 0 {
		return true
	}
	if !e.Request.Type.Modifies() || !r.decided {
		return false
	}
	_, byName := e.ReplacedName(i)
	cancelWasRefused := r.Status == block.Dropped && r.Reason == refusal.OrderClosed
	return byName || r.inForce || !cancelWasRefused
}

// status is "resting" for an order that is open after its block, even if part
// has filled, and "filled" for one that traded and ended, even if not all did.
func (r *result) status(x *explainer, i int) any {
	e := x.request
	a := &e.Actions[i]
	if f := r.problem(x, i); f != nil {
		status := itemStatus{Error: f.Response, Code: f.Code, Canceled: r.replaced, InForce: r.inForce}
		switch {
		case r.replaced != 0:
			status.Error += fmt.Sprintf(" (The old order %d has been canceled all the same.)", r.replaced)
		case r.mayHaveCancelled(e, i):
			status.Error += oldOrderInDoubt
		}
		return status
	} else if a.Kind != envelope.Place {
		return "success"
	}
	if answer, ok := exitAnswer(&a.Order, r.Status); ok {
		return answer
	}
	p := &placed{Oid: e.ID(i), Cloid: cloid(a.Order.ClientID)}
	if !r.Status.Ends() {
		return itemStatus{Resting: p}
	}
	m := x.spec(a.Order.Market)
	p.TotalSz, p.AvgPx = sz(m, r.traded.size), averagePrice(m, r.traded.value, r.traded.size)
	return itemStatus{Filled: p}
}
