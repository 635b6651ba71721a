package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LeaveKeyDeadline gives an account the deadline for its keys that stays if its last order ends late in a block.
func (m *Matcher) LeaveKeyDeadline(account unit.Address, at unit.Time) {
	m.book.SetDeadline(m.book.Account(account), book.KeyExpiry, at)
	m.book.Commit()
}

func (m *Matcher) HasKeyDeadline(account unit.Address) bool { return m.book.WatchesKeys(account) }
