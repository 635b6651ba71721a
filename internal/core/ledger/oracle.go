package ledger

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// report is a validator's latest prices, as the state keeps them.
type report struct{ block.Report }

func (p *report) AppendTo(b []byte) []byte { return p.Append(b) }

// LatestReports is each validator's last committed report, or nil if it has none. The caller must not change them.
func (s *State) LatestReports() []*block.Report {
	reports := make([]*block.Report, s.lanes())
	for _, p := range s.reports.Range(nil) {
		reports[p.Validator] = &p.Report
	}
	return reports
}

// takeReports keeps the usable reports, in the state and in the body.
func (d *Draft) takeReports(reports []block.Report) {
	for _, p := range reports {
		if d.usable(&p) {
			p.Prices = slices.Clone(p.Prices)
			d.reports.Set(numberKey(uint64(p.Validator)), &report{p})
			d.body.Reports = append(d.body.Reports, p)
		}
	}
}

func (d *Draft) usable(p *block.Report) bool {
	taken := d.body.Reports
	if !d.hasOpenLane(p.Validator) || len(taken) > 0 && p.Validator <= taken[len(taken)-1].Validator {
		return false
	}
	if last, ok := d.reports.Get(numberKey(uint64(p.Validator))); ok && p.Time <= last.Time {
		return false
	}
	// A validator may not yet have heard of a listing, or may price one that is still pending.
	priced := len(p.Prices)
	if d.protocol >= genesis.Protocol4 {
		priced = p.Priced()
	}
	isOfSomeCharter := priced >= len(d.Genesis().Markets) && priced <= len(d.charters.Newest().Markets)
	return isOfSomeCharter && d.recent(p) && p.Time <= d.time+d.rules.NonceAhead
}

func (d *Draft) recent(p *block.Report) bool { return p.Time >= d.time-d.rules.ReportLife }

// reportedPrices is the median of the recent reports for each market. It is 0 if they are too few, or a decree is about to fix the price.
func (d *Draft) reportedPrices() []unit.Ticks {
	prices := make([]unit.Ticks, len(d.markets))
	var recent []*report
	for _, p := range d.reports.Range(nil) {
		if d.recent(&p.Report) {
			recent = append(recent, p)
		}
	}
	quorum, votes := d.genesis.Validators.Quorum(), make([]vote, 0, len(recent))
	for i := range d.markets {
		votes = votes[:0]
		for _, p := range recent {
			if i < len(p.Prices) && p.Prices[i] > 0 {
				votes = append(votes, vote{p.Prices[i], d.genesis.Validators.PowerOf(p.Validator)})
			}
		}
		if price, ok := median(votes, quorum); ok && !d.awaitsSettlement(i) {
			prices[i] = price
		}
	}
	return prices
}

// updateIndexes sets each market's index from the recent reports, or marks it stale.
func (d *Draft) updateIndexes() {
	for i, index := range d.reportedPrices() {
		m := &d.markets[i]
		m.stale = index == 0
		if m.spec.IsSettled() {
			m.fixIndex()
		} else if !m.stale {
			m.opened = true
			m.setIndex(index)
		}
		if d.FiresTriggers(unit.Market(i)) {
			m.notePeaks(d.time)
		}
	}
}

type vote struct {
	price unit.Ticks
	power int64
}

// median is the lowest price with half the votes' power at or below it, if they
// make a quorum. The faulty are less than half of any quorum, so it lies
// between two honest prices.
func median(votes []vote, quorum int64) (unit.Ticks, bool) {
	var total int64
	for _, v := range votes {
		total += v.power
	}
	if total < quorum {
		return 0, false
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.price, b.price) })
	i := 0
	for below := votes[0].power; 2*below < total; below += votes[i].power {
		i++
	}
	return votes[i].price, true
}
