package bridge

// This file checks the deposits that final batches had settled before this run began. A forged batch may have passed over one
// while no honest program ran. Whatever it finds joins the other deposits, and is then credited or makes the guard lock.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

// auditPatience ends the reading of a history, to which a liar could add pages for ever.
const auditPatience = 2 * time.Minute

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

// auditCredits checks that a few more deposits were credited, to their accounts or to the refund account.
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
	for _, number := range uncredited { // One that was refunded goes to the refund account, so that no old attestation can credit it.
		one, err := final.Deposits(ctx, number-1, number)
		if err != nil {
			return err
		}
		p.takeUp(one)
	}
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

// auditRefunds checks that each deposit which went to the refund account has its refund. The ledger lists those of protocol 5,
// and only history the earlier ones.
func (p *program) auditRefunds(ctx context.Context, final *contract.View) error {
	if p.audit.hasSeenRefunds {
		return nil
	}
	isSettled := func(number uint64) bool { return final.IsRefund(number) && number <= final.LastSettled }
	listed, unread := p.ledger.Refunds(ctx)
	credits := map[uint64]Credit{}
	for _, refund := range listed {
		if isSettled(refund.Number) {
			credits[refund.Number] = Credit{Number: refund.Number, Account: RefundAccount, Amount: refund.Amount}
		}
	}
	earlier, unlisted := p.listRefused(ctx, func(number uint64) bool { return isSettled(number) && credits[number] == Credit{} })
	refunds, err := final.Payments(ctx, slices.AppendSeq(earlier, maps.Keys(credits)))
	if err != nil {
		return err
	}
	needsProof := map[uint64]bool{}
	for _, refund := range refunds {
		if refund.State != contract.None {
			delete(credits, refund.Number)
		} else if credits[refund.Number] == (Credit{}) {
			needsProof[refund.Number] = true
		}
	}
	proved, unproved := p.proveRefused(ctx, needsProof)
	maps.Copy(credits, proved)
	for _, c := range credits {
		one, err := final.Deposits(ctx, c.Number-1, c.Number)
		if err != nil {
			return err
		}
		if c.IsOf(one[0]) {
			p.takeUp(one)
			p.deposits.credited(c)
		}
	}
	err = cmp.Or(unread, unlisted, unproved)
	p.audit.hasSeenRefunds = err == nil
	return err
}

// listRefused has those of the wanted numbers that any validator's history gives to the refund account, even with an error.
func (p *program) listRefused(ctx context.Context, wanted func(uint64) bool) ([]uint64, error) {
	var mu sync.Mutex
	listed := map[uint64]bool{}
	err := p.readRefundsAtAll(ctx, func(number uint64) (needsProof bool) {
		mu.Lock()
		defer mu.Unlock()
		if wanted(number) {
			listed[number] = true
		}
		return false
	}, nil)
	return slices.Sorted(maps.Keys(listed)), err
}

// proveRefused has the credits of some numbers to the refund account, as far as it has proved them, even with an error.
func (p *program) proveRefused(ctx context.Context, isWanted map[uint64]bool) (map[uint64]Credit, error) {
	if len(isWanted) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	credits := map[uint64]Credit{}
	err := p.readRefundsAtAll(ctx, func(number uint64) bool { return isWanted[number] }, func(c Credit) {
		mu.Lock()
		defer mu.Unlock()
		if isWanted[c.Number] && c.Account == RefundAccount {
			credits[c.Number] = c
		}
	})
	return credits, err
}

// readRefundsAtAll is Credits for the refund account, at all validators at once, since any may leave one out. Half must finish.
func (p *program) readRefundsAtAll(ctx context.Context, wanted func(uint64) bool, found func(Credit)) error {
	ctx, cancel := context.WithTimeout(ctx, auditPatience)
	defer cancel()
	all := len(p.validators)
	finished, err := poll(p.validators, all, func(validator *Ledger) (struct{}, error) {
		return struct{}{}, validator.Credits(ctx, RefundAccount, math.MaxInt, wanted, found)
	})
	if 2*len(finished) < all {
		return errors.Join(errors.New("too few validators give the history of the refund account"), err)
	}
	return nil
}

func (p *program) takeUp(passedOver []contract.Deposit) {
	for _, d := range passedOver {
		p.Log.Error("a batch has settled a deposit otherwise than the ledger, which takes a rollback or a threshold of hot keys", "number", d.Number)
	}
	p.deposits.add(passedOver, true)
}
