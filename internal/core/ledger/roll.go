package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A payment of funding visits no account. But a trader's history must show it, so the notes call the roll of those who
// held positions. A large exchange has too many for one block, and the roll then goes on in the next ones, by address.
//
// Only a fill changes a position. So an account that has one before its turn is called in that block, as it was
// before the fill, and marked to be passed over later. Each holder is thus called once, with what it held at the payment.

// rollPerBlock bounds the holders that a block comes to in their turn, counted together with their positions.
const rollPerBlock = 1 << 18

// A roll is that of one payment. It never changes.
type roll struct {
	paidAt unit.Time
	paid   []FundingPaid // by market
	next   unit.Address  // the holders from this one on are yet to have their turn
}

// IsCallingRoll reports whether the notes so far lack some holders of the last payment of funding.
func (h *head) IsCallingRoll() bool { return h.roll != nil }

// paysFunding reports whether a payment is due in this block. One that would overtake the last one's roll is left out,
// as in a settlement. That takes a halt as long as the interval, within seconds of a payment.
func (d *Draft) paysFunding() bool {
	return d.isFundingDue(d.parent) && !d.parent.IsCallingRoll()
}

func (h *head) isFundingDue(parent *State) bool { return h.time >= h.fundingSpanAfter(parent.time).due }

// rollOf is the roll that a block with this head calls, as it stands before that block. It is nil if there is none.
func (h *head) rollOf(parent *State) *roll {
	if parent.IsCallingRoll() || !h.isFundingDue(parent) {
		return parent.roll
	}
	begun := &roll{paidAt: h.time, paid: make([]FundingPaid, len(h.markets))}
	for i := range h.markets {
		m, paid := &h.markets[i], &begun.paid[i]
		paid.Price = m.index
		// A stale market pays nothing, and nor does any during a settlement. Its last premium is then that of an earlier payment.
		if !m.stale && !parent.unsettled {
			paid.Premium = m.funding.last
			paid.PerLot = m.funding.total.Sub(parent.markets[i].funding.total).Micros()
		}
	}
	return begun
}

// payers is the traits of the accounts that may have paid or received anything.
func (r *roll) payers() (wanted traits) {
	for m := range r.paid {
		if r.paid[m].PerLot != 0 {
			wanted |= holds(unit.Market(m))
		}
	}
	return wanted
}

// advanceRoll decides how far this block calls the roll, and marks the parties to its fills whose turn is still to come.
func (d *Draft) advanceRoll(parties []*Trader) {
	r := d.rollOf(d.parent)
	if d.roll = nil; r == nil || d.protocol < genesis.Protocol2 {
		return
	}
	room := rollPerBlock
	for address, a := range d.parent.directory.scanFrom(r.next, r.payers()) {
		if room <= 0 {
			d.roll = &roll{r.paidAt, r.paid, address}
			break
		}
		room -= 1 + len(a.positions)
	}
	for _, t := range parties {
		if d.roll.isStillToCall(t.address) {
			t.editFields().calledFor = r.paidAt
		}
	}
}

// isStillToCall reports whether the turn of an address is yet to come. A nil roll is over.
func (r *roll) isStillToCall(address unit.Address) bool {
	return r != nil && compareAddresses(address, r.next) >= 0
}

// holders calls a block's part of the roll, in order of address. Funding is paid before any of the block's fills.
func (r *Result) holders(parent *State, before *roll) (holders []Holder) {
	var holdings []Holding // of them all, to spare an allocation for each
	call := func(address unit.Address, a *Account) {
		if a == nil || a.calledFor == before.paidAt {
			return
		}
		first := len(holdings)
		for i := range a.positions {
			if p := &a.positions[i]; p.Size != 0 && int(p.Market) < len(before.paid) && before.paid[p.Market].PerLot != 0 {
				holdings = append(holdings, Holding{p.Market, p.Size})
			}
		}
		if len(holdings) > first {
			holders = append(holders, Holder{address, slices.Clip(holdings[first:])})
		}
	}
	after := r.State.roll
	for address, a := range parent.directory.scanFrom(before.next, before.payers()) {
		if after.isStillToCall(address) {
			break
		}
		call(address, a)
	}
	var early []unit.Address
	for i := range r.Fills {
		for _, party := range []unit.Address{r.Fills[i].Maker.Account, r.Fills[i].Taker.Account} {
			if after.isStillToCall(party) {
				early = append(early, party)
			}
		}
	}
	slices.SortFunc(early, compareAddresses)
	for _, address := range slices.Compact(early) {
		a, _ := parent.directory.find(address)
		call(address, a)
	}
	return holders
}

func (r *roll) append(b []byte) []byte {
	if b = wire.AppendBool(b, r != nil); r == nil {
		return b
	}
	return append(wire.AppendList(wire.AppendInt(b, r.paidAt), r.paid), r.next[:]...)
}

func readRoll(from *wire.Reader) *roll {
	if !from.Bool() {
		return nil
	}
	r := &roll{paidAt: wire.Int[unit.Time](from), paid: wire.List[FundingPaid](from, genesis.MaxMarkets)}
	from.Fill(r.next[:])
	return r
}
