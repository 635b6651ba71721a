package checker

import (
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// guests are the accounts of an outside client. What they sent is not in the record, so their
// orders are that client's to judge. Their money and the number of their open orders are
// followed, so that the totals stay exact. A fill between a guest and another account is
// still a violation.
type guests map[unit.Address]bool

func guestsOf(w *workload.Workload) guests {
	all := guests{}
	for number := range w.Accounts.Guests {
		all[keyring.Guest(w.Seed, number)] = true
	}
	return all
}

func (s *orders) countGuestOrders(statement *block.Statement) {
	for _, outcome := range statement.Outcomes {
		order := block.Party{Account: statement.Account, Order: outcome.ID}
		if outcome.Status.IsOpen() {
			s.guestOrders[order] = true
		} else if outcome.Status.Ends() {
			delete(s.guestOrders, order)
		}
	}
}

// guestAction moves the money of a guest's account action, and returns its receipt if it has one.
func (l *accounts) guestAction(h unit.Height, x *envelope.Excerpt) []block.Withdrawal {
	switch action := x.Action.Account; x.Action.Kind {
	case envelope.Deposit:
		l.account(action.Address).balance += action.Amount
		l.topUpAllowance(action)
		l.custody += action.Amount
		l.outflow -= action.Amount
	case envelope.Transfer:
		l.account(x.Account).balance -= action.Amount
		l.account(action.Address).balance += action.Amount
	case envelope.Withdraw:
		return []block.Withdrawal{l.withdraw(h, x)}
	}
	return nil
}
