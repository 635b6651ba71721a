package block

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// FillKind says how a fill came about.
type FillKind uint8

// The kinds of fill.
const (
	Trade       FillKind = iota // two orders met, or a vault closed a position into one for a holder who withdrew
	Liquidation                 // the taker was liquidated into a resting order
	Deleverage                  // the taker's position was closed against the maker's, with no order
)

func (k FillKind) String() string { return name(k, "trade", "liquidation", "deleverage") }

// Settlement is the cause of a fill that closed positions because a decree had ended their market.
const Settlement = "settlement"

// Cause names a fill of this kind for traders. It is the kind's own name, or Settlement, which blocks record as a
// deleveraging. One that charged any of the parties in question was part of a bankruptcy, even in a settled market.
func (k FillKind) Cause(charters charter.History, market unit.Market, height unit.Height, charged ...unit.Micros) string {
	if k != Deleverage || slices.ContainsFunc(charged, func(amount unit.Micros) bool { return amount != 0 }) {
		return k.String()
	}
	if markets := charters.TermsAt(height).Markets; int(market) < len(markets) && markets[market].IsSettled() {
		return Settlement
	}
	return k.String()
}

// Fill is one trade, as traders see it. Its sequence is its index in its
// block's fills.
type Fill struct {
	Kind         FillKind
	Market       unit.Market
	TakerSide    unit.Side
	Price        unit.Ticks
	Size         unit.Lots
	Maker, Taker Party
}

// HasBothOrders reports whether two orders met in f.
func (f *Fill) HasBothOrders() bool { return f.Kind == Trade && f.Taker.Order != 0 }

// IsForWithdrawal reports whether f's taker is a vault that closed a position for a holder who withdrew. The vault
// signed no order for that, so the fill's Match has the form of a Liquidation's.
func (f *Fill) IsForWithdrawal() bool { return f.Kind == Trade && f.Taker.Order == 0 }

// Party is one side of a fill.
type Party struct {
	Account unit.Address
	Order   unit.ID     // 0 if it traded without an order
	Fee     unit.Micros // all that it was charged, a haircut included; negative if it was paid
}

// SplitFee divides what a party to a fill of this kind was charged into a true fee and a
// haircut, which is its part in a bankruptcy. Only a deleveraging has haircuts. Its maker
// pays no fee. Its taker pays the charge for a liquidation if it is solvent, and has its
// loss covered, which is a negative haircut, if it is not.
func (k FillKind) SplitFee(charged unit.Micros, taker bool) (fee, haircut unit.Micros) {
	if k != Deleverage || taker && charged > 0 {
		return charged, 0
	}
	return 0, charged
}

// Append encodes f.
func (f *Fill) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.Kind), f.Market), f.TakerSide)
	b = wire.AppendInt(wire.AppendInt(b, f.Price), f.Size)
	for _, p := range []*Party{&f.Maker, &f.Taker} {
		b = wire.AppendInt(wire.AppendUint(append(b, p.Account[:]...), p.Order), p.Fee)
	}
	return b
}

// Read decodes f.
func (f *Fill) Read(r *wire.Reader) {
	f.Kind, f.Market, f.TakerSide = wire.UpTo(r, Deleverage), wire.Uint[unit.Market](r), wire.UpTo(r, unit.Sell)
	f.Price, f.Size = wire.Int[unit.Ticks](r), wire.Int[unit.Lots](r)
	for _, p := range []*Party{&f.Maker, &f.Taker} {
		r.Fill(p.Account[:])
		p.Order, p.Fee = wire.Uint[unit.ID](r), wire.Int[unit.Micros](r)
	}
}

// Withdrawal is money that has left the ledger. With its proof, it is the
// receipt on which a custodian pays.
type Withdrawal struct {
	Number      uint64 // counts all withdrawals from 1, so that none is paid twice
	Account     unit.Address
	ID          unit.ID
	Amount      unit.Micros
	Destination string
}

// Append encodes w.
func (w *Withdrawal) Append(b []byte) []byte {
	b = wire.AppendUint(append(wire.AppendUint(b, w.Number), w.Account[:]...), w.ID)
	return wire.AppendBytes(wire.AppendInt(b, w.Amount), w.Destination)
}

// Read decodes w.
func (w *Withdrawal) Read(r *wire.Reader) {
	w.Number = wire.Uint[uint64](r)
	r.Fill(w.Account[:])
	w.ID, w.Amount = wire.Uint[unit.ID](r), wire.Int[unit.Micros](r)
	w.Destination = string(r.Bytes(envelope.MaxDestinationLen))
}
