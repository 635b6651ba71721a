package book

// The horizon follows the blocks' time. But a wallet that counts its nonces can be up to genesis.CounterLag behind that,
// and to remember everything for so long would take eleven times the memory. So each account has a horizon of its own,
// which waits for the slowest of its wallets. The book forgets nothing of an account at or above that horizon.
//
// A wallet that signs by the clock keeps its hold ahead of the common horizon, and costs only that one mark.

import (
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	holdKind   = 46
	activeKind = 47

	lag = unit.ID(genesis.CounterLag)
)

// activity is the scope of NoteActive.
var activity = Scope{kind: activeKind}

func holdOf(signer unit.Address) Scope {
	return Scope{kind: holdKind, name: unit.ClientID(signer[:len(unit.ClientID{})])}
}

// Hold keeps an account's horizon from passing id, until the signer's hold is raised or the common horizon is CounterLag
// beyond it. The id must not be below the account's horizon, unless it is above Active.
func (b *Book) Hold(a *Account, signer unit.Address, id unit.ID) {
	b.MarkLasting(a, holdOf(signer), id, genesis.CounterLag)
}

// HoldOf is a signer's hold, or zero.
func (b *Book) HoldOf(a *Account, signer unit.Address) unit.ID {
	return b.MarkedLasting(a, holdOf(signer), genesis.CounterLag)
}

// NoteActive records that the account has used or cancelled IDs up to id. That outlasts their own records by CounterLag.
func (b *Book) NoteActive(a *Account, id unit.ID) {
	if id+lag >= b.horizon {
		b.MarkLasting(a, activity, id, genesis.CounterLag)
	}
}

// Active is the highest ID that NoteActive has had, or zero. The book has forgotten nothing of the account above it.
func (b *Book) Active(a *Account) unit.ID { return b.MarkedLasting(a, activity, genesis.CounterLag) }

// HorizonOf is the lowest ID of which the book knows whether that account has used it. It is at most Horizon.
func (b *Book) HorizonOf(account unit.Address) unit.ID { return b.head.horizonOf(account) }

// HasForgotten reports whether, by the committed book, no later block can bring the account's horizon back to id.
func (b *Book) HasForgotten(account unit.Address, id unit.ID) bool {
	a := b.Known(account)
	if a == nil || id >= b.committed.horizonOf(account) {
		return false
	}
	active := b.committedActivity(a)
	return active >= b.committed.horizon && id+lag <= active
}

func (h *head) horizonOf(account unit.Address) unit.ID {
	horizon := h.horizon
	h.marks[shard.Of(account)].bySubject.Ascend(note{account: account, scope: Scope{kind: holdKind}}, func(n note) bool {
		isHold := n.account == account && n.scope.kind == holdKind
		if isHold && n.id >= max(h.horizon, lag) {
			horizon = min(horizon, n.id-lag)
		}
		return isHold
	})
	return horizon
}

// isLasting reports whether a mark's ID says when it ends, as MarkLasting has it.
func (s Scope) isLasting() bool {
	return s.kind == holdKind || s.kind == activeKind || s.kind == noopKind
}

// isForgotten reports whether an ID is below its account's horizon.
func (h *head) isForgotten(account unit.Address, id unit.ID) bool {
	return id < h.horizon && id < h.horizonOf(account)
}

// forgetNotes removes one shard's marks and memos that the horizon has passed since it was at last. One that its
// account's horizon has yet to pass stays for CounterLag more, which no hold outlasts.
func (h *head) forgetNotes(shard int, last unit.ID) {
	if h.protocol < genesis.Protocol4 {
		h.marks[shard].forget(h.horizon)
		h.memos[shard].forget(h.horizon)
		return
	}
	forget := func(g agenda, mayBeHeld func(Scope) bool) {
		g.forget(max(h.horizon, lag) - lag)
		var passed []note
		g.byTime.Ascend(note{id: last}, func(n note) bool {
			if n.id < h.horizon && (!mayBeHeld(n.scope) || n.id < h.horizonOf(n.account)) {
				passed = append(passed, n)
			}
			return n.id < h.horizon
		})
		for _, n := range passed {
			g.set(note{account: n.account, scope: n.scope})
		}
	}
	forget(h.marks[shard], func(s Scope) bool { return !s.isLasting() })
	forget(h.memos[shard], func(s Scope) bool { return Topic(s.kind) == Shrunk })
}
