package genesis

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on the fee tiers.
const (
	MaxFeeTiers = 16
	// VolumeDays is how many whole days of UTC count toward a tier, besides the present one.
	VolumeDays = 14
)

// FeeTiers lower the fees of owners who trade much. They are in order of rising volume.
type FeeTiers []FeeTier

// A FeeTier is the most that an owner pays in any market, once it has that much recent volume.
type FeeTier struct {
	Volume   unit.Micros  `json:"volume"`
	MakerFee unit.Decimal `json:"maker_fee"` // negative for a rebate
	TakerFee unit.Decimal `json:"taker_fee"`
}

// Reached is the number of the highest tier that a volume earns. The first is 1, and 0 means none.
func (ts FeeTiers) Reached(volume unit.Micros) int {
	if above := slices.IndexFunc(ts, func(t FeeTier) bool { return t.Volume > volume }); above >= 0 {
		return above
	}
	return len(ts)
}

// TakerFee is the rate of a tier in a market. It is never above the market's, and covers the market's own rebate.
func (ts FeeTiers) TakerFee(m *Market, tier int) unit.Decimal {
	if tier == 0 {
		return m.TakerFee
	}
	return max(min(m.TakerFee, ts[tier-1].TakerFee), -m.MakerFee)
}

// MakerFee is the rate of a tier in a market. It is never above the market's. A rebate is never above
// the lowest rate that any taker pays there, so no two accounts can gain by trading with each other.
func (ts FeeTiers) MakerFee(m *Market, tier int) unit.Decimal {
	if tier == 0 {
		return m.MakerFee
	}
	return max(min(m.MakerFee, ts[tier-1].MakerFee), -ts.TakerFee(m, len(ts)))
}

// Check reports the first thing wrong with the tiers. Its error wraps ErrInvalid.
func (ts FeeTiers) Check() error {
	return check(func(c *checker) {
		c.require(len(ts) <= MaxFeeTiers, "there are %d fee tiers; at most %d may be", len(ts), MaxFeeTiers)
		below := FeeTier{MakerFee: unit.Million / 100, TakerFee: unit.Million / 100}
		for i, t := range ts {
			name := fmt.Sprintf("fee tier %d's ", i+1)
			within(c, name+"volume", t.Volume, below.Volume+1, MaxMoney)
			within(c, name+"taker_fee", t.TakerFee, 0, below.TakerFee)
			// If a tier's trade with itself cost nothing, two owners could keep each other in it for free.
			within(c, name+"maker_fee", t.MakerFee, 1-t.TakerFee, below.MakerFee)
			below = t
		}
	})
}

// FeeShares are the shares of trading fees that go to others from protocol 4. They come out of the treasury's part, as far as that goes.
type FeeShares struct {
	Referrers  unit.Decimal // of what the traders whom they have referred pay
	Validators unit.Decimal
	Payees     []unit.Address // by seat, or zero where no decree has named one; never changed in place
}

// FeeShares are those in force. Until a decree says otherwise, referrers get a tenth and validators nothing.
func (g *Genesis) FeeShares() FeeShares {
	if g.Shares == nil {
		return FeeShares{Referrers: unit.Million / 10}
	}
	return *g.Shares
}
