package checker

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A market is the model of one market's index and funding, as docs/trading gives them.
type market struct {
	*genesis.Market
	index  unit.Ticks
	stale  bool
	opened bool        // it has had an index from the validators
	lot    unit.Micros // one lot's value at the index
	tiers  []tier      // at the index, lowest first; the first is the market's own margins

	// The lowest and highest index of each period of WithdrawalPause, by its number, and of the last two together.
	ranges map[unit.Time]priceRange
	recent priceRange

	awaitsSettlement                    bool // a decree has fixed a price that is not yet the index
	trades, closingFills, droppedOrders int  // see checkDecreesTookEffect

	openInterest unit.Lots
	move         unit.Micros // what a long lot gained when prices last changed
	paidIn       unit.Micros // fees and charges paid here, less what the fund has paid here
	insured      unit.Micros // what the fund has paid here, and may not yet pay again

	funding           unit.Micros // F
	accrued           big.Int     // F before it is divided and rounded
	premiums, samples int64       // since the last payment
}

func (m *market) moveTo(index unit.Ticks) {
	m.index, m.lot = index, m.value(index)
	m.tiers = []tier{{0, m.perLot(m.MaintenanceMargin), m.perLot(m.InitialMargin)}}
	for _, t := range m.Tiers {
		m.tiers = append(m.tiers, tier{unit.Lots(t.Above / m.lot), m.perLot(t.MaintenanceMargin), m.perLot(t.InitialMargin)})
	}
}

// A tier is the margins of each lot of a position beyond so many.
type tier struct {
	above                unit.Lots
	maintenance, initial unit.Micros
}

// tieredMargins is those of a position before the least margin is applied.
func (m *market) tieredMargins(lots unit.Lots, leverage uint16) (maintenance, initial unit.Micros) {
	var chosen unit.Micros // the initial margin of a lot at that leverage
	if leverage != 0 {
		chosen = (m.lot + unit.Micros(leverage) - 1) / unit.Micros(leverage)
	}
	for _, t := range slices.Backward(m.tiers) {
		within := max(0, lots-t.above)
		maintenance += unit.Micros(within) * t.maintenance
		initial += unit.Micros(within) * max(t.initial, chosen)
		lots -= within
	}
	return maintenance, initial
}

// mayLiquidate reports whether its positions may be liquidated or deleveraged for want of margin.
func (m *market) mayLiquidate() bool { return !m.stale && !m.IsSettled() }

// margins is those of a position of at least one lot.
func (m *market) margins(lots unit.Lots, leverage uint16) (maintenance, initial unit.Micros) {
	if m.IsSettled() {
		return 0, 0
	}
	maintenance, initial = m.tieredMargins(lots, leverage)
	return max(maintenance, m.MinMargin), max(initial, 2*m.MinMargin)
}

type priceRange struct{ low, high unit.Ticks }

// with is r widened to hold another. The zero range holds nothing.
func (r priceRange) with(o priceRange) priceRange {
	if r.low == 0 || o.low == 0 {
		return priceRange{max(r.low, o.low), max(r.high, o.high)}
	}
	return priceRange{min(r.low, o.low), max(r.high, o.high)}
}

// stoodAt records that the index was at price at some time in the present period.
func (m *market) stoodAt(price unit.Ticks, period unit.Time) {
	m.ranges[period] = m.ranges[period].with(priceRange{price, price})
	m.recent = m.ranges[period].with(m.ranges[period-1])
}

// volatility is the volatility margin of a position of that size.
func (m *market) volatility(size unit.Lots) unit.Micros {
	from := m.recent.high
	if size > 0 {
		from = m.recent.low
	}
	if from == 0 || m.IsSettled() {
		return 0
	}
	return unit.Micros(size) * (m.lot - m.value(from))
}

// value is one lot's worth at a price.
func (m *market) value(price unit.Ticks) unit.Micros { return unit.Micros(price) * m.StepValue() }

// perLot is a share of one lot's worth at the index, rounded up.
func (m *market) perLot(share unit.Decimal) unit.Micros { return shareOf(m.lot, share) }

// reach is how many ticks make up a share of the index.
func (m *market) reach(share unit.Decimal) unit.Ticks {
	return m.index * unit.Ticks(share) / unit.Million
}

