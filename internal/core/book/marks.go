package book

import (
	"iter"
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LimitExcess leaves an account its highest marks in Excess scopes, up to limit, and raises Throttle to stand for the others.
func (b *Book) LimitExcess(a *Account, limit int) {
	surplus := b.countMarks(a, excessKind) - limit
	if surplus <= 0 {
		return
	}
	var lowest []unit.ID
	b.marks[shard.Of(a.address)].bySubject.Ascend(note{account: a.address, scope: Excess(0)}, func(n note) bool {
		lowest = append(lowest, n.id)
		return len(lowest) < surplus
	})
	for _, id := range lowest {
		b.marks.set(note{account: a.address, scope: Excess(id)})
	}
	b.Mark(a, Throttle, lowest[surplus-1])
}

// CountAwaited is how many marks an account has in awaited scopes.
func (b *Book) CountAwaited(a *Account) int { return b.countMarks(a, awaitedKind) }

// CountPastNoops is how many of an account's noops the book remembers.
func (b *Book) CountPastNoops(a *Account) int { return b.countMarks(a, noopKind) }

func (b *Book) countMarks(a *Account, kind uint8) int {
	if !a.markKinds.mayHave(Scope{kind: kind}) {
		return 0
	}
	notes := b.marks[shard.Of(a.address)].bySubject
	rankOf := func(kind uint8) int {
		first := note{account: a.address, scope: Scope{kind: kind}}
		return sort.Search(notes.Len(), func(i int) bool {
			n, _ := notes.GetAt(i)
			return !n.subjectLess(first)
		})
	}
	return rankOf(kind+1) - rankOf(kind)
}

// ForgetOldestNoop removes an account's oldest mark of a past noop, if the IDs that it voided are all below limit.
// It reports whether it did. The span is the one that MarkLasting was given.
func (b *Book) ForgetOldestNoop(a *Account, limit unit.ID, span unit.Time) bool {
	var oldest note
	first := note{account: a.address, scope: Scope{kind: noopKind}}
	b.marks[shard.Of(a.address)].bySubject.Ascend(first, func(n note) bool {
		oldest = n
		return false
	})
	if oldest.account != a.address || oldest.scope.kind != noopKind || oldest.id-unit.ID(span) >= limit {
		return false
	}
	b.marks.set(note{account: a.address, scope: oldest.scope})
	return true
}

// LimitPastNoops is protocol 1's bound. It removes an account's oldest mark of a past noop if it has more than limit,
// and raises OlderNoops to it.
func (b *Book) LimitPastNoops(a *Account, limit int, span unit.Time) {
	var oldest note
	count := 0
	first := note{account: a.address, scope: Scope{kind: noopKind}}
	b.marks[shard.Of(a.address)].bySubject.Ascend(first, func(n note) bool {
		if n.account != a.address || n.scope.kind != noopKind {
			return false
		}
		if count == 0 {
			oldest = n
		}
		count++
		return true
	})
	if count > limit {
		b.marks.set(note{account: a.address, scope: oldest.scope})
		b.MarkLasting(a, OlderNoops, oldest.id-unit.ID(span), span)
	}
}

// Mark raises an account's mark in a scope to id. A mark lasts at least until the account's horizon passes it.
func (b *Book) Mark(a *Account, scope Scope, id unit.ID) {
	if b.isForgotten(a.address, id) {
		return
	}
	for _, s := range [...]Scope{scope, Latest} {
		if id > b.Marked(a, s) {
			b.setMark(a, s, id)
		}
	}
}

// LowerMark lowers an account's mark in a scope to id, if it is higher.
func (b *Book) LowerMark(a *Account, scope Scope, id unit.ID) {
	if id < b.Marked(a, scope) {
		b.setMark(a, scope, id)
	}
}

func (b *Book) setMark(a *Account, scope Scope, id unit.ID) {
	n := note{a.address, scope, id}
	b.remember(a, n.mixAfter(a.hash))
	if scope.isOwn() {
		b.setOwnMark(a, scope, id)
	} else {
		b.marks.set(n)
		a.markKinds.add(scope)
	}
}

// MarkLasting is Mark for a mark that lasts until the horizon is span beyond id. It does not count towards Latest.
// A scope must always be given the same span.
func (b *Book) MarkLasting(a *Account, scope Scope, id unit.ID, span unit.Time) {
	if id > b.MarkedLasting(a, scope, span) {
		b.setMark(a, scope, id+unit.ID(span))
	}
}

// MarkedLasting returns such a mark, or zero.
func (b *Book) MarkedLasting(a *Account, scope Scope, span unit.Time) unit.ID {
	end := b.Marked(a, scope)
	if end == 0 {
		return 0
	}
	return end - unit.ID(span)
}

// Marked returns an account's mark in a scope, or zero.
func (b *Book) Marked(a *Account, scope Scope) unit.ID {
	switch {
	case scope.isOwn():
		return b.ownMark(a, scope)
	case !a.markKinds.mayHave(scope):
		return 0
	}
	return b.marks.get(a.address, scope)
}

// SetDeadline replaces an account's deadline in the scope DeadMan, QuoteSwitch, KeyExpiry or LaterKey. Zero removes it.
func (b *Book) SetDeadline(a *Account, scope Scope, deadline unit.Time) {
	n := note{account: a.address, scope: scope, id: unit.ID(deadline)}
	b.deadlines.set(n)
	a.deadlineKinds.add(scope)
	b.remember(a, n.mix())
}

// Deadline returns an account's deadline in a scope, or zero.
func (b *Book) Deadline(a *Account, scope Scope) unit.Time {
	if !a.deadlineKinds.mayHave(scope) {
		return 0
	}
	return b.deadlines.get(a.address, scope).Time()
}

// NextDeadline returns the earliest deadline of a shard's accounts, if there is one.
func (b *Book) NextDeadline(shard int) (unit.Address, Scope, unit.Time, bool) {
	n, ok := b.deadlines[shard].earliest()
	return n.account, n.scope, n.id.Time(), ok
}

// CountDue is how many deadlines have been reached by a time, or limit if that is fewer.
func (b *Book) CountDue(now unit.Time, limit int) (due int) {
	for _, deadlines := range b.deadlines {
		for n := range deadlines.byTime.Scan {
			if n.id.Time() > now || due == limit {
				break
			}
			due++
		}
	}
	return due
}

// A Deadline is that of an account in a scope.
type Deadline struct {
	Account unit.Address
	Scope   Scope
	Time    unit.Time
}

// Deadlines yields a shard's deadlines that are after one time and not after another, up to so many together.
// Each list is valid only until the next. No deadline may be set meanwhile.
func (b *Book) Deadlines(shard int, after, upTo unit.Time, together int) iter.Seq[[]Deadline] {
	return func(yield func([]Deadline) bool) {
		var some []Deadline
		b.deadlines[shard].byTime.Ascend(note{id: unit.ID(after + 1)}, func(n note) bool {
			if n.id.Time() > upTo {
				return false
			}
			if some = append(some, Deadline{n.account, n.scope, n.id.Time()}); len(some) < together {
				return true
			}
			full := some
			some = some[:0]
			return yield(full)
		})
		if len(some) > 0 {
			yield(some)
		}
	}
}

// HasNotes is false for an account that has no deadline, no memo, and no mark but its own. It does not find the account.
func (b *Book) HasNotes(account unit.Address) bool {
	return b.deadlines.kindsOf(account)|b.memos.kindsOf(account)|b.marks.kindsOf(account) != 0
}

// WatchesKeys reports whether an account has a deadline in the scope KeyExpiry. It is quicker than finding the account.
func (b *Book) WatchesKeys(account unit.Address) bool {
	return b.deadlines.get(account, KeyExpiry) != 0
}
