package health

import "github.com/halyard-exchange/halyard/protocol/unit"

// Venue is the money and the risk that this node's ledger shows.
type Venue struct {
	Custody           unit.Micros `json:"custody"`
	Insurance         unit.Micros `json:"insurance_fund"`
	Treasury          unit.Micros `json:"treasury"`
	WithdrawalRoom    unit.Micros `json:"withdrawal_room"`
	WithdrawalsPaused bool        `json:"withdrawals_paused"`
	// OpenInterest has the markets that are not settled.
	OpenInterest []OpenInterest `json:"open_interest"`
}

// OpenInterest is that of one market, at its index.
type OpenInterest struct {
	Market string      `json:"market"`
	Value  unit.Micros `json:"value"`
	Cap    unit.Micros `json:"cap"`
}

func dollars(amount unit.Micros) float64 { return float64(amount) / float64(unit.USD) }

func (e exporter) venue(v Venue) {
	e.gauge("custody_dollars", "Deposits less withdrawals.", dollars(v.Custody))
	e.gauge("insurance_fund_dollars", "The insurance fund.", dollars(v.Insurance))
	e.gauge("treasury_dollars", "The treasury.", dollars(v.Treasury))
	e.gauge("withdrawal_room_dollars", "What may be withdrawn now, under the hourly limit.", dollars(v.WithdrawalRoom))
	e.gauge("withdrawals_paused", "1 if withdrawals are paused, after a leap of an index or a large bankruptcy.", oneIf(v.WithdrawalsPaused))
	for _, m := range v.OpenInterest {
		e.gauge("open_interest_dollars", "A market's long positions, at its index.", dollars(m.Value), "market", m.Market)
		e.gauge("open_interest_cap_dollars", "The most that trades may take that to.", dollars(m.Cap), "market", m.Market)
	}
}
