package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Money that has left custody cannot be brought back, whatever is found out later.
// So two rules give operators and custodians time to notice a theft. Withdrawals
// pause after a large bankruptcy or a leap of an index, which are the usual signs of a
// wrong price. And only so much may leave in an hour.
//
// The outflow is recent withdrawals less recent deposits, and fades to 0 at the hourly
// limit's pace. Deposits count so that nobody can use up the limit by going in and out.

const (
	hour = 3600 * unit.Second
	day  = 24 * hour
)

// changeCustody records a deposit, or a withdrawal if amount is negative.
func (d *Draft) changeCustody(amount unit.Micros) {
	d.custody += amount
	d.outflow -= amount
}

// hourlyLimit is measured on the custody before the outflow, so that splitting a
// withdrawal in two changes nothing.
func (h *head) hourlyLimit() unit.Micros {
	rules := &h.genesis.Rules
	share := wide.Floor(wide.Of(h.custody+h.outflow), wide.Of(rules.WithdrawalShare), margin.Million)
	return max(share.Micros(), rules.WithdrawalFloor)
}

// withdrawalRoom is how much may be withdrawn now, by all accounts together.
func (h *head) withdrawalRoom() unit.Micros { return max(h.hourlyLimit()-h.outflow, 0) }

func (d *Draft) renewWithdrawalLimit() {
	faded := d.accrued(d.hourlyLimit(), hour)
	if d.outflow > 0 {
		d.outflow = max(d.outflow-faded, 0)
	} else {
		d.outflow = min(d.outflow+faded, 0)
	}
}

// accrued is what has come in since the last block, at so much a period. It is at
// most one period's worth.
func (d *Draft) accrued(amount unit.Micros, period unit.Time) unit.Micros {
	elapsed := min(d.time-d.parent.time, period)
	return wide.Floor(wide.Of(amount), wide.Of(elapsed), wide.Of(period)).Micros()
}

func (d *Draft) pauseWithdrawals() { d.pausedUntil = d.time + d.rules.WithdrawalPause }

// leapsFrom reports whether the index has moved by more than twice the band since before.
func (m *market) leapsFrom(before *market) bool {
	step := m.index - before.index
	return before.opened && max(step, -step) > 2*before.band
}
