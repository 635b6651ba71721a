package ledger

import (
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The book fires dead-man switches, but a book can be lost. A bot that places its orders again
// after a reset still counts on its switch. So the ledger keeps each account's deadline, for a new book to start from.

// SetSwitch records the deadline of an account's dead-man switch, or that it has none if that is 0.
// Voters have only the witnesses' word for it, as for any cancel. A lie here can end an order, but not fill one.
func (d *Draft) SetSwitch(s block.Switch) {
	inRange := 0 <= s.Deadline && s.Deadline <= d.time+d.rules.MaxSpan()
	old, _ := d.switches.Get(s.Account[:])
	unchanged := unit.Time(old) == s.Deadline
	if !inRange || unchanged || d.Trader(s.Account) == nil || d.SwitchRoom() == 0 {
		return
	}
	if s.Deadline == 0 {
		d.switches.Delete(s.Account[:])
	} else {
		d.switches.Set(s.Account[:], number(s.Deadline))
	}
	d.body.Switches = append(d.body.Switches, s)
}

// SwitchRoom is how many more settings the block can carry. Call it after the last UseWallet.
func (d *Draft) SwitchRoom() int { return block.SwitchRoom(len(d.body.Wallets)) - len(d.body.Switches) }

// disarmEmptied takes the switch from each of those accounts that has no equity left, as the book does.
func (d *Draft) disarmEmptied(traders []*Trader) {
	for i := 0; i < len(traders) && d.switches.Len() > 0; i++ {
		if t := traders[i]; t.equity() == wide.Zero {
			d.switches.Delete(t.address[:])
		}
	}
}

// disarmHandedOver does that for the parties to a settlement that the block has not changed since.
func (d *Draft) disarmHandedOver() {
	for i := 0; i < len(d.handedOver.emptied) && d.switches.Len() > 0; i++ {
		if address := d.handedOver.emptied[i]; d.editedTrader(address) == nil {
			d.switches.Delete(address[:])
		}
	}
}

// ArmedSwitches yields the dead-man switches that have yet to fire, by account.
func (s *State) ArmedSwitches() iter.Seq[block.Switch] {
	return func(yield func(block.Switch) bool) {
		for account, deadline := range s.switches.Range(nil) {
			armed := block.Switch{Account: unit.Address(account), Deadline: unit.Time(deadline)}
			if armed.Deadline > s.time && !yield(armed) {
				return
			}
		}
	}
}
