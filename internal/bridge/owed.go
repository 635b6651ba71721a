package bridge

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/timeline"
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

const (
	kindDeposit, kindReturn, kindRefund, kindWithdrawal = "deposit", "return", "refund", "withdrawal"

	waitsForCredit, waitsForBatch = "finality and the ledger's credit", "a batch"
	waitsForNewCredit             = "the programs to credit it again, since a rollback gave up its credit"
	waitsForVoid                  = "an order that voids the given-up withdrawal of its number"
	waitsForGiveBack              = "its return to the account, since the contract closed its number before a rollback"
)

// Owed lists all that has left one side of the bridge and has not reached the other, as of a view.
// Credits and receipts are proved. That there are no more of them is the validators' word.
func Owed(ctx context.Context, ledger *Ledger, v *contract.View) ([]Debt, error) {
	r, err := Reckon(ctx, ledger, v)
	if err != nil {
		return nil, err
	}
	return r.Owed(ctx, ledger, v)
}

// Owed is the function of that name, for the view that r is of.
func (r *Reckoning) Owed(ctx context.Context, ledger *Ledger, v *contract.View) ([]Debt, error) {
	debts, err := r.givenUpCredits(ctx, ledger, v)
	if err != nil {
		return nil, err
	}
	others, err := onItsWay(ctx, ledger, v, false)
	debts = append(debts, r.withoutGivenUp(others)...)
	for _, s := range r.strays {
		if w := s.successor; w != nil && s.State == contract.Queued {
			debts = append(debts, Debt{kindWithdrawal, s.Number, w.Account, w.Amount, waitsForVoid})
		}
	}
	for _, s := range r.displaced {
		debts = append(debts, Debt{kindWithdrawal, s.Number, s.successor.Account, s.successor.Amount, waitsForGiveBack})
	}
	return debts, err
}

// keptRun is how many settled deposits in a row must be credited for all before them to count as kept.
// It bounds the time that an unlock takes. The programs' audit has no such bound.
const keptRun = 8192

// givenUpCredits lists the deposits that batches have settled with no refund, and that the ledger no longer has.
// It looks only while there is a rollback to settle.
func (r *Reckoning) givenUpCredits(ctx context.Context, ledger *Ledger, v *contract.View) (debts []Debt, _ error) {
	if r.timeline == (timeline.ID{}) || !v.Locked && len(r.Losses) == 0 {
		return nil, nil
	}
	for last, lowest := v.LastSettled, v.LastSettled; last > v.DepositBase && lowest-last < keptRun; {
		after := last - min(numbersPerQuestion, last-v.DepositBase)
		list, err := v.Deposits(ctx, after, last)
		if err != nil {
			return nil, err
		}
		isCredited, err := ledger.HasCredited(ctx, numbersOf(list)...)
		if err != nil {
			return nil, err
		}
		list = slices.DeleteFunc(list, func(d contract.Deposit) bool { return isCredited[d.Number] })
		refunds, err := v.Payments(ctx, numbersOf(list))
		if err != nil {
			return nil, err
		}
		for i, d := range list {
			debt := Debt{kindDeposit, d.Number, d.Account, d.Amount, waitsForNewCredit}
			if d.IsReturn() {
				debt.Kind = kindReturn
			}
			if lowest = after; refunds[i].State == contract.None {
				debts = append(debts, debt)
			}
		}
		last = after
	}
	slices.SortFunc(debts, func(a, b Debt) int { return cmp.Compare(a.Number, b.Number) })
	return r.withoutGivenUp(debts), nil
}

// withoutGivenUp drops the queued withdrawals that were given up, and the returns that are not known to be owed. r may be nil.
func (r *Reckoning) withoutGivenUp(debts []Debt) []Debt {
	return slices.DeleteFunc(debts, func(d Debt) bool {
		return d.Kind == kindReturn && !r.isDue(d.Number) || d.Kind == kindWithdrawal && r.isQueuedStray(d.Number)
	})
}

func (r *Reckoning) isQueuedStray(number uint64) bool {
	if r == nil {
		return false
	}
	i, isFound := slices.BinarySearchFunc(r.strays, number, func(s stray, number uint64) int { return cmp.Compare(s.Number, number) })
	return isFound && r.strays[i].State == contract.Queued
}

// OwedInHalt is as much of Owed as a halted ledger shows. It may lack the last withdrawals, and list what a restart will give up.
func OwedInHalt(ctx context.Context, ledger *Ledger, v *contract.View) ([]Debt, error) {
	return onItsWay(ctx, ledger, v, true)
}

