package genesis

import (
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Market is one perpetual contract.
type Market struct {
	Name              string       `json:"name"`
	Tick              unit.Micros  `json:"tick"`  // price step, per contract
	Lot               unit.Decimal `json:"lot"`   // size step, in contracts
	Price             unit.Micros  `json:"price"` // the index until validators report one
	InitialMargin     unit.Decimal `json:"initial_margin"`
	MaintenanceMargin unit.Decimal `json:"maintenance_margin"`
	Band              unit.Decimal `json:"band"`      // how far from the index a trade may be, as a share of it
	MakerFee          unit.Decimal `json:"maker_fee"` // negative for a rebate
	TakerFee          unit.Decimal `json:"taker_fee"`

	// Tiers raise both margins for the part of a position that is above a size.
	Tiers []Tier `json:"tiers,omitempty"`
	// MinMargin is the least maintenance margin of a position, and half its least initial
	// margin. Closing a position takes room in a block, so none may be almost free to hold.
	MinMargin unit.Micros `json:"min_margin"`
	// OpenInterestCap is the value of all long positions, at the index, beyond which
	// no trade may add to them. It bounds what a wrong index can move between traders.
	OpenInterestCap unit.Micros `json:"open_interest_cap"`
	// InsurancePerDay is the most that the insurance fund pays toward this market's
	// bankruptcies at once. What it has paid is available again over a day.
	InsurancePerDay unit.Micros `json:"insurance_per_day"`

	// Only a decree sets the rest.
	Scheduled  []Margins  `json:"-"` // in the order of their times; see AsOf
	Settlement unit.Ticks `json:"-"` // the price at which it has been settled, or 0
}

// A Tier gives the margins of the part of a position that is worth more than Above.
type Tier struct {
	Above             unit.Micros  `json:"above"`
	InitialMargin     unit.Decimal `json:"initial_margin"`
	MaintenanceMargin unit.Decimal `json:"maintenance_margin"`
}

// NewMarket is a market with ordinary margins and fees. It has no tiers and the
// highest cap: those depend on how deep the coin's spot markets are.
func NewMarket(name string, tick unit.Micros, lot unit.Decimal, price unit.Micros) Market {
	return Market{
		Name: name, Tick: tick, Lot: lot, Price: price,
		InitialMargin: 50_000, MaintenanceMargin: 25_000, Band: 100_000,
		MakerFee: 100, TakerFee: 350,
		MinMargin: unit.USD, OpenInterestCap: MaxMoney, InsurancePerDay: 1000 * unit.USD,
	}
}

// StepValue is the value of one lot at a price of one tick. Validate sees that it is whole.
func (m *Market) StepValue() unit.Micros { return m.Tick * unit.Micros(m.Lot) / unit.Million }

// StartPrice is Price in ticks.
func (m *Market) StartPrice() unit.Ticks { return unit.Ticks(m.Price / m.Tick) }

// MaxPrice is the highest price of an order or of the index.
func (m *Market) MaxPrice() unit.Ticks { return unit.Ticks(MaxLotValue / m.StepValue()) }

// MaxLeverage is the highest that an account may choose.
func (m *Market) MaxLeverage() int64 { return int64(unit.Million / m.InitialMargin) }

// Notional is the value of size at price. It reports false on overflow, since
// both numbers come from a trader and a wrapped product would mint collateral.
func (m *Market) Notional(price unit.Ticks, size unit.Lots) (unit.Micros, bool) {
	steps, ok := unit.Mul(int64(price), int64(size))
	value, fits := unit.Mul(unit.Micros(steps), m.StepValue())
	return value, ok && fits
}

// ParsePrice reads a price in dollars.
func (m *Market) ParsePrice(s string) (unit.Ticks, error) {
	n, err := unit.ParseSteps(s, int64(m.Tick))
	if err != nil {
		return 0, refusal.Errorf(refusal.OffTick, "%s price: %v", m.Name, err)
	}
	return unit.Ticks(n), nil
}

// ParseSize reads a size in contracts.
func (m *Market) ParseSize(s string) (unit.Lots, error) {
	n, err := unit.ParseSteps(s, int64(m.Lot))
	if err != nil {
		return 0, refusal.Errorf(refusal.BadSize, "%s size: %v", m.Name, err)
	}
	return unit.Lots(n), nil
}

// FormatPrice writes a price in dollars.
func (m *Market) FormatPrice(p unit.Ticks) string { return unit.FormatSteps(int64(p), int64(m.Tick)) }

// FormatSize writes a size in contracts.
func (m *Market) FormatSize(s unit.Lots) string { return unit.FormatSteps(int64(s), int64(m.Lot)) }
