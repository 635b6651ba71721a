package bridge

// This file checks an order of the cold keys against the two chains, and says what one must void.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errHarmfulOrder = errors.New("the order is not sent")

// ToKeep returns the most that an order should keep, so that no batch holds what a rollback has given up.
func (r *Reckoning) ToKeep(ctx context.Context, ledger *Ledger, v *contract.View) (withdrawals, settled uint64, _ error) {
	withdrawals, settled = contract.KeepAll, contract.KeepAll
	if r.timeline == (timeline.ID{}) {
		return withdrawals, settled, nil
	}
	for _, s := range r.strays {
		if s.Number <= v.LastWithdrawal && (s.State == contract.Queued || s.successor == nil) {
			withdrawals = min(withdrawals, s.Number-1)
		}
	}
	// A batch may have settled with no refund a deposit that the ledger now refuses.
	var refused []uint64
	note := func(number uint64) (needsProof bool) {
		if v.IsRefund(number) && number <= v.LastSettled {
			refused = append(refused, number)
		}
		return false
	}
	for number := range r.orphans {
		note(number)
	}
	if err := ledger.creditsSoFar(ctx, RefundAccount, note, nil); err != nil {
		return 0, 0, err
	}
	refunds, err := v.Payments(ctx, refused)
	for _, refund := range refunds {
		if refund.State == contract.None {
			settled = min(settled, refund.Number-1)
		}
	}
	return withdrawals, settled, err
}

// CheckOrder fails if an order would open the contract with what a rollback has left unsettled, or with
// a cap that a refund is above. unbacked is the setting of the custodians' programs.
func CheckOrder(ctx context.Context, ledger *Ledger, v *contract.View, o *contract.Order, unbacked unit.Micros) error {
	if o.Locked {
		return nil
	}
	if v.Locked || o.Cap < v.Cap {
		if err := checkCap(ctx, ledger, v, o.Cap); err != nil {
			return err
		}
	}
	if !v.Locked {
		return nil
	}
	r, err := Reckon(ctx, ledger, v)
	if err != nil {
		return fmt.Errorf("the bridge is unlocked only while the ledger runs, which shows what a restart has given up: %w", err)
	}
	for _, s := range r.strays {
		if s.State == contract.Queued && s.Number <= o.KeepWithdrawals {
			return fmt.Errorf("%w: anyone could claim withdrawal %d, which the ledger does not have. A new draft voids it", errHarmfulOrder, s.Number)
		}
	}
	// Until the ledger has taken or refused those again, no draft can know which refunds the batches lack.
	if waiting, err := r.givenUpCredits(ctx, ledger, v); err != nil {
		return err
	} else if len(waiting) > 0 {
		return fmt.Errorf("%w: %s %d waits for %s. Let them run, and then make a new draft", errHarmfulOrder, waiting[0].Kind, waiting[0].Number, waiting[0].Waits)
	}
	if len(r.Losses) == 0 {
		return nil
	}
	short, err := r.Shortfall(ctx, ledger, v)
	if err == nil && short-unbacked >= leastShortfall*unit.USD {
		return fmt.Errorf("%w: after a rollback the contract holds %v USD less than is owed, and halyard bridge owed lists why. "+
			"Send it the tokens first. If every program has that much as unbacked, give --unbacked", errHarmfulOrder, short)
	}
	return err
}

// Shortfall is how much more is owed than a view holds, by one validator's word on the ledger's total.
func (r *Reckoning) Shortfall(ctx context.Context, ledger *Ledger, v *contract.View) (unit.Micros, error) {
	debts, err := r.Owed(ctx, ledger, v)
	if err != nil {
		return 0, err
	}
	owed, err := ownedAt(ctx, ledger, historyPatience)
	for _, debt := range debts {
		owed += debt.Amount
	}
	return owed - v.Balance, err
}

// checkCap fails if a refund, or a deposit that may yet be refunded, is above a cap. The contract would neither pay nor return it.
func checkCap(ctx context.Context, ledger *Ledger, v *contract.View, cap unit.Micros) error {
	unsettled, err := v.Deposits(ctx, v.LastSettled, v.LastDeposit)
	if err != nil {
		return err
	}
	unpaid, err := v.Unpaid(ctx, contract.Bookmark{})
	if err != nil {
		return err
	}
	var large deposits
	large.add(slices.DeleteFunc(unsettled, func(d contract.Deposit) bool { return d.Amount <= cap || d.IsReturn() }), false)
	_ = large.search(ctx, ledger, v) // A deposit whose credit is not found counts as one that may be refunded.
	debts, err := debtsOf(ctx, v, large.where(everyDeposit), unpaid, nil)
	for _, debt := range debts {
		if (debt.Kind == kindDeposit || debt.Kind == kindRefund) && debt.Amount > cap {
			return fmt.Errorf("%w: %s %d is of %v USD, and no refund above the cap is ever paid. Wait until it has arrived, or keep the cap that high",
				errHarmfulOrder, debt.Kind, debt.Number, debt.Amount)
		}
	}
	return err
}