// shareOf is ceil(amount × share), for either sign.
func shareOf(amount unit.Micros, share unit.Decimal) unit.Micros {
	product := times(-amount, share)
	return -unit.Micros(product.Div(product, big.NewInt(unit.Million)).Int64())
}

func times[A, B ~int64](a A, b B) *big.Int {
	product := big.NewInt(int64(a))
	return product.Mul(product, big.NewInt(int64(b)))
}

// scaled is floor(amount × part / whole), for whole above 0.
func scaled[A, B ~int64](amount A, part, whole B) A {
	product := times(amount, part)
	return A(product.Div(product, big.NewInt(int64(whole))).Int64())
}

func abs[N ~int64](n N) N { return max(n, -n) }

// sample adds the book's premium over the index to the interval's.
func (m *market) sample(impact block.Impact, most unit.Decimal, weight int64) {
	m.samples += weight
	if impact.Bid > m.index {
		m.premiums += weight * min(int64(most), int64(unit.Million*(impact.Bid-m.index)/m.index))
	} else if 0 < impact.Ask && impact.Ask < m.index {
		m.premiums -= weight * min(int64(most), int64(unit.Million*(m.index-impact.Ask)/m.index))
	}
}

func (m *market) payFunding(rules *genesis.Rules, paidFor unit.Time) {
	if m.samples > 0 {
		payment := times(m.value(m.index), m.premiums/m.samples*int64(paidFor)/int64(rules.FundingInterval))
		m.accrued.Add(&m.accrued, payment.Mul(payment, big.NewInt(int64(rules.FundingInterval))))
	}
	m.funding = unit.Micros(new(big.Int).Div(&m.accrued, times(rules.FundingPeriod, int64(unit.Million))).Int64())
	m.premiums, m.samples = 0, 0
}

// prices is the model of all markets.
type prices struct {
	*checker
	charters    charter.History
	rules       *genesis.Rules // of the block at hand
	markets     []market       // with those that are yet to be listed
	listed      int
	reports     []block.Report // each validator's latest
	time        unit.Time      // of the last cut
	paidUntil   unit.Time      // when funding last fell due
	marginsAt   unit.Time      // the markets have the margins of that time
	held        bool           // the last block could not close all bankrupt pools, so prices stand
	pausedUntil unit.Time      // of withdrawals

	feeTiers      genesis.FeeTiers
	withdrawalFee unit.Micros
}

// A sample of the premium weighs at most this part of the funding interval.
const heaviestSample = 60

func newPrices(c *checker) prices {
	g := c.allMarkets
	p := prices{
		charters: charter.Founding(c.Genesis), rules: &c.Genesis.Rules, listed: len(c.Genesis.Markets),
		checker: c, time: unit.TimeOf(g.Time), paidUntil: unit.TimeOf(g.Time),
		markets: make([]market, len(g.Markets)), reports: make([]block.Report, c.Workload.Seats()),
	}
	for i := range p.markets {
		p.markets[i] = market{Market: &g.Markets[i], stale: true, ranges: map[unit.Time]priceRange{}}
		p.markets[i].moveTo(g.Markets[i].StartPrice())
	}
	return p
}

// open samples the premium, sets the indexes and pays funding, as a block does first.
func (p *prices) open(b *contents) {
	rules, paidFor := &p.Genesis.Rules, p.fundingDue(b)
	weight := int64(min(b.Header.Time-p.time, rules.FundingInterval/heaviestSample) / unit.Millisecond)
	p.time = b.Header.Time
	for i := range b.Body.Reports {
		p.takeReport(b.height, &b.Body.Reports[i])
	}
	impacts := map[unit.Market]block.Impact{}
	for _, impact := range b.Body.Impacts {
		impacts[impact.Market] = impact
	}
	leaps := make([]unit.Ticks, len(p.markets)) // by the bands from before this block's charter
	for i := range p.markets {
		leaps[i] = 2 * p.markets[i].reach(p.markets[i].Band)
	}
	p.followCharters(b.height)
	for i := range unit.Market(p.listed) {
		m := &p.markets[i]
		if !m.stale && !m.IsSettled() {
			m.sample(impacts[i], p.rules.MaxPremium, weight)
		}
		if !p.held {
			p.move(b.height, i, paidFor, leaps[i])
		}
	}
}

