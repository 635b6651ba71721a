package ledger

// This file pays the validators their share of the fees.
//
// A seat is at work while the ledger has a recent report from it. Each voter checks that report's signature, and any
// proposer of the last ten seconds or so could have brought it. A seat at work earns its share of the voting power,
// whoever else is. What an absent one would have earned stays in the treasury, so nobody gains by leaving another out.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A payroll has the seats in order. It counts from the first block in which validators had a share.
type payroll struct{ seats []wages }

type wages struct {
	owed, paid, forgone wide.Int
	worked, missed      uint64 // blocks
}

func (w *wages) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(w.forgone.Append(w.paid.Append(w.owed.Append(b))), w.worked), w.missed)
}

func (w *wages) Read(r *wire.Reader) {
	w.owed, w.paid, w.forgone = wide.Read(r), wide.Read(r), wide.Read(r)
	w.worked, w.missed = wire.Uint[uint64](r), wire.Uint[uint64](r)
}

func (p *payroll) Append(b []byte) []byte { return wire.AppendList(b, p.seats) }
func (p *payroll) Read(r *wire.Reader)    { p.seats = wire.List[wages](r, genesis.MaxValidators) }

// wagesIn has none for a seat that has never been on the payroll.
func wagesIn(r registry) []wages {
	if p := lookUp[payroll](r, payrollSection.key()); p != nil {
		return p.seats
	}
	return nil
}

func (d *Draft) saveWages(seats []wages) {
	d.registry.Set(payrollSection.key(), (&payroll{seats}).Append(nil))
}

func (d *Draft) isAtWork(seat int) bool {
	p, found := d.reports.Get(numberKey(uint64(seat)))
	return found && d.recent(&p.Report) && slices.ContainsFunc(p.Prices, func(price unit.Ticks) bool { return price > 0 })
}

// creditValidators shares out a block's pay.
func (d *Draft) creditValidators(pay wide.Int) {
	validators, seats := d.genesis.Validators, wagesIn(d.registry)
	seats = append(seats, make([]wages, len(validators)-len(seats))...)
	var earned wide.Int
	total := wide.Of(validators.Power())
	for i := range validators {
		w, part := &seats[i], wide.Floor(pay, wide.Of(validators[i].Power), total)
		switch {
		case validators[i].Power == 0:
		case d.isAtWork(i):
			w.owed, earned = w.owed.Add(part), earned.Add(part)
			w.worked++
		default:
			w.forgone = w.forgone.Add(part)
			w.missed++
		}
	}
	d.treasury = d.treasury.Sub(earned)
	d.hold(earned)
	d.saveWages(seats)
}

// payValidators has the first block of each hour pay what is owed, to each payee that can take it.
func (d *Draft) payValidators() {
	if !d.enters(hour) || d.settling() {
		return
	}
	seats := wagesIn(d.registry)
	for i := range seats {
		w, payee := &seats[i], d.charters.PayeeOf(unit.Validator(i), d.charter)
		_, isWallet := holderOf(payee, d.wallets)
		amount := w.owed.Micros()
		if payee == (unit.Address{}) || isWallet || isVault(d.registry, payee) || !d.mayReceive(payee, amount) {
			continue
		}
		d.hold(wide.Of(-amount))
		d.pay(payee, amount)
		w.owed, w.paid = w.owed.Sub(wide.Of(amount)), w.paid.Add(wide.Of(amount))
		d.noteTransfer(Transfer{Kind: envelope.Transfer, From: genesis.TreasuryAddress, To: payee, Amount: amount})
		d.saveWages(seats)
	}
}
