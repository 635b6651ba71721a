package ledger

// This file is how a Trader changes its account without changing the parent's.
//
// A maker holds hundreds of positions, and a block changes a few. So the changed ones wait beside the parent's list. They are
// merged into a copy only when the whole list is read, which for most is when the block is sealed, and so never in a Draft that has a shadow.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/marketset"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// pending are the positions that take the place of the account's own. A blank one stands for none.
type pending struct {
	markets   *marketset.Set     // nil if there are none
	positions []*margin.Position // by market; none ever moves
}

// account is the whole account as it stands. The caller must not change it.
func (t *Trader) account() *Account {
	if t.pending.markets != nil {
		t.mergePending()
	}
	return &t.own
}

// fields is the part of the account that is never pending.
func (t *Trader) fields() *plainFields { return &t.own.plainFields }

// edit returns the account for changing. The caller keeps standing up to date.
func (t *Trader) edit() *Account {
	t.copyAccount()
	t.editFields()
	return &t.own
}

// editFields is edit for those fields alone, and copies nothing.
func (t *Trader) editFields() *plainFields {
	if !t.owned {
		t.owned = true
		t.draft.edited = append(t.draft.edited, t)
	}
	return t.fields()
}

// position is nil if the account has none in that market. It is valid until the account changes.
func (t *Trader) position(m unit.Market) *margin.Position {
	if t.pending.markets != nil {
		if i, isPending := t.pending.markets.Find(m); isPending {
			return t.pending.positions[i]
		}
	}
	if i, isHeld := t.own.find(m); isHeld {
		return &t.own.positions[i]
	}
	return nil
}

// setPosition is Account.setPosition for a Trader that is being edited.
func (t *Trader) setPosition(p *margin.Position) {
	if waiting := t.readyToChange(p.Market); waiting != nil {
		*waiting = *p
	} else {
		t.own.setPosition(*p)
	}
}

// pendingPosition returns the one that ExpectFill has made for k, if that is in market m and has yet to be merged. It spares a search.
func (k *Ticket) pendingPosition(m unit.Market) *margin.Position {
	if k == nil || k.position == nil || k.trader.isCopy || k.position.Market != m {
		return nil
	}
	return k.position
}

// readyToChange makes room for a change in one market. It returns the pending position, or nil if the account is a copy.
func (t *Trader) readyToChange(m unit.Market) *margin.Position {
	if t.isCopy {
		return nil
	}
	r := t.draft.rosterOf(&t.address)
	if t.pending.markets == nil {
		t.pending.markets = r.marketSets.New()
	}
	i, isPending := t.pending.markets.Find(m)
	if !isPending {
		t.pending.markets.Add(m)
		if len(t.pending.positions) == cap(t.pending.positions) {
			t.pending.positions = append(r.pendingLists.Take(4 + 3*len(t.pending.positions))[:0], t.pending.positions...)
		}
		p := r.positions.New()
		*p = t.own.position(m)
		t.pending.positions = slices.Insert(t.pending.positions, i, p)
	}
	return t.pending.positions[i]
}

// copyAccount gives t its own copy, with the pending positions merged, unless it has one.
func (t *Trader) copyAccount() {
	switch a := &t.own; {
	case t.isCopy:
	case t.pending.markets != nil:
		t.mergePending()
	default:
		a.copyPositions(&t.draft.rosterOf(&t.address).positions)
		a.keys, t.isCopy = slices.Clone(a.keys), true
	}
}

// copyPositions gives a its own list. A short one comes from a pile, since a page keeps no such list: see loosened.
func (a *Account) copyPositions(pile *grow.Pile[margin.Position]) {
	if a.isLarge() {
		a.positions = slices.Clone(a.positions)
	} else {
		a.positions = append(pile.Take(len(a.positions))[:0], a.positions...)
	}
}

// become gives t the account that another Draft has made of the same one. That must have no pending position, and change no more.
func (t *Trader) become(other *Trader) {
	t.own, t.standing, t.pending, t.isCopy, t.ownsVolume = other.own, other.standing, pending{}, false, false
	if t.editFields(); t.vault != nil {
		t.vault.limits = other.vault.limits
	}
}

// mergePending touches nothing but t, so any goroutine that has t may call it.
func (t *Trader) mergePending() {
	a, kept, keepsMarkets := &t.own, 0, true
	merged := make([]margin.Position, 0, len(a.positions)+len(t.pending.positions))
	for _, p := range t.pending.positions {
		prefetch.Of(p)
	}
	for _, p := range t.pending.positions {
		i, wasHeld := a.find(p.Market)
		merged, kept = append(merged, a.positions[kept:i]...), i
		if wasHeld {
			kept++
		}
		if !p.IsBlank() {
			merged = append(merged, *p)
		}
		keepsMarkets = keepsMarkets && wasHeld != p.IsBlank()
	}
	if merged = append(merged, a.positions[kept:]...); keepsMarkets {
		a.positions = merged
	} else {
		a.setPositions(merged)
	}
	a.keys, t.isCopy, t.pending = slices.Clone(a.keys), true, pending{}
}
