package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// isOwn reports whether the present taker, which is of that account, must not trade with an order of maker's.
func (r *walker) isOwn(account, maker unit.Address) bool {
	if maker == account || !r.options.Has(envelope.AcrossOwner) {
		return maker == account
	}
	funds := r.draft.Trader(maker)
	return funds != nil && funds.Owner() == r.taker.trader.funds.Owner()
}

// meetOwn is meet for such an order. Only the owner's key may remove an order of another of its
// accounts, or a key that was granted for one subaccount could cancel in them all.
func (r *walker) meetOwn(account unit.Address, h book.Handle, maker *trader) step {
	mayRemove := maker.Address() == account || r.taker.excerpt.Signer == r.taker.trader.funds.Owner()
	makerStays := !mayRemove || r.options.Has(envelope.CancelTaker)
	if makerStays || r.options.Has(envelope.CancelBoth) {
		r.taker.stopped = refusal.SelfTrade
	}
	if makerStays {
		return step{maker: h, owner: maker, status: block.Resting}
	}
	return step{maker: h, owner: maker, status: block.Dropped, reason: refusal.SelfTrade}
}
