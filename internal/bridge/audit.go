package bridge

// This file checks the deposits that final batches had settled before this run began. A forged batch may have passed over one
// while no honest program ran. Whatever it finds joins the other deposits, and is then credited or makes the guard lock.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

// An audit goes back once from the last settled deposit to the contract's first.
type audit struct {
	next           uint64 // the highest number that is still to be checked, or 0 at first
	hasSeenRefunds bool
}

func (p *program) auditSettled(ctx context.Context) error {
	final := p.final.Load()
	if final == nil {
		return nil
	}
	return errors.Join(p.auditCredits(ctx, final.View), p.auditRefunds(ctx, final.View))
}

// auditCredits checks that a few more deposits were credited or refunded.
func (p *program) auditCredits(ctx context.Context, final *contract.View) error {
	p.audit.next = min(cmp.Or(p.audit.next, final.LastSettled), final.LastSettled) // an order may have voided batches
	var numbers []uint64
	for n := p.audit.next; n > final.DepositBase && len(numbers) < numbersPerQuestion; n-- {
		numbers = append(numbers, n)
	}
	if len(numbers) == 0 {
		return nil
	}
	uncredited, err := p.neverCredited(ctx, numbers)
	if err != nil {
		return err
	}
	passedOver, err := unrefunded(ctx, final, uncredited)
	if err != nil {
		return err
	}
	p.takeUp(passedOver)
	p.audit.next -= uint64(len(numbers))
	return nil
}

// neverCredited lists the numbers that most of all validators call uncredited. A poll of a few would not do: liars who won it
// could hide a deposit for the whole run, or make the guard lock over an old credit that has no proof left.
func (p *program) neverCredited(ctx context.Context, numbers []uint64) (uncredited []uint64, _ error) {
	all := len(p.validators)
	answers, err := poll(p.validators, all, func(validator *Ledger) (map[uint64]bool, error) { return validator.HasCredited(ctx, numbers...) })
	for _, number := range numbers {
		ayes := 0
		for _, isCredited := range answers {
			if isCredited[number] {
				ayes++
			}
		}
		if noes := len(answers) - ayes; 2*noes > all {
			uncredited = append(uncredited, number)
		} else if 2*ayes < all {
			return nil, errors.Join(errors.New("too few validators agree on whether a settled deposit was credited"), err)
		}
	}
	return uncredited, nil
}

// auditRefunds checks that each deposit in the refund account's history has its refund.
func (p *program) auditRefunds(ctx context.Context, final *contract.View) error {
	if p.audit.hasSeenRefunds {
		return nil
	}
	var refused []uint64
	list := func(number uint64) (needsProof bool) {
		if final.IsRefund(number) && number <= final.LastSettled {
			refused = append(refused, number)
		}
		return false
	}
	if err := p.ledger.Credits(ctx, RefundAccount, math.MaxInt, list, nil); err != nil {
		return err
	}
	suspects, err := unrefunded(ctx, final, refused)
	if err == nil && len(suspects) > 0 {
		placeOf := func(number uint64) int {
			return slices.IndexFunc(suspects, func(d contract.Deposit) bool { return d.Number == number })
		}
		err = p.ledger.Credits(ctx, RefundAccount, math.MaxInt, func(number uint64) bool { return placeOf(number) >= 0 }, func(c Credit) {
			if i := placeOf(c.Number); i >= 0 && c.Account == RefundAccount && c.IsOf(suspects[i]) {
				p.takeUp(suspects[i : i+1])
				p.deposits.credited(c)
			}
		})
	}
	p.audit.hasSeenRefunds = err == nil
	return err
}

// unrefunded reads those of the deposits for which no batch has queued a refund.
func unrefunded(ctx context.Context, v *contract.View, numbers []uint64) (list []contract.Deposit, _ error) {
	refunds, err := v.Payments(ctx, numbers)
	for _, refund := range refunds {
		if refund.State != contract.None {
			continue
		}
		one, err := v.Deposits(ctx, refund.Number-1, refund.Number)
		if err != nil {
			return nil, err
		}
		list = append(list, one...)
	}
	return list, err
}

func (p *program) takeUp(passedOver []contract.Deposit) {
	for _, d := range passedOver {
		p.Log.Error("a batch has passed over a deposit, which takes a threshold of hot keys", "number", d.Number)
	}
	p.deposits.add(passedOver, true)
}
