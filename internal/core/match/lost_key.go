package match

// A block changes keys before it runs cancels, and its time may be long after a cancel was called received. So from
// protocol 3 a key can still cancel in the block that ends it. That is as if the block had run those cancels first,
// and gives a thief nothing that it could not have had in the block before.
//
// From protocol 5 an owner can also cancel for an account that has just closed, since it may open that again before the order comes.

import "github.com/halyard-exchange/halyard/protocol/envelope"

// formerSender is sender for an envelope whose signer may no longer trade, but could after the last block, or owned an account that has just closed.
func (r *frame) formerSender(e *envelope.Envelope) *trader {
	hasLostKey := r.hasProtocol3() && r.draft.Heeded(&e.Seal) && r.draft.Trader(e.Account) != nil
	if !hasLostKey && !r.draft.HeedsForClosed(&e.Seal) {
		return nil
	}
	return r.trader(e.Account)
}

// cancelByLostKey is cancelAlone for such an envelope. It only ends orders: to set a switch could keep them alive.
func (r *canceller) cancelByLostKey(t *trader, e posting) {
	r.cancelChosen(t, e, func(i int) bool {
		kind := e.Actions[i].Kind
		return e.Cancels(i) && !kind.SetsSafeguard() && kind != envelope.Noop
	})
}
