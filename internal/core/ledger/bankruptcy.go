package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file finds bankrupt pools, and has them closed: settlement.go plans the fills, and handovers.go makes them.

// OpeningFills are those with which Open closed bankrupt pools.
func (d *Draft) OpeningFills() []block.Fill { return d.fills[:d.openingFills] }

// OpeningParties lists the parties to those fills. Few are listed twice.
func (d *Draft) OpeningParties() []unit.Address {
	parties := make([]unit.Address, 0, len(d.handedOver))
	for _, t := range d.handedOver {
		parties = append(parties, t.address)
	}
	for _, f := range d.fills[d.handoverFills:d.openingFills] {
		parties = append(parties, f.Maker.Account, f.Taker.Account)
	}
	return parties
}

// closeBankrupt goes on with a settlement, or begins one if a pool is bankrupt. It makes
// no fill until the plan is complete, and then as many as the block has room for.
func (d *Draft) closeBankrupt() {
	var due handovers
	switch {
	case d.planningBlocks > 0:
		// The block's own survey must come after markDrifted, whether or not the plan was kept.
		due = d.advancePlan(func() []locatedAccount { return d.takeSurvey(d.parent.directory, d.parent.watchlist).suspects })
	case d.unsettled:
		due = numberParties(d.takeWaitingHandovers())
	default:
		suspects := d.findBankrupt()
		if len(suspects) == 0 {
			return
		}
		d.plan = d.ownPlan
		due = d.advancePlan(func() []locatedAccount { return suspects })
	}
	if d.planningBlocks > 0 {
		d.unsettled = true
		return
	}
	d.unsettled = d.waiting.Len() > 0
	deficit := d.handOver(due)
	d.noteParties()
	d.handoverFills, d.openingFills = len(d.fills), len(d.fills)
	// Small deficits do not count, or anyone could keep withdrawals shut for a few dollars.
	if !deficit.Less(wide.Of(d.rules.PauseDeficit)) {
		d.pauseWithdrawals()
	}
}

// findBankrupt lists some accounts, among which are all with a bankrupt pool. It lists none if there is no such pool.
func (d *Draft) findBankrupt() []locatedAccount {
	if s := d.survey(); s.anyBankrupt {
		return s.suspects
	}
	return nil
}

func (h *head) anyBankrupt(a *Account) bool {
	for _, health := range h.poolsOf(unit.Address{}, a) {
		if health.Equity.Negative() {
			return true
		}
	}
	return false
}

// renewInsurance makes some of what the fund has paid in each market available again.
func (d *Draft) renewInsurance() {
	if d.planningBlocks > 0 {
		return // The plan depends on it.
	}
	for i := range d.markets {
		if m := &d.markets[i]; m.insuranceUsed > 0 {
			m.insuranceUsed = max(m.insuranceUsed-d.accrued(m.spec.InsurancePerDay, day), 0)
		}
	}
}
