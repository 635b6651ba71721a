package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The book holds the dead-man switches and fires them. Each setting also goes into the block,
// so that the ledger can give the switches to the empty book that follows a reset.

// A switchKeeper sets the dead-man switches that a block's envelopes ask for, and fires those that are due.
type switchKeeper struct {
	*frame
	ids     *idKeeper
	sweeper *sweeper

	setters         []*envelope.Envelope  // those of the block that set a dead-man switch
	switchesLeftOut map[unit.Address]bool // see rationSwitches
}

// armSwitches gives a book that has yet to match a block the switches that the ledger has.
func armSwitches(b *book.Book, state *ledger.State) {
	for s := range state.ArmedSwitches() {
		b.SetDeadline(b.Account(s.Account), book.DeadMan, s.Deadline)
	}
}

// rationSwitches leaves out the poorest accounts, if more want to set their switches than a block can carry.
func (r *switchKeeper) rationSwitches() {
	room := min(r.room.switches, r.draft.SwitchRoom())
	if len(r.setters) <= room {
		return
	}
	var traders []*trader
	listed := map[*trader]bool{}
	for _, e := range r.setters {
		if t := r.sender(e); t != nil && !listed[t] {
			listed[t] = true
			traders = append(traders, t)
		}
	}
	if len(traders) <= room {
		return
	}
	slices.SortStableFunc(traders, func(x, y *trader) int { return cmp.Compare(y.funds.Equity(), x.funds.Equity()) })
	r.switchesLeftOut = map[unit.Address]bool{}
	for _, t := range traders[room:] {
		r.switchesLeftOut[t.Address()] = true
	}
}

// deadlineMeant is the action's deadline, or 0 for a request whose time is its own nonce. That is how ccxt asks to disarm the switch.
func (r *frame) deadlineMeant(e *envelope.Envelope, a *envelope.Action) unit.Time {
	if e.Request != nil && e.Request.Time == e.Request.Nonce && !r.isProtocol1() {
		return 0
	}
	return a.Deadline
}

// setDeadline sets the dead-man switch, unless a later setting overtook this one.
func (r *switchKeeper) setDeadline(t *trader, id unit.ID, deadline unit.Time) refusal.Code {
	if code := r.checkDeadline(t, book.Renewal, id, deadline); code != refusal.None {
		return code
	}
	if r.switchesLeftOut[t.Address()] {
		return refusal.BlockFull
	}
	t.setSwitch = true
	r.book.Mark(t.Account, book.Renewal, id)
	r.book.SetDeadline(t.Account, book.DeadMan, deadline)
	return refusal.None
}

// checkDeadline says why a switch cannot be set. The last setting of that switch has its mark in the scope renewal.
func (r *switchKeeper) checkDeadline(t *trader, renewal book.Scope, id unit.ID, deadline unit.Time) refusal.Code {
	switch {
	case deadline < 0:
		return refusal.BadRequest
	case deadline > r.time+r.genesis.Rules.MaxSpan():
		return refusal.ExpiryTooFar
	case id < r.book.Marked(t.Account, renewal):
		return refusal.Replaced
	}
	return refusal.None
}

// listSwitches notes how a desk's cancels have left the switches that they set, by account.
func (r *switchKeeper) listSwitches(d *desk) {
	for _, t := range d.roster {
		if t.setSwitch {
			d.switches = append(d.switches, block.Switch{Account: t.Address(), Deadline: r.book.Deadline(t.Account, book.DeadMan)})
		}
	}
	slices.SortFunc(d.switches, func(x, y block.Switch) int { return slices.Compare(x.Account[:], y.Account[:]) })
}

// recordSwitches passes them to the ledger.
func (r *switchKeeper) recordSwitches() {
	for i := range r.desks {
		for _, s := range r.desks[i].switches {
			r.draft.SetSwitch(s)
		}
	}
}
