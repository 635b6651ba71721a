package ledger

// This file pays the validators their share of the fees.
//
// A seat is at work while it reports prices and votes. A proposer chooses which votes a commit holds, so commits are no
// measure of that. Instead each validator's signed report names the seats whose votes it does not get, and any proposer of
// the last ten seconds or so could have brought it. A seat at work earns its share of the voting power, whoever else is.
// What an absent one would have earned stays in the treasury, so nobody gains by leaving another out, or by naming it falsely.

import (
	"iter"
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

// Attendance is what the recent reports say of one seat.
type Attendance struct {
	ReportsPrices bool
	// Votes is false if over half of the power says that it gets none of the seat's. Liars can neither make that so, nor prevent it.
	Votes bool
}

// IsAtWork reports whether the seat earns its pay.
func (a Attendance) IsAtWork() bool { return a.ReportsPrices && a.Votes }

// attendance is by seat.
func (h *head) attendance(reports iter.Seq2[[]byte, *report]) []Attendance {
	validators := h.genesis.Validators
	all, missedBy := make([]Attendance, len(validators)), make([]int64, len(validators))
	for _, p := range reports {
		if int(p.Validator) >= len(all) || p.Time < h.time-h.genesis.Rules.ReportLife {
			continue
		}
		all[p.Validator].ReportsPrices = slices.ContainsFunc(p.Prices, func(price unit.Ticks) bool { return price > 0 })
		for _, seat := range p.Silent() {
			if int(seat) < len(all) {
				missedBy[seat] += validators[p.Validator].Power
			}
		}
	}
	half := validators.Power() / 2
	for seat := range all {
		all[seat].Votes = missedBy[seat] <= half
	}
	return all
}

// Silent lists the seats whose Attendance lacks Votes.
func (s *State) Silent() (seats []int) {
	for seat, attendance := range s.attendance(s.reports.Range(nil)) {
		if !attendance.Votes {
			seats = append(seats, seat)
		}
	}
	return seats
}

// creditValidators shares out a block's pay.
func (d *Draft) creditValidators(pay wide.Int) {
	validators, seats := d.genesis.Validators, wagesIn(d.registry)
	seats = append(seats, make([]wages, len(validators)-len(seats))...)
	var earned wide.Int
	total, attendance := wide.Of(validators.Power()), d.attendance(d.reports.Range(nil))
	for i := range validators {
		w, part := &seats[i], wide.Floor(pay, wide.Of(validators[i].Power), total)
		switch {
		case validators[i].Power == 0:
		case attendance[i].IsAtWork():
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
		amount := w.owed.Micros()
		if !d.takesPay(payee) || !d.mayReceive(payee, amount) {
			if isRetired := d.genesis.Validators[i].Power == 0; isRetired && amount > 0 && d.protocol >= genesis.Protocol5 {
				d.forfeit(w)
				d.saveWages(seats)
			}
			continue
		}
		d.hold(wide.Of(-amount))
		d.pay(payee, amount)
		w.owed, w.paid = w.owed.Sub(wide.Of(amount)), w.paid.Add(wide.Of(amount))
		d.noteTransfer(Transfer{Kind: envelope.Transfer, From: genesis.TreasuryAddress, To: payee, Amount: amount})
		d.saveWages(seats)
	}
}

func (d *Draft) takesPay(payee unit.Address) bool {
	if d.protocol >= genesis.Protocol5 {
		return d.payees().checkPaidByTreasury(payee) == nil
	}
	_, isWallet := holderOf(payee, d.wallets)
	return payee != unit.Address{} && !isWallet && !isVault(d.registry, payee)
}

// forfeit gives the treasury what a retired seat is owed and cannot be paid. No decree can name another payee for such a seat,
// but one can pay its operator from the treasury.
func (d *Draft) forfeit(w *wages) {
	d.hold(w.owed.Neg())
	d.treasury = d.treasury.Add(w.owed)
	w.owed, w.forgone = wide.Zero, w.forgone.Add(w.owed)
}
