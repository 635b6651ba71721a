package checker

// This file is docs/trading/fees.md. The lab opens no subaccounts, so each account is its own owner.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (l *accounts) today() unit.Time { return l.time / (24 * 3600 * unit.Second) }

func (l *accounts) debit(a *account, amount unit.Micros) {
	a.balance -= amount
	l.payers = append(l.payers, a)
}

// countVolume ends a block. An account that a payment has emptied is closed, and loses its volume.
func (l *accounts) countVolume(fills []block.Fill) {
	for _, a := range l.payers {
		if l.totalEquity(a) == 0 {
			a.volume = nil
		}
	}
	l.payers = nil
	if len(l.feeTiers) == 0 {
		return
	}
	// The rates go by the volumes from before the block, so all fills are judged before any is added.
	for _, f := range slices.DeleteFunc(slices.Clone(fills), l.earnsNoVolume) {
		for _, a := range []*account{l.account(f.Maker.Account), l.account(f.Taker.Account)} {
			if a.volume == nil {
				a.volume = map[unit.Time]unit.Micros{}
			}
			a.volume[l.today()] += unit.Micros(f.Size) * l.markets[f.Market].value(f.Price)
		}
	}
}

func (l *accounts) earnsNoVolume(f block.Fill) bool {
	if !f.HasBothOrders() || int(f.Market) >= l.listed {
		return true
	}
	m := &l.markets[f.Market]
	return l.makerRate(m, f.Maker.Account) == -l.takerRate(m, l.volumeOf(f.Taker.Account))
}

func (l *accounts) volumeOf(address unit.Address) (sum unit.Micros) {
	for day, traded := range l.account(address).volume {
		if day >= l.today()-genesis.VolumeDays {
			sum += traded
		}
	}
	return sum
}

// lowestRates are the lowest of the market's and of all the tiers that a volume reaches.
func (l *accounts) lowestRates(m *market, volume unit.Micros) (maker, taker unit.Decimal) {
	maker, taker = m.MakerFee, m.TakerFee
	for _, tier := range l.feeTiers {
		if volume >= tier.Volume {
			maker, taker = min(maker, tier.MakerFee), min(taker, tier.TakerFee)
		}
	}
	return maker, taker
}

func (l *accounts) takerRate(m *market, volume unit.Micros) unit.Decimal {
	_, rate := l.lowestRates(m, volume)
	return max(rate, -m.MakerFee)
}

func (l *accounts) makerRate(m *market, address unit.Address) unit.Decimal {
	rate, _ := l.lowestRates(m, l.volumeOf(address))
	return max(rate, -l.takerRate(m, genesis.MaxMoney))
}
