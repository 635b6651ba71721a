package block

// From protocol 4 a report also names the seats whose votes its validator has not been getting. Readers of earlier releases
// refuse a report with any further field, and take a price below 1 for none. So those seats follow the prices, as negative ones.

import (
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// NameSilent adds seats after p's prices, as far as there is room. They must be in order.
func (p *Report) NameSilent(seats []unit.Validator) {
	for _, seat := range seats[:min(len(seats), genesis.MaxMarkets-len(p.Prices))] {
		p.Prices = append(p.Prices, -1-unit.Ticks(seat))
	}
}

// Priced is how many of p's Prices come before the silent seats. No seat can be named twice, since they are in order.
func (p *Report) Priced() int {
	n := len(p.Prices)
	for last := unit.Ticks(-1 - genesis.MaxValidators); n > 0 && last < p.Prices[n-1] && p.Prices[n-1] < 0; n-- {
		last = p.Prices[n-1]
	}
	return n
}

// Silent lists the seats that p names, which need not exist.
func (p *Report) Silent() (seats []unit.Validator) {
	for _, named := range p.Prices[p.Priced():] {
		seats = append(seats, unit.Validator(-1-named))
	}
	return seats
}
