package book

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A memo is a number that the book keeps for an account until the horizon passes it. It is stored as a note, whose
// scope has the memo's key and then its value. Memos are apart from the marks, so that an account with none pays nothing.

// Topic says what a memo is about.
type Topic uint8

// The topics.
const (
	Shrunk     Topic = iota + 1 // by an order's ID: the most that it may fill
	Protection                  // the parts of an account's protection, and of its tally
	Left                        // by an order's ID: what was left of it when a replacement's cancel, which came alone, ended it
)

func memoNote(a *Account, topic Topic, key unit.ID, value int64) note {
	n := note{account: a.address, scope: Scope{kind: uint8(topic)}}
	binary.BigEndian.PutUint64(n.scope.name[:], uint64(key))
	binary.BigEndian.PutUint64(n.scope.name[8:], uint64(value))
	return n
}

// findMemo returns the note of a memo, or the zero note.
func (b *Book) findMemo(a *Account, topic Topic, key unit.ID) (found note) {
	if !a.mayHaveMemos {
		return note{}
	}
	b.memos[a.index.shard()].bySubject.Ascend(memoNote(a, topic, key, 0), func(n note) bool {
		if n.account == a.address && n.scope.kind == uint8(topic) && binary.BigEndian.Uint64(n.scope.name[:]) == uint64(key) {
			found = n
		}
		return false
	})
	return found
}

// Memo returns an account's memo, or zero.
func (b *Book) Memo(a *Account, topic Topic, key unit.ID) int64 {
	n := b.findMemo(a, topic, key)
	return int64(binary.BigEndian.Uint64(n.scope.name[8:]))
}

// SetMemo replaces an account's memo with one that lasts until the horizon passes until.
func (b *Book) SetMemo(a *Account, topic Topic, key unit.ID, value int64, until unit.ID) {
	if old := b.findMemo(a, topic, key); old.id != 0 {
		b.memos.set(note{account: old.account, scope: old.scope})
	}
	n := memoNote(a, topic, key, value)
	n.id = max(until, b.horizon)
	b.memos.set(n)
	a.mayHaveMemos = true
	b.remember(a, n.mix())
}

// ForgetMemo removes an account's memo, if it has one.
func (b *Book) ForgetMemo(a *Account, topic Topic, key unit.ID) {
	if old := b.findMemo(a, topic, key); old.id != 0 {
		gone := note{account: old.account, scope: old.scope}
		b.memos.set(gone)
		b.remember(a, gone.mix())
	}
}