// fundingDue is how much time a block pays funding for, if any.
func (p *prices) fundingDue(b *contents) (paidFor unit.Time) {
	interval, start := p.Genesis.Rules.FundingInterval, unit.TimeOf(p.Genesis.Time)
	if p.charters.ProtocolAt(b.height) >= genesis.Protocol4 {
		start = 0
	}
	lastDue := func(time unit.Time) unit.Time { return time - (time-start)%interval }
	if lastDue(b.Header.Time) > p.time {
		paidFor = lastDue(p.time) + interval - p.paidUntil
		p.paidUntil = lastDue(b.Header.Time)
	}
	return paidFor
}

// move sets a market's index, and pays its funding for so much time.
func (p *prices) move(h unit.Height, number unit.Market, paidFor unit.Time, leap unit.Ticks) {
	m, rules := &p.markets[number], &p.Genesis.Rules
	lot, funding, index, opened := m.lot, m.funding, m.index, m.opened
	p.setIndex(h, number)
	if !m.stale {
		m.opened = true
		if paidFor > 0 && !m.IsSettled() {
			m.payFunding(rules, paidFor)
		}
	}
	m.move = m.lot - lot - (m.funding - funding)
	if opened && rules.WithdrawalPause > 0 {
		period := (p.time - unit.TimeOf(p.Genesis.Time)) / rules.WithdrawalPause
		m.stoodAt(index, period)
		m.stoodAt(m.index, period)
	}
	if opened && abs(m.index-index) > leap {
		p.pausedUntil = p.time + rules.WithdrawalPause
	}
}

func (p *prices) takeReport(h unit.Height, r *block.Report) {
	g := p.charters.Newest()
	priced := len(r.Prices)
	if p.charters.ProtocolAt(h) >= genesis.Protocol4 {
		priced = r.Priced()
	}
	hasItsPrices := len(p.Genesis.Markets) <= priced && priced <= len(p.charters.Newest().Markets)
	good := int(r.Validator) < len(g.Validators) && hasItsPrices && r.Time > p.reports[r.Validator].Time &&
		p.time-g.Rules.ReportLife <= r.Time && r.Time <= p.time+g.Rules.NonceAhead &&
		signature.Verify(g.Validators[r.Validator].Node(), r.Message(g.ChainID), r.Signature)
	if p.expect(Index, good, h, "validator %d's price report of time %d is forged, malformed or out of date", r.Validator, r.Time) {
		p.reports[r.Validator] = *r
	}
}

// setIndex takes the median of the reports that count, and checks it against the honest ones.
func (p *prices) setIndex(h unit.Height, number unit.Market) {
	m, validators := &p.markets[number], p.charters.TermsAt(h).Validators
	if m.IsSettled() {
		m.stale = false
		m.moveTo(m.Settlement)
		return
	}
	var counted []*block.Report
	var honest []unit.Ticks
	var power, below int64
	for v := range p.reports {
		if validators.PowerOf(unit.Validator(v)) == 0 {
			continue
		}
		if r := &p.reports[v]; int(number) < len(r.Prices) && p.time-r.Time <= p.Genesis.Rules.ReportLife && r.Prices[number] > 0 {
			counted, power = append(counted, r), power+validators[v].Power
			if !p.chain.isLiar(v) {
				honest = append(honest, r.Prices[number])
			}
		}
	}
	if m.stale = 3*power <= 2*validators.Power() || m.awaitsSettlement; m.stale {
		return
	}
	slices.SortFunc(counted, func(a, b *block.Report) int { return cmp.Compare(a.Prices[number], b.Prices[number]) })
	for _, r := range counted {
		if below += validators[r.Validator].Power; 2*below >= power {
			m.moveTo(min(r.Prices[number], m.MaxPrice()))
			break
		}
	}
	if p.fails(Index, len(honest) > 0 && slices.Min(honest) <= m.index && m.index <= slices.Max(honest)) {
		p.broke(Index, h, "%s's index is %d, outside the honest reports %v", m.Name, m.index, honest)
	}
}
