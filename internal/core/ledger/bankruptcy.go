package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// This file finds bankrupt pools, and makes the fills that settlement.go plans for them.

// A handover is one planned fill. It closes losing lots of the taker against winning lots of the maker.
type handover struct {
	taker, maker unit.Address
	market       unit.Market
	lots         unit.Lots
	// The taker is paid both of these: the first by the fund, and the second by the maker.
	insured, haircut wide.Int
}

// No fill may leave a pool below zero. So a pool that would be is advanced the
// difference, which it repays from the haircuts that its own fills collect.
type advance struct{ amount wide.Int }

// OpeningFills are those with which Open closed bankrupt pools.
func (d *Draft) OpeningFills() []block.Fill { return d.fills[:d.openingFills] }

// closeBankrupt goes on with a settlement, or begins one if a pool is bankrupt. It makes
// no fill until the plan is complete, and then as many as the block has room for.
func (d *Draft) closeBankrupt() {
	if !d.unsettled {
		suspects := d.findBankrupt()
		if len(suspects) == 0 {
			return
		}
		d.plan = d.ownPlan
		d.advancePlan(func() []addressedAccount { return suspects })
	} else if d.planningBlocks > 0 {
		// The block's own survey must come after markDrifted, whether or not the planner was kept.
		d.advancePlan(func() []addressedAccount { return d.takeSurvey().suspects })
	}
	if d.planningBlocks > 0 {
		d.unsettled = true
		return
	}
	var deficit wide.Int
	due := d.takeHandovers()
	d.fills, d.body.Matches = slices.Grow(d.fills, len(due)), slices.Grow(d.body.Matches, len(due))
	parties := d.takeUp(partiesTo(due))
	for i, h := range due {
		prefetchTraders(parties[2*i:], itself)
		prefetchTraders(parties[2*i+1:], itself)
		d.handOver(h, parties[2*i], parties[2*i+1])
		deficit = deficit.Add(h.insured).Add(h.haircut)
	}
	d.unsettled = d.waiting.Len() > 0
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

// partiesTo lists the taker and then the maker of each handover.
func partiesTo(due []*handover) []unit.Address {
	parties := make([]unit.Address, 0, 2*len(due))
	for _, h := range due {
		parties = append(parties, h.taker, h.maker)
	}
	return parties
}

// handOver makes one planned fill, between its taker and its maker.
func (d *Draft) handOver(h *handover, from, to *Trader) {
	m := &d.markets[h.market]
	m.paidIn = m.paidIn.Sub(h.insured)
	m.insuranceUsed += h.insured.Micros()
	d.insurance = d.insurance.Sub(h.insured)
	share := h.insured.Add(h.haircut)

	taker := from.stake(h.market)
	maker := to.stake(h.market)
	side := taker.position.ClosingSide()
	takerFee := d.closeAndCharge(&taker, h.lots, share.Neg())
	makerFee := d.closeAndCharge(&maker, h.lots, h.haircut)
	d.recordDeleveraging(h.market, side, h.lots,
		block.Party{Account: h.taker, Fee: takerFee.Micros()},
		block.Party{Account: h.maker, Fee: makerFee.Micros()})
}

// closeAndCharge closes lots at the index, and takes charge from the pool. A negative charge first
// repays the pool's advance. What the pool cannot pay adds to its advance. It returns what it did take.
func (d *Draft) closeAndCharge(k *stake, lots unit.Lots, charge wide.Int) wide.Int {
	key := poolHolding(k.trader.address, &k.position).key()
	before, _ := d.advances.Get(key)
	due := charge.Add(before.amount)
	// A cross pool with an advance can have money: the margin of an isolated position that has just closed.
	// That must not repay the advance, or this fill would take more than its own haircut.
	most := wide.Max(charge, wide.Zero)
	paid := k.close(lots, k.market.index, wide.Min(due, most))
	k.store()
	d.advanced = d.advanced.Add(charge.Sub(paid))
	if paid == due {
		d.advances.Delete(key)
	} else {
		d.advances.Set(key, advance{due.Sub(paid)})
	}
	return paid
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

// AppendTo encodes a.
func (a advance) AppendTo(b []byte) []byte { return a.amount.Append(b) }

// AppendTo encodes h.
func (h *handover) AppendTo(b []byte) []byte {
	b = append(b, h.taker[:]...)
	b = append(b, h.maker[:]...)
	b = wire.AppendUint(b, h.market)
	b = wire.AppendInt(b, h.lots)
	b = h.insured.Append(b)
	return h.haircut.Append(b)
}

func readHandover(r *wire.Reader) *handover {
	h := new(handover)
	r.Fill(h.taker[:])
	r.Fill(h.maker[:])
	h.market = wire.Uint[unit.Market](r)
	h.lots = wire.Int[unit.Lots](r)
	h.insured = wide.Read(r)
	h.haircut = wide.Read(r)
	return h
}
