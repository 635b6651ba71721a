package bridge

import (
	"context"
	"math"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Debt is money on its way through the bridge.
type Debt struct {
	Kind   string       `json:"kind"` // deposit, return, refund or withdrawal
	Number uint64       `json:"number,string"`
	Owner  unit.Address `json:"owner"` // a Halyard account, or for a refund the address that paid
	Amount unit.Micros  `json:"amount"`
	Waits  string       `json:"waits"` // for what
}

// Owed lists all that has left one side of the bridge and has not reached the other, as of a view.
// Credits and receipts are proved. That there are no more of them is the validators' word.
func Owed(ctx context.Context, ledger *Ledger, v *contract.View) ([]Debt, error) {
	debts, err := owedDeposits(ctx, ledger, v)
	if err != nil {
		return nil, err
	}
	unpaid, err := v.Unpaid(ctx, nil, 0)
	if err != nil {
		return nil, err
	}
	for _, p := range unpaid {
		debt := Debt{"withdrawal", p.Number, p.Account, p.Amount, WaitOf(v, p)}
		if v.IsRefund(p.Number) && p.To == (unit.Address{}) {
			debt.Kind = "return"
		} else if v.IsRefund(p.Number) {
			debt.Kind, debt.Owner = "refund", p.To
		}
		debts = append(debts, debt)
	}
	for last := v.LastWithdrawal; ; {
		list, err := ledger.Withdrawals(ctx, last)
		if err != nil || len(list) == 0 {
			return debts, err
		}
		for _, w := range list {
			debts, last = append(debts, Debt{"withdrawal", w.Number, w.Account, w.Amount, "a batch"}), w.Number
		}
	}
}

func owedDeposits(ctx context.Context, ledger *Ledger, v *contract.View) (debts []Debt, err error) {
	list, err := v.Deposits(ctx, v.LastSettled, v.LastDeposit)
	if err != nil {
		return nil, err
	}
	var held deposits
	held.add(list)
	searched := map[unit.Address]bool{}
	for _, d := range list {
		for _, account := range []unit.Address{d.Account, RefundAccount} {
			if held.awaits(d.Number) && !searched[account] {
				searched[account] = true
				if err := ledger.Credits(ctx, account, math.MaxInt, held.awaits, held.credited); err != nil {
					return nil, err
				}
			}
		}
	}
	for _, d := range held.where(func(d *deposit) bool { return d.credit == nil || d.refunded() }) {
		debt := Debt{"deposit", d.Number, d.Account, d.Amount, "finality and the ledger's credit"}
		if d.refunded() {
			debt.Waits = "a batch"
		}
		if d.Sender == (unit.Address{}) {
			debt.Kind = "return"
		} else if d.refunded() {
			debt.Kind, debt.Owner = "refund", d.Sender
		}
		debts = append(debts, debt)
	}
	return debts, nil
}

// WaitOf says what a queued payment is waiting for.
func WaitOf(v *contract.View, p contract.Payment) string {
	switch {
	case v.Locked:
		return "the bridge to be unlocked"
	case p.Due.After(v.Time()):
		return "the dispute period, which ends at " + p.Due.UTC().Format(time.DateTime) + " UTC"
	case p.To == unit.Address{} && v.IsRefund(p.Number):
		return "its account to be opened again, by any deposit"
	case p.Amount > v.Room && (p.Amount <= v.Cap || v.IsRefund(p.Number)):
		return "room under the cap"
	case p.Amount > v.Balance:
		return "the contract to hold enough"
	}
	return "a claim that the token allows"
}
