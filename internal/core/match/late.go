package match

// A request to trade may be far older than the nonce window, if its wallet has said that it counts its nonces: see ledger/late.go.
// Such a request is treated as any other if its ID is below neither its wallet's hold nor its account's horizon, which is
// the lowest of the holds. This file moves those. In protocol 4 every wallet has a hold, and only the horizon counts.
//
//   - Each such request that a block reads raises its wallet's hold to a little below its nonce. So a counter is always ahead
//     of its hold, and a request that was held back is too old once its wallet has gone on without it.
//   - The approval of such a wallet gives it its first hold.
//   - A wallet with no hold gets one if the account has used and cancelled nothing from that nonce on.

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// grainsInWindow sets the steps in which holds move, so that a busy account seldom rewrites its marks.
// A hold is one or two such steps below its wallet's highest nonce, which lets requests overtake each other.
const grainsInWindow = 8

func (r *frame) grain() unit.ID { return unit.ID(r.genesis.Rules.NonceBehind / grainsInWindow) }

func (r *frame) holdFor(id unit.ID) unit.ID { return max(id/r.grain(), 1)*r.grain() - r.grain() }

// horizonOf is a trader's horizon, which stands still from reachBack to the end of the block.
func (r *frame) horizonOf(t *trader) unit.ID {
	if t.horizon == 0 {
		t.horizon = r.book.HorizonOf(t.Address())
	}
	return t.horizon
}

func (r *frame) isForgotten(t *trader, id unit.ID) bool {
	return id < r.book.Horizon() && id < r.horizonOf(t)
}

// mayBeLate reports whether an envelope may be from before the nonce window, as far as its signer goes.
func (r *frame) mayBeLate(t *trader, e *envelope.Envelope) bool {
	return r.draft.MayBeLate(&e.Seal) && (r.draft.Protocol() < genesis.Protocol5 || e.Nonce >= r.book.HoldOf(t.Account, e.Signer))
}

// reachBack lowers the horizons that the block's requests are below, where the book has forgotten nothing in between.
// It comes before the block uses any ID.
func (r *idKeeper) reachBack() {
	for _, e := range r.late {
		if !r.draft.MayBeLate(&e.Seal) {
			continue
		}
		t := r.sender(e)
		if t == nil || !r.isForgotten(t, e.Nonce) {
			continue
		}
		oldest := unit.ID(max(r.time-r.draft.LongWindow(), 0))
		if known := max(oldest, r.book.Active(t.Account)+1, r.draft.Floor()+1, r.draft.FirstLateID()); e.Nonce >= known {
			r.book.Hold(t.Account, e.Signer, max(r.holdFor(e.Nonce), known))
			t.horizon = 0
		}
	}
}

// A walletNonce is that of a request which a block has read.
type walletNonce struct {
	trader *trader
	signer unit.Address
	id     unit.ID
}

// mayMeetWallets reports whether a wallet's hold could come back over the IDs of an envelope, unless those are noted as active.
func (r *idKeeper) mayMeetWallets(t *trader, e *envelope.Envelope) bool {
	return (e.Request != nil || t.funds != nil && (!t.funds.IsOwnedBy(e.Signer) || t.funds.HasKeys())) && r.hasProtocol4()
}

// claimForAccountAction is claim before the block has read its envelopes. It may then no longer heed this one, or
// never have: a key with no account can free itself. So the ID is noted here.
func (r *idKeeper) claimForAccountAction(t *trader, e *envelope.Envelope, id unit.ID) claim {
	if r.mayMeetWallets(t, e) {
		t.active = max(t.active, min(id, unit.ID(r.time+r.genesis.Rules.TargetAhead())))
	}
	return r.claim(t, e, id)
}

// noteRead is for each envelope whose signer the block heeds. It returns e with what its placements need to know.
func (r *idKeeper) noteRead(t *trader, e posting) posting {
	if !r.mayMeetWallets(t, e.Envelope) {
		return e
	}
	furthest := unit.ID(r.time + r.genesis.Rules.TargetAhead())
	highest := e.ID(len(e.Actions) - 1)
	for i := range e.Actions {
		a := &e.Actions[i]
		highest = max(highest, a.Target, a.Order.Replaces)
		if a.Kind == envelope.GrantKey && e.Request == nil { // Nothing was noted while the account had no key.
			highest = furthest
		}
	}
	t.active = max(t.active, min(highest, furthest))
	if e.Request == nil || e.Nonce > r.newest || r.isForgotten(t, e.Nonce) {
		return e
	}
	if r.draft.Protocol() >= genesis.Protocol5 && !r.draft.MayBeLate(&e.Seal) {
		r.noteApproval(t, e.Envelope)
		return e
	}
	t.desk.nonces = append(t.desk.nonces, walletNonce{t, e.Signer, e.Nonce})
	mayHaveExpired := e.Request.Type.Places() && unit.Time(e.Request.Nonce)*unit.Millisecond+envelope.ImmediateLifetime < r.time
	if mayHaveExpired && e.Nonce >= r.book.HoldOf(t.Account, e.Signer) {
		e.extendedBy = r.draft
	}
	return e
}

// noteApproval gives a first hold to a wallet with slow nonces that e has approved. Its bot may start at once, and trade much later.
func (r *idKeeper) noteApproval(t *trader, e *envelope.Envelope) {
	a := &e.Actions[0]
	if a.Kind == envelope.GrantKey && t.funds != nil && t.funds.HasSlowWallet(a.Account.Address) && r.book.HoldOf(t.Account, a.Account.Address) == 0 {
		t.desk.nonces = append(t.desk.nonces, walletNonce{t, a.Account.Address, e.Nonce})
	}
}

// moveHorizons ends a block for one desk's accounts.
func (r *idKeeper) moveHorizons(d *desk) {
	if !r.hasProtocol4() {
		return
	}
	for _, n := range d.nonces {
		hold := r.holdFor(n.id)
		if hold < r.book.Horizon() {
			hold = max(hold, r.horizonOf(n.trader))
		}
		r.book.Hold(n.trader.Account, n.signer, hold)
	}
	for _, t := range d.roster {
		if t.active != 0 {
			r.book.NoteActive(t.Account, ((t.active+unit.ID(unit.Millisecond))/r.grain()+1)*r.grain()) // A mark can be just above its ID.
		}
	}
}

// HasForgotten reports whether the committed book is sure to pass over a request with that ID, however long its window.
func (m *Matcher) HasForgotten(account unit.Address, id unit.ID) bool {
	return m.book.HasForgotten(account, id)
}
