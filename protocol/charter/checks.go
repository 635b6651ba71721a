package charter

// These tests of a decree need figures that only the ledger has. A block makes them, and so does the command, before anyone signs.

import (
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// CheckCover returns a refusal if a treasury cannot make the payouts.
func (ps Payouts) CheckCover(treasury unit.Micros) error {
	if treasury < ps.Total() {
		return refusal.Errorf(refusal.InsufficientFunds, "the decree pays out $%v, and the treasury has $%v", ps.Total(), treasury)
	}
	return nil
}

// CheckBand returns a refusal if the price is beyond the band of a fresh index, since a mistyped one would move money
// between traders for good. Admit must have passed the decree, so both prices are at most the market's highest.
func (s *Settlement) CheckBand(m *genesis.Market, index unit.Ticks) error {
	gap := unit.Ticks(s.Price/m.Tick) - index
	if uint64(max(gap, -gap))*unit.Million > uint64(index)*uint64(m.Band) {
		const text = "%s's index is %s, and %v is beyond its band: choose a nearer price, or stop reporting the market first"
		return refusal.Errorf(refusal.OutsideBand, text, s.Name, m.FormatPrice(index), s.Price)
	}
	return nil
}
