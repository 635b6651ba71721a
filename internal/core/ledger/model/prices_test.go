package model

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// begin is steps 1 to 3 of a block: the sections "Index prices" and "Funding".
func (x *exchange) begin(height unit.Height, now unit.Time, reports []block.Report, impacts []block.Impact) {
	start, before := unit.TimeOf(x.g.Time), x.time
	firstIn := func(span unit.Time) bool { return (now-start)/span != (before-start)/span }
	x.height, x.time, x.beginsHour = height, now, firstIn(hour)
	bands := make([]num, len(x.markets)) // a leap is judged by the last block's
	for id, m := range x.markets {
		bands[id] = of(m.index).mul(rate(m.Band)).floor()
	}
	x.isSettling = x.settlement != nil
	if pause := x.g.Rules.WithdrawalPause; x.isSettling && pause > 0 {
		x.periodsSkipped += (now-start)/pause - (before-start)/pause
	}
	x.amend()
	for _, a := range x.accounts {
		isEmpty := a.flat() && a.balance.sign() == 0
		a.emptied = x.seen.count(isEmpty && firstIn(24*3600*unit.Second), "account: empty as a day begins")
	}

	weight := of(min(now-before, x.g.Rules.FundingInterval/60) / unit.Millisecond)
	for id, m := range x.markets {
		if !m.stale {
			var impact block.Impact // the witnesses' word, which the matcher's own model checks
			if i := slices.IndexFunc(impacts, func(p block.Impact) bool { return int(p.Market) == id }); i >= 0 {
				impact = impacts[i]
			}
			x.sample(m, of(impact.Bid), of(impact.Ask), weight)
		}
	}
	for _, r := range reports {
		dated := now-x.g.Rules.ReportLife <= r.Time && r.Time <= now+x.g.Rules.NonceAhead
		priced := len(r.Prices) - len(silentIn(r))
		if dated && priced >= markets && priced <= len(x.markets) && r.Time > x.reports[r.Validator].Time {
			x.reports[r.Validator] = r
		}
	}
	for id, m := range x.markets {
		m.insured = m.insured.sub(accrued(of(m.InsurancePerDay), now-before, 24*hour)).max(zero)
		was := *m
		x.reprice(m, id)
		if x.isSettling {
			allowed := of(was.index).mul(rate(m.MaintenanceMargin)).floor()
			was.stale = was.stale || m.stale || x.seen.count(allowed.less(of(m.index-was.index).abs()), "settling: a market drifts")
			*m = was
			continue
		}
		if interval := x.g.Rules.FundingInterval; now/interval != before/interval && !m.stale {
			due := (before/interval + 1) * interval
			x.payFunding(m, min(interval, due-start))
		}
		m.move = m.v.sub(was.v).sub(m.fundingTotal().sub(was.fundingTotal()))
		if was.opened && bands[id].mul(of(2)).less(of(m.index-was.index).abs()) {
			x.pausedUntil = now + x.g.Rules.WithdrawalPause
		}
		if pause := x.g.Rules.WithdrawalPause; was.opened && pause > 0 {
			period := (now-start)/pause - x.periodsSkipped
			m.recent = append(slices.Clone(m.recent), pastIndex{was.index, period})
			m.recent = slices.DeleteFunc(m.recent, func(p pastIndex) bool { return p.period < period-1 })
		}
	}
	faded := accrued(x.hourlyLimit(), now-before, hour).min(x.outflow.abs())
	x.outflow = x.outflow.sub(faded.mul(of(x.outflow.sign())))
}

const hour = 3600 * unit.Second

func accrued(amount num, elapsed, period unit.Time) num {
	return amount.mul(of(min(elapsed, period))).div(of(period)).floor()
}

func (x *exchange) hourlyLimit() num {
	return x.custody.add(x.outflow).mul(rate(x.g.Rules.WithdrawalShare)).floor().max(of(x.g.Rules.WithdrawalFloor))
}

func (x *exchange) sample(m *market, bid, ask, weight num) {
	index, sample := of(m.index), zero
	clamp := func(gap num) num { return million.mul(gap).div(index).floor().min(of(x.g.Rules.MaxPremium)) }
	if index.less(bid) {
		sample = clamp(bid.sub(index))
	} else if ask.sign() > 0 && ask.less(index) {
		sample = clamp(index.sub(ask)).neg()
	}
	m.samples = append(m.samples, [2]num{sample, weight})
}

// premium is that of the samples so far, in millionths.
func (m *market) premium() num {
	var sum, weights num
	for _, sample := range m.samples {
		sum = sum.add(sample[0].mul(sample[1]))
		weights = weights.add(sample[1])
	}
	return sum.abs().div(weights.max(one)).floor().mul(of(sum.sign()))
}

func (x *exchange) payFunding(m *market, paidFor unit.Time) {
	premium := m.premium()
	premium = premium.abs().mul(of(paidFor)).div(of(x.g.Rules.FundingInterval)).floor().mul(of(premium.sign())).div(million)
	m.funded = m.funded.add(m.v.mul(premium).mul(of(x.g.Rules.FundingInterval)).div(of(x.g.Rules.FundingPeriod)))
	m.samples = nil
	x.seen.count(premium.sign() > 0, "funding: longs pay")
	x.seen.count(premium.sign() < 0, "funding: shorts pay")
}

func (x *exchange) reprice(m *market, id int) {
	if m.IsSettled() {
		m.opened, m.stale, m.samples = true, false, nil
		x.setIndex(m, m.Settlement)
		return
	}
	var prices []unit.Ticks // one for each unit of power
	var total int
	for v, validator := range x.g.Validators {
		total += int(validator.Power)
		if r, ok := x.reports[unit.Validator(v)]; ok && x.time-r.Time <= x.g.Rules.ReportLife && id < len(r.Prices) && r.Prices[id] > 0 {
			prices = append(prices, slices.Repeat(r.Prices[id:id+1], int(validator.Power))...)
		}
	}
	m.stale = 3*len(prices) <= 2*total || x.awaitsSettlement(m)
	if x.seen.count(m.stale, "price: stale") {
		return
	}
	m.opened = true
	slices.Sort(prices)
	index := min(prices[(len(prices)-1)/2], m.highest())
	x.seen.count(index <= m.index/10, "price: falls 90%")
	x.seen.count(index >= m.index*10, "price: rises tenfold")
	x.seen.count(index == 1, "price: one tick")
	x.seen.count(index == m.highest(), "price: the highest")
	x.setIndex(m, index)
}
