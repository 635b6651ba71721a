package book

// A busy account sets three kinds of mark in nearly every block: those of its cancels by client ID, Latest, and that of
// its being active. So it keeps those itself, where to set one searches no tree.
//
// They are not removed when the horizon passes them, as the others are. They only stop counting. That is safe because
// no hold brings a horizon back over anything that its account has used or marked: see Hold.

import (
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// isOwn reports whether an account itself has its mark in that scope.
func (s Scope) isOwn() bool {
	if s.kind == namedKind {
		return s.market == 0 && s.name != unit.ClientID{}
	}
	return (s.kind == Latest.kind || s.kind == activeKind) && s.market == 0 && s.name == unit.ClientID{}
}

// ownMark is Marked for such a scope.
func (b *Book) ownMark(a *Account, scope Scope) unit.ID {
	mark := a.latest
	switch scope.kind {
	case namedKind:
		mark = a.names.get(scope.name).mark
	case activeKind:
		if a.active < b.horizon {
			return 0
		}
		return a.active
	}
	if mark == 0 || mark < b.horizon && (!a.markKinds.mayHave(Scope{kind: holdKind}) || b.isForgotten(a.address, mark)) {
		return 0
	}
	return mark
}

// A formerMark is what an undo must put back.
type formerMark struct {
	mark    unit.ID
	account accountIndex
	scope   Scope
}

// setOwnMark sets a mark, with a note for the undo.
func (b *Book) setOwnMark(a *Account, scope Scope, id unit.ID) {
	s := b.sectionOf(a.index)
	s.formerMarks = grow.Append(s.formerMarks, formerMark{b.swapOwnMark(a, scope, id), a.index, scope})
}

// swapOwnMark sets a mark, or removes it if id is zero. It returns the one before.
func (b *Book) swapOwnMark(a *Account, scope Scope, id unit.ID) (before unit.ID) {
	switch scope.kind {
	case namedKind:
		return b.swapNameMark(a, scope.name, id)
	case activeKind:
		before, a.active = a.active, id
	default:
		before, a.latest = a.latest, id
	}
	return before
}

// committedActivity is an account's mark in the scope activity, as the last commit left it.
func (b *Book) committedActivity(a *Account) unit.ID {
	for _, former := range b.sectionOf(a.index).formerMarks {
		if former.account == a.index && former.scope == activity {
			return former.mark
		}
	}
	return a.active
}

// ownMarks lists, in order, those of an account that count under that head.
func (a *capturedAccount) ownMarks(h *head) (marks []note) {
	if a.latest != 0 || a.names != nil {
		horizon := h.horizonOf(a.address)
		if a.latest != 0 && a.latest >= horizon {
			marks = append(marks, note{a.address, Latest, a.latest})
		}
		marks = append(marks, a.names.marks(a.address, horizon)...)
	}
	if a.active != 0 && a.active >= h.horizon {
		marks = append(marks, note{a.address, activity, a.active})
	}
	return marks
}
