package ledger

import "github.com/halyard-exchange/halyard/protocol/unit"

// A ClosedPosition is a position that a fill has closed or turned round.
type ClosedPosition struct {
	Account     unit.Address
	Market      unit.Market
	ClosingSide unit.Side // Sell if the position was long
}

// ClosedPositions lists the positions that this block's fills have ended so far, in order.
// It is for the matcher, which ends their reduce-only orders. No state depends on it.
func (d *Draft) ClosedPositions() []ClosedPosition { return d.closed }

// noteIfClosed lists the account's position, which has that size, if storing s will end it.
func (s *stake) noteIfClosed(before unit.Lots) {
	d := s.trader.draft
	if before > 0 && s.position.Size <= 0 {
		d.closed = append(d.closed, ClosedPosition{s.trader.address, s.position.Market, unit.Sell})
	} else if before < 0 && s.position.Size >= 0 {
		d.closed = append(d.closed, ClosedPosition{s.trader.address, s.position.Market, unit.Buy})
	}
}
