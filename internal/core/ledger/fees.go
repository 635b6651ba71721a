package ledger

// This file keeps the volume that decides an owner's fee tier. Package genesis has each tier's rates.
//
// No rate is above its market's. So the book tests resting orders by the market's rate, and a change of tier ends none.

import (
	"math"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxDailyVolume is over $300 billion, and low enough that no sum of days overflows.
const maxDailyVolume unit.Micros = math.MaxInt64 / (2 * (genesis.VolumeDays + 1))

// A volume is what an owner and its subaccounts have traded while the network had tiers. Nil is none. A State's are immutable.
type volume struct {
	lastDay unit.Time                           // in days since 1970
	byAge   [genesis.VolumeDays + 1]unit.Micros // lastDay's comes first
}

// asOf is v with the day of that time as its last.
func (v *volume) asOf(now unit.Time) (aged volume) {
	aged.lastDay = now / day
	if v == nil {
		return aged
	}
	if age := aged.lastDay - v.lastDay; age >= 0 && age <= genesis.VolumeDays {
		copy(aged.byAge[age:], v.byAge[:])
	}
	return aged
}

func (v *volume) total(now unit.Time) (sum unit.Micros) {
	for _, traded := range v.asOf(now).byAge {
		sum += traded
	}
	return sum
}

func (v *volume) append(b []byte) []byte {
	b = wire.AppendInt(b, v.lastDay)
	for _, traded := range v.byAge {
		b = wire.AppendInt(b, traded)
	}
	return b
}

func readVolume(r *wire.Reader) *volume {
	v := &volume{lastDay: wire.Int[unit.Time](r)}
	for age := range v.byAge {
		v.byAge[age] = wire.Int[unit.Micros](r)
	}
	return v
}

// volumeOf is nil for an owner that has no account.
func (s *State) volumeOf(owner unit.Address) *volume {
	if a := s.directory.peek(owner, new(Account)); a != nil {
		return a.volume
	}
	return nil
}

// feeTier goes by the blocks before this one, so no trade that is rolled back can have changed it.
func (t *Trader) feeTier() int {
	d := t.draft
	if len(d.genesis.FeeTiers) > 0 && !t.knowsTier {
		t.tier, t.knowsTier = uint8(d.genesis.FeeTiers.Reached(d.parent.volumeOf(t.Owner()).total(d.time))), true
	}
	return int(t.tier)
}

func (s *stake) makerFee() unit.Decimal {
	return s.trader.draft.genesis.FeeTiers.MakerFee(s.market.spec, s.trader.feeTier())
}

func (s *stake) takerFee() unit.Decimal {
	return s.trader.draft.genesis.FeeTiers.TakerFee(s.market.spec, s.trader.feeTier())
}

// countVolume adds the block's trades to their owners' volumes. It leaves out those by which a tier could be had with no risk
// or for nothing: trades within one owner's accounts, and those whose two fees cancel out.
func (d *Draft) countVolume() {
	if len(d.genesis.FeeTiers) == 0 {
		return
	}
	for i := range d.fills {
		f := &d.fills[i]
		spec := d.markets[f.Market].spec
		if !f.HasBothOrders() || d.feesCancelOut(f, spec) {
			continue
		}
		if maker, taker := d.Trader(f.Maker.Account).Owner(), d.Trader(f.Taker.Account).Owner(); maker != taker {
			value := min(wide.Product(f.Size, margin.LotValue(spec, f.Price)).Micros(), maxDailyVolume)
			d.addVolume(maker, value)
			d.addVolume(taker, value)
		}
	}
}

// feesCancelOut goes by the rates and not by the sums, which are rounded.
func (d *Draft) feesCancelOut(f *block.Fill, spec *genesis.Market) bool {
	if d.protocol < genesis.Protocol3 {
		return spec.MakerFee+spec.TakerFee == 0
	}
	tiers, maker, taker := d.genesis.FeeTiers, d.Trader(f.Maker.Account), d.Trader(f.Taker.Account)
	return tiers.MakerFee(spec, maker.feeTier())+tiers.TakerFee(spec, taker.feeTier()) == 0
}

func (d *Draft) addVolume(owner unit.Address, value unit.Micros) {
	t := d.Trader(owner)
	if t == nil {
		return
	}
	t.editFields()
	a := &t.own
	if !t.ownsVolume {
		a.volume, t.ownsVolume = new(a.volume.asOf(d.time)), true
	}
	a.volume.byAge[0] = min(a.volume.byAge[0]+value, maxDailyVolume)
}
