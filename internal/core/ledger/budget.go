package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Budget is how much work each lane may bring to the next block.
func (h *head) Budget() budget.Budget { return h.budget }

// hasFloors reports whether voters hold the cuts of this protocol to their floors, so that no rule here need guard a received cancel.
func (h *head) hasFloors() bool { return floor.Binds(h.protocol) }

// CancelOnly reports whether nothing may take liquidity in this block.
func (h *head) CancelOnly() bool { return h.mode.CancelOnly }

// LastGap is the time of the last cut that came after a halt or a slow block, or 0.
func (h *head) LastGap() unit.Time { return h.mode.LastGap() }

// NextGapMayBeSlow reports whether a long gap after this block could count as a slow block, and not as a halt.
func (h *head) NextGapMayBeSlow() bool { return h.mode.MayBeSlow(h.time) }

// Reopening reports whether this block comes so soon after a halt or cancel-only blocks that makers may not have quoted again.
func (h *head) Reopening() bool { return h.mode.Reopening(h.time) }

// sliceReportAge is how old the reports may be that let a reopening block take slices.
const sliceReportAge = unit.Second

// SlicesWait reports whether this block leaves the slices of TWAPs to a later one. With floors it never does.
//
// The first cuts after a stall may read none of its cancels. No taker can pass those, since a cut that reads a fresh batch
// must read the old ones too. A slice goes by the clock alone, so it waits for a fresh report that is surely honest.
func (d *Draft) SlicesWait() bool {
	if d.protocol < genesis.Protocol2 || d.hasFloors() || !d.Reopening() {
		return false
	}
	var power int64
	for _, p := range d.reports.Range(nil) {
		if p.Time >= d.time-sliceReportAge {
			power += d.genesis.Validators.PowerOf(p.Validator)
		}
	}
	return power < d.genesis.Validators.OneHonest()
}

// ForcedLimit is the worst price at which an order that nobody has just sent may trade in this block, given its own limit.
// While the book reopens, the best bid may be a stranger's that stands far from the index.
func (h *head) ForcedLimit(market unit.Market, side unit.Side, own unit.Ticks) unit.Ticks {
	if limit := h.ReopeningLimit(market, side); h.Reopening() && side.Accepts(own, limit) {
		return limit
	}
	return own
}

// ReopeningLimit is the worst price at which such an order may trade while the book reopens.
// It is half the maintenance margin from the index, so that the margin rule lets any pool that is not due reduce there.
func (h *head) ReopeningLimit(market unit.Market, side unit.Side) unit.Ticks {
	m := &h.markets[market]
	reach := m.shareOfIndex(m.spec.MaintenanceMargin) / 2
	if side == unit.Sell {
		return m.index - reach
	}
	return m.index + reach
}

// recentReports is each validator's report, or nil if it has none that still counts.
func (d *Draft) recentReports() []*block.Report {
	reports := make([]*block.Report, d.lanes())
	for _, p := range d.reports.Range(nil) {
		if d.recent(&p.Report) {
			reports[p.Validator] = &p.Report
		}
	}
	return reports
}

// chooseMode decides, from the reports and the cut, whether the block is cancel-only.
func (d *Draft) chooseMode() {
	step := budget.Step{
		Terms: d.charters.WithAllSeats(d.charter), Height: d.height, Last: d.parent.time, Now: d.time,
		Reports: d.recentReports(), Carried: d.body.Reports, Read: d.lanesRead(),
		HeedsBacklogs: d.protocol >= genesis.Protocol5,
	}
	if d.hasFloors() {
		d.mode = d.mode.Next(step)
	} else {
		d.mode = d.mode.NextByReports(step)
	}
}

// lanesRead lists the validators in whose lanes the block's cut has moved on.
func (d *Draft) lanesRead() (read []unit.Validator) {
	for i, before := range d.parent.NextCut() {
		if i < len(d.cut) && d.cut[i] != before {
			read = append(read, unit.Validator(i))
		}
	}
	return read
}

// Charge records what each lane carried in this block. It must come before Seal.
// A list that does not have one entry for each lane is ignored.
func (d *Draft) Charge(usage []block.Usage) {
	if len(usage) == d.parent.lanes() {
		d.body.Usage = slices.Clone(usage)
	}
}

// Witnessed is what a block's witnesses say that each lane carried.
// It is nil for the blocks that have no witnesses: a reset, and an empty block, whose Result is nil.
func (r *Result) Witnessed() []block.Usage {
	if r == nil || r.Header.Reset {
		return nil
	}
	return r.Body.Usage
}

// renewBudget works out the budget for the block after this one.
func (d *Draft) renewBudget() {
	loads := make([]*block.Load, d.lanes())
	for i, report := range d.recentReports() {
		if report != nil {
			loads[i] = &report.Load
		}
	}
	d.budget = d.budget.Next(d.genesis.Validators, loads, d.body.Usage, d.time-d.parent.time)
}