func onItsWay(ctx context.Context, ledger *Ledger, v *contract.View, isHalted bool) ([]Debt, error) {
	list, err := v.Deposits(ctx, v.LastSettled, v.LastDeposit)
	if err != nil {
		return nil, err
	}
	var held deposits
	held.add(list, false)
	if err := held.search(ctx, ledger, v); err != nil {
		return nil, err
	}
	unpaid, err := v.Unpaid(ctx, contract.Bookmark{})
	if err != nil {
		return nil, err
	}
	var unbatched []contract.Withdrawal
	for {
		list, err := ledger.Withdrawals(ctx, v.LastWithdrawal+uint64(len(unbatched)))
		if isEnd := isHalted && refusal.CodeOf(err) == refusal.CatchingUp; err != nil && !isEnd {
			return nil, err
		} else if len(list) == 0 {
			return debtsOf(ctx, v, held.where(everyDeposit), unpaid, unbatched)
		}
		for _, w := range list {
			unbatched = append(unbatched, inBatch(w))
		}
	}
}

func everyDeposit(*deposit) bool { return true }

// search looks for the credits of the deposits that a view has not settled.
func (ds *deposits) search(ctx context.Context, ledger *Ledger, v *contract.View) error {
	// This is asked first, so that a credit which comes meanwhile starts no scan. With no answer, as in a halt, history must do.
	credited, _ := ledger.creditedAmong(ctx, ds.where(everyDeposit))
	searched := map[unit.Address]bool{}
	for _, d := range ds.where(everyDeposit) {
		for _, account := range []unit.Address{d.Account, RefundAccount} {
			if ds.awaits(d.Number) && !searched[account] {
				searched[account] = true
				if err := ledger.Credits(ctx, account, math.MaxInt, ds.awaits, ds.credited); err != nil {
					return err
				}
			}
		}
	}
	var old scan
	for slices.ContainsFunc(credited, ds.awaits) {
		if hasMore, err := old.step(ctx, ledger, v.PostedAt, ds.credited); !hasMore {
			return err
		}
		credited, _ = ledger.creditedAmong(ctx, ds.where(func(d *deposit) bool { return d.credit == nil }))
	}
	return nil
}

// debtsOf is the one count of what is on its way. unpaid is as of the view, and unbatched follows its LastWithdrawal.
func debtsOf(ctx context.Context, v *contract.View, deposits []deposit, unpaid []contract.Payment, unbatched []contract.Withdrawal) (debts []Debt, _ error) {
	var waiting []uint64 // for a batch
	for _, d := range deposits {
		if d.Number <= v.LastSettled || d.Number > v.LastDeposit || d.credit != nil && !d.refunded() {
			continue
		}
		debt := Debt{kindDeposit, d.Number, d.Account, d.Amount, waitsForCredit}
		if d.refunded() {
			debt.Waits, waiting = waitsForBatch, append(waiting, d.Number)
		}
		if d.IsReturn() {
			debt.Kind = kindReturn
		} else if d.refunded() {
			debt.Kind, debt.Owner = kindRefund, d.Sender
		}
		debts = append(debts, debt)
	}
	for _, p := range unpaid {
		debt := Debt{kindWithdrawal, p.Number, p.Account, p.Amount, WaitOf(v, p)}
		if v.IsRefund(p.Number) && p.To == (unit.Address{}) {
			debt.Kind = kindReturn
		} else if v.IsRefund(p.Number) {
			debt.Kind, debt.Owner = kindRefund, p.To
		}
		debts = append(debts, debt)
	}
	for i, w := range unbatched {
		number := v.LastWithdrawal + uint64(i) + 1
		debts, waiting = append(debts, Debt{kindWithdrawal, number, w.Account, w.Amount, waitsForBatch}), append(waiting, number)
	}
	// An order may have voided back past payments that were made.
	payments, err := v.Payments(ctx, waiting)
	isClosed := map[uint64]bool{}
	for _, p := range payments {
		isClosed[p.Number] = p.IsClosed()
	}
	return slices.DeleteFunc(debts, func(d Debt) bool { return isClosed[d.Number] }), err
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
	case p.Amount > v.Cap && v.IsRefund(p.Number):
		return "the custodians to raise the cap, which is below its amount"
	case p.Amount > v.Room && p.Amount <= v.Cap:
		return "room under the cap"
	case p.Amount > v.Balance:
		return "the contract to hold enough"
	}
	return "its turn under the cap, and a claim that the token allows (custodians may send none while the ledger is halted)"
}
