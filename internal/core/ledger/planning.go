package ledger

import (
	"sync"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// This file decides in which blocks a plan's fills are made. Those that one block has no room for wait in a table of the state.
//
// Before protocol 4, a large plan is written to that table over several blocks, and no fill is made until all of it is there. Nobody trades
// meanwhile, so nothing that the plan depends on can change, and it is the same from whichever of those blocks it is made.
// The state holds only how many it has had. The plan is kept beside the state, and one that was just loaded makes it again.

// A plan is all the fills of a settlement, in order.
type plan struct {
	list          []*handover
	bankruptPools int
}

// A sharedPlan is made once, for all the states and drafts of a settlement. It is safe for concurrent use.
type sharedPlan struct {
	once sync.Once
	*plan
}

// A plan's count of work decides in which block its fills begin, so these are rules of those protocols.
const (
	planWorkPerBlock = 1 << 21

	workPerPosition = 2  // for each open position of the exchange
	workToPlan      = 16 // each handover
	workToWrite     = 8  // each handover
)

// writtenBy is how many of a plan's handovers the state holds after so many blocks.
func (d *Draft) writtenBy(p *plan, blocks uint32) int {
	all := len(p.list)
	if d.protocol >= genesis.Protocol4 || max(p.bankruptPools, all) <= block.MaxMatches {
		return all
	}
	work := int64(blocks)*planWorkPerBlock - workPerPosition*d.parent.directory.openPositions() - workToPlan*int64(all)
	return int(min(max(work, 0)/workToWrite, int64(all)))
}

// advancePlan does one block's work on the plan, and returns the handovers that are due.
func (d *Draft) advancePlan() (due []*handover) {
	d.plan.once.Do(func() { d.plan.plan = d.planSettlement(d.parent.directory, d.parentsSurvey().suspects) })
	all := d.plan.list
	d.planningBlocks++
	written := d.writtenBy(d.plan.plan, d.planningBlocks)
	next := d.waiting.Len()
	if written == len(all) {
		due = all[:min(d.settlementShare(), len(all))]
		d.planningBlocks, d.plan = 0, nil
		for place := range min(next, len(due)) {
			d.waiting.Delete(numberKey(uint64(place)))
		}
		next = max(next, len(due))
	}
	for place := next; place < written; place++ {
		d.waiting.Set(numberKey(uint64(place)), all[place])
	}
	return due
}

// takeWaitingHandovers removes from the table as many as one block can make.
func (d *Draft) takeWaitingHandovers() (due []*handover) {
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
