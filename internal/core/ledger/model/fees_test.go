package model

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file is docs/trading/fees.md.

type pastTrade struct {
	height unit.Height
	time   unit.Time
	value  num
}

func (t *traffic) feeChanges() charter.FeeChanges {
	step := pick[unit.Micros](t.dice, 1, 1000, 1_000_000) * unit.USD
	tiers := genesis.FeeTiers{{Volume: step, MakerFee: 50, TakerFee: 300}, {Volume: 30 * step, MakerFee: -80, TakerFee: 90}}[:pick(t.dice, 0, 1, 2, 2)]
	return charter.FeeChanges{Tiers: &tiers, Withdrawal: new(pick(t.dice, 0, t.x.g.Rules.MinDeposit-1))}
}

// countTrade may be given copies of the two accounts, which are about to replace them.
func (x *exchange) countTrade(m *market, maker, taker *account, value num) {
	if len(x.g.FeeTiers) == 0 || maker.owner == taker.owner || m.MakerFee == -m.TakerFee {
		return
	}
	if x.seen.count(x.makerRate(m, maker.address) == -x.takerRate(m, x.volume(taker.address)), "decree: two tiers' fees cancel out") {
		return
	}
	for _, party := range []*account{maker, taker} {
		if party.owner != party.address {
			party = x.accounts[party.owner]
		}
		if party != nil {
			party.traded = append(slices.Clip(party.traded), pastTrade{x.height, x.time, value})
		}
	}
}

// volume is that of an account's owner.
func (x *exchange) volume(address unit.Address) (sum num) {
	a := x.accounts[address]
	if a == nil || x.accounts[a.owner] == nil {
		return zero
	}
	for _, past := range x.accounts[a.owner].traded {
		if past.height <= x.ended && past.time/day >= x.time/day-14 {
			sum = sum.add(past.value)
		}
	}
	return sum
}

func (x *exchange) takerRate(m *market, volume num) unit.Decimal {
	rate := m.TakerFee
	for _, tier := range x.g.FeeTiers {
		if !volume.less(of(tier.Volume)) {
			rate = min(rate, tier.TakerFee)
		}
	}
	return max(rate, -m.MakerFee)
}

func (x *exchange) makerRate(m *market, address unit.Address) unit.Decimal {
	rate, volume := m.MakerFee, x.volume(address)
	for _, tier := range x.g.FeeTiers {
		if !volume.less(of(tier.Volume)) {
			rate = min(rate, tier.MakerFee)
		}
	}
	return max(rate, -x.takerRate(m, of(genesis.MaxMoney)))
}
