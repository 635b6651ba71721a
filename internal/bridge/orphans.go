package bridge

// A return's record does not name its withdrawal. But returns of one amount to one account are all alike, so it is enough that
// as many of them go uncredited as the ledger has given up. Such a return is credited to the refund account, and its refund then
// stays queued. If the ledger comes to have the very same withdrawal again, that refund is claimed, and so returns it.

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// depositsPerRead is how far a search for returns goes before it notes its place.
const depositsPerRead = 1000

type returnKind struct {
	account unit.Address
	amount  unit.Micros
}

// findOrphans chooses a return for each stray that was Returned. If the ledger has credited all that it could be, that is a loss.
func (r *reckoner) findOrphans(ctx context.Context, ledger *Ledger, v, final *contract.View, result *Reckoning) error {
	unmatched := map[returnKind][]stray{}
	for _, s := range result.strays {
		if kind := (returnKind{s.Account, s.Amount}); s.State == contract.Returned {
			unmatched[kind] = append(unmatched[kind], s)
		}
	}
	if len(unmatched) == 0 {
		return nil
	}
	if err := r.readReturns(ctx, v, final); err != nil {
		return err
	}
	alike := slices.DeleteFunc(slices.Clone(r.returns), func(d contract.Deposit) bool { return unmatched[returnKind{d.Account, d.Amount}] == nil })
	candidates, err := uncreditedReturns(ctx, ledger, v, alike)
	if err != nil {
		return err
	}
	for _, d := range candidates {
		if kind := (returnKind{d.Account, d.Amount}); len(unmatched[kind]) > 0 {
			result.orphans[d.Number], unmatched[kind] = true, unmatched[kind][1:]
		}
	}
	for _, s := range result.strays {
		if slices.Contains(unmatched[returnKind{s.Account, s.Amount}], s) {
			result.Losses = append(result.Losses, Loss{kindReturn, s.Number, s.Account, s.Amount})
		}
	}
	return nil
}

func (r *reckoner) readReturns(ctx context.Context, v, final *contract.View) error {
	r.depositsRead = min(cmp.Or(r.depositsRead, v.DepositBase), final.LastDeposit, v.LastDeposit)
	r.returns = slices.DeleteFunc(r.returns, func(d contract.Deposit) bool { return d.Number > r.depositsRead })
	for r.depositsRead < v.LastDeposit {
		list, err := v.Deposits(ctx, r.depositsRead, min(r.depositsRead+depositsPerRead, v.LastDeposit))
		if err != nil {
			return err
		}
		r.depositsRead += uint64(len(list))
		r.returns = append(r.returns, slices.DeleteFunc(list, func(d contract.Deposit) bool { return !d.IsReturn() })...)
	}
	return nil
}

// uncreditedReturns lists those that have not reached their accounts, nor been passed on to a later return. The ones that the
// refund account has taken come first, and then the oldest. So the choice among them stays the same as time passes.
func uncreditedReturns(ctx context.Context, ledger *Ledger, v *contract.View, returns []contract.Deposit) ([]contract.Deposit, error) {
	numbers := numbersOf(returns)
	refunds, err := v.Payments(ctx, numbers)
	if err != nil {
		return nil, err
	}
	isCredited, err := ledger.hasCreditedEach(ctx, numbers)
	if err != nil {
		return nil, err
	}
	isRefused := map[uint64]bool{}
	if slices.ContainsFunc(refunds, func(p contract.Payment) bool { return p.State == contract.None && isCredited[p.Number] }) {
		err := ledger.creditsSoFar(ctx, RefundAccount, func(number uint64) bool { return isCredited[number] }, func(c Credit) {
			isRefused[c.Number] = c.Account == RefundAccount
		})
		if err != nil {
			return nil, err
		}
	}
	var refused, waiting []contract.Deposit
	for i, d := range returns {
		switch {
		case refunds[i].IsClosed():
		case refunds[i].State == contract.Queued || isRefused[d.Number]:
			refused = append(refused, d)
		case !isCredited[d.Number]:
			waiting = append(waiting, d)
		}
	}
	return append(refused, waiting...), nil
}
