package hlapi

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A cancel by cloid reaches only the orders with a lower ID. So it spares an order that was placed
// before it, if that order's clock was ahead. The answer must not let the trader think that such an order has ended.

// A laterOrder is an open order whose ID is above a request's.
type laterOrder struct {
	name  unit.ClientID
	since unit.Height // the first block that left it open
}

// noteSpared completes the results of a ticket's cancels by cloid, once its block has decided them.
func (a *answers) noteSpared(t *ticket) {
	var later map[unit.ID]laterOrder
	var readAt unit.Height
	var err error
	for i := range t.results {
		r := &t.results[i]
		name, byName := cancelledName(t.Envelope, i)
		foundNone := r.Reason == refusal.OrderClosed
		if !byName || !(foundNone || r.Status == block.Done) {
			continue
		}
		if readAt != r.height {
			later, err = a.laterOrders(t.Envelope, r.height)
			readAt = r.height
		}
		r.mayHaveSpared = foundNone && err != nil

		// A maker may cancel a quote and place the next under the same cloid, and means that one to stay. So an order
		// counts only if it was open before the cancel's block, or, if the cancel has ended another, before the cancel came here.
		openBy := t.after
		if foundNone {
			openBy = r.height - 1
		}
		for id, o := range later {
			if o.name == name && id > t.ID(i) && o.since <= openBy {
				r.spared = max(r.spared, id)
			}
		}
	}
}

// cancelledName is the cloid by which action i of e cancels, if it does.
func cancelledName(e *envelope.Envelope, i int) (unit.ClientID, bool) {
	if a := &e.Actions[i]; a.Kind == envelope.CancelByClientID {
		return a.Order.ClientID, true
	}
	return e.ReplacedName(i)
}

// laterOrders finds the orders of e's account that have a higher ID than e, and are open after the block at a height.
// No block takes an ID that is far ahead of its time, so only the last few can have placed them. It needs no book.
func (a *answers) laterOrders(e *envelope.Envelope, height unit.Height) (map[unit.ID]laterOrder, error) {
	open, ended := map[unit.ID]laterOrder{}, map[unit.ID]bool{}
	for h := height; h > 0; h-- {
		record, err := a.archive.Block(h)
		if err != nil {
			return open, err
		}
		if record.Time+a.genesis.Rules.NonceAhead < e.Nonce.Time() {
			break
		}
		outcomes, err := a.archive.Outcomes(record)
		if err != nil {
			return open, err
		}
		if s := statementOf(outcomes, e.Account); s != nil {
			for i := len(s.Outcomes) - 1; i >= 0; i-- {
				switch o := &s.Outcomes[i]; {
				case o.ID <= e.Nonce:
				case o.Status.Ends():
					ended[o.ID] = true
				case o.Status.IsOpen() && !ended[o.ID]:
					open[o.ID] = laterOrder{name: o.ClientID, since: h}
				}
			}
		}
		if record.Header.Reset { // which has ended all earlier orders
			break
		}
	}
	return open, nil
}
