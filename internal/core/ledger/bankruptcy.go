package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file finds bankrupt pools, and has them closed: settlement.go plans the fills, and handovers.go makes them.

// OpeningFills are those with which Open closed bankrupt pools.
func (d *Draft) OpeningFills() []block.Fill { return d.fills[:d.openingFills] }

// closeBankrupt goes on with a settlement, or begins one if a pool is bankrupt. It makes
// no fill until the plan is complete, and then as many as the block has room for.
func (d *Draft) closeBankrupt() {
	var due []*handover
	switch {
	case d.planningBlocks > 0:
		// The block's own survey must come after markDrifted, whether or not the plan was kept.
		due = d.advancePlan(func() []addressedAccount { return d.takeSurvey().suspects })
	case d.unsettled:
		due = d.takeWaitingHandovers()
	default:
		suspects := d.findBankrupt()
		if len(suspects) == 0 {
			return
		}
		d.plan = d.ownPlan
		due = d.advancePlan(func() []addressedAccount { return suspects })
	}
	if d.planningBlocks > 0 {
		d.unsettled = true
		return
	}
	d.unsettled = d.waiting.Len() > 0
	deficit := d.handOver(due)
	d.noteParties()
	d.openingFills = len(d.fills)
	// Small deficits do not count, or anyone could keep withdrawals shut for a few dollars.
	if !deficit.Less(wide.Of(d.rules.PauseDeficit)) {
		d.pauseWithdrawals()
	}
}

// findBankrupt lists some accounts, among which are all with a bankrupt pool. It lists none if there is no such pool.
// It waits for the survey only if it must.
func (d *Draft) findBankrupt() []addressedAccount {
	if !d.onlyOverdueMayBeBankrupt() {
		if s := d.survey(); s.anyBankrupt {
			return s.suspects
		}
		return nil
	}
	parts := []directory{d.parent.directory}
	if d.parent.listOverdue > 0 { // so thousands are overdue
		parts = d.parent.directory.parts()
	}
	found := make([][]addressedAccount, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		for address, a := range parts[i].scan(isOverdue) {
			if d.anyBankrupt(a) {
				found[i] = append(found[i], addressedAccount{address, new(*a)})
			}
		}
	})
	return slices.Concat(found...)
}

func (h *head) anyBankrupt(a *Account) bool {
	for _, health := range h.poolsOf(unit.Address{}, a) {
		if health.Equity.Negative() {
			return true
		}
	}
	return false
}

// onlyOverdueMayBeBankrupt is true of an ordinary block. If no lot lost more than its maintenance margin, only a pool that was
// already due can be bankrupt. Its account is then overdue, unless its markets were all stale or the list of due pools was full.
// Those that a full list left out can bear their share of that margin.
func (d *Draft) onlyOverdueMayBeBankrupt() bool {
	share := unit.Decimal(unit.Million)
	if d.parent.listOverdue > 0 {
		share = d.parent.unlistedRatio
	}
	for i := range d.markets {
		m, before := &d.markets[i], &d.parent.markets[i]
		isTooFar := wide.Product(before.mark.Maintenance, share).Less(wide.Of(max(m.move, -m.move)).Mul(unit.Million))
		if isTooFar || before.stale && !m.stale {
			return false
		}
	}
	return true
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
