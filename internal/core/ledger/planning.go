package ledger

import (
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/protocol/block"
)

// This file spreads the making of a settlement's plan over as many blocks as it needs.
//
// No fill's amount is final until the whole plan is, so no fill is made until then. Meanwhile the exchange
// is settling and nobody trades, so nothing that the plan depends on can change: prices, positions, balances, the fund and its limits.
// So the plan is the same from whichever of those blocks it is begun. The state holds only how many blocks
// it has had. The planner's progress is kept beside the state, and one that was just loaded does that work again.
//
// The finished plan is then written to the state, a part in each block, since the first fill changes what it was made from.
//
// A plan whose fills fit in one block is made at once, however many positions there are to rank. A settling block liquidates
// nobody, so in a falling market each move would otherwise bankrupt one more due pool, and the exchange would never cease to settle.

// Work is counted in units of roughly equal time. The plan's total decides in which block its fills begin, so these are rules.
const (
	planWorkPerBlock = 1 << 21

	workPerPosition = 2 // to value and rank each open position of the exchange
	workToPlan      = 8 // each handover
	workToRefund    = 8 // for each handover, whether or not its refunds take that much
	workToWrite     = 8 // each handover
)

// A sharedPlan is the planner that all the states and drafts of one settlement use. It is safe for concurrent use.
// Its answers do not depend on how far other callers have taken it.
type sharedPlan struct {
	mu      sync.Mutex
	planner *planner // nil until the first call
}

// writtenWithin returns the handovers that so much work can plan and write, and whether those are all.
func (s *sharedPlan) writtenWithin(d *Draft, suspects func() []addressedAccount, work int64) (written []*handover, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.planner == nil {
		frozen := d.head
		frozen.markets = slices.Clone(d.markets)
		s.planner = newPlanner(&frozen, d.parent.directory, suspects())
	}
	p := s.planner
	for !p.finished && (p.work <= work || p.mayFitOneBlock()) {
		p.step()
	}
	if p.mayFitOneBlock() {
		return p.handovers, true
	}
	if p.work > work {
		return nil, false
	}
	count := min((work-p.work)/workToWrite, int64(len(p.handovers)))
	return p.handovers[:count], count == int64(len(p.handovers))
}

// mayFitOneBlock is true until the plan is known to have more fills than a block holds. Each bankrupt pool takes at least one.
func (p *planner) mayFitOneBlock() bool {
	return max(p.bankruptFound, len(p.handovers)) <= block.MaxMatches
}

// advancePlan does one block's work on the plan. If that has no planner yet, suspects must include every bankrupt account.
func (d *Draft) advancePlan(suspects func() []addressedAccount) {
	d.planningBlocks++
	written, all := d.plan.writtenWithin(d, suspects, int64(d.planningBlocks)*planWorkPerBlock)
	for place := d.waiting.Len(); place < len(written); place++ {
		d.waiting.Set(numberKey(uint64(place)), written[place])
	}
	if all {
		d.planningBlocks = 0
		d.plan = nil
	}
}

// takeHandovers removes from the plan as many as one block can make.
func (d *Draft) takeHandovers() (due []*handover) {
	var keys [][]byte
	for key, h := range d.waiting.Range(nil) {
		if len(due) == d.settlementShare() {
			break
		}
		keys = append(keys, key)
		due = append(due, h)
	}
	for _, key := range keys {
		d.waiting.Delete(key)
	}
	return due
}
