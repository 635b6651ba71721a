package bridge

// This file decides what may be attested of a deposit. The contract is asked first, since it never goes back.
//
// No deposit may go to the key of an API wallet. The ledger would credit one that has never been used, since a
// stranger may have approved a newcomer's address. Only the bridge knows the payer, and only the key knows which it is.
// So the deposit is held until the key has freed itself. A validator's word will do, since a threshold must each have it.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A clearance is what a custodian may attest of a deposit, by what it last heard of the payee.
type clearance int

const (
	unvetted   clearance = iota
	cleared              // its credit
	held                 // nothing
	turnedBack           // only its refund
)

const (
	// holdTime is how long a deposit waits for its key, by the EVM chain's clock. The contract settles deposits in order,
	// so it also holds up later refunds. It then waits only shortHoldTime more.
	holdTime, shortHoldTime = 24 * time.Hour, time.Hour
	// A step vets at most so many deposits, and so many at once.
	vetsPerStep, vetsAtOnce = 1024, 16
)

// vet gives a clearance to new deposits, and to those that linger. Custodians that have looked at different times so come to agree.
// In a new epoch all are new, since a rollback may lie between. So the regime must have been read first.
func (p *program) vet(ctx context.Context, present regime) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	var lingering int
	due := slices.DeleteFunc(p.deposits.uncredited(), func(d deposit) bool {
		if d.epoch != present.epoch {
			return false
		}
		if d.clearance == cleared {
			lingering++
		}
		isInQueue := d.clearance == cleared && lingering > lateDeposits
		return isInQueue || !p.isLate(d.vettedAt)
	})
	slices.SortStableFunc(due, func(a, b deposit) int { return a.vettedAt.Compare(b.vettedAt) })
	var lastRefund uint64
	for _, d := range p.deposits.where((*deposit).refunded) {
		lastRefund = d.Number
	}

	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	due = due[:min(len(due), vetsPerStep)]
	refunds, err := s.latest.Payments(ctx, depositNumbers(due))
	if err != nil {
		return err
	}
	reckoning := p.presentReckoning()
	var asking errgroup.Group
	asking.SetLimit(vetsAtOnce)
	for i, d := range due {
		asking.Go(func() (err error) {
			c, isDecided := clearanceByContract(d.Deposit, refunds[i], reckoning)
			if !isDecided {
				c, err = p.ledger.clearanceOf(ctx, &d, present.protocol)
			}
			if err == nil && c != unvetted {
				p.deposits.edit(d.Number, func(d *deposit) {
					d.epoch = present.epoch
					d.takeClearance(c, s.latest.Time(), d.Number < lastRefund)
				})
			}
			return err
		})
	}
	return asking.Wait()
}

// clearanceByContract decides what the ledger cannot, since a rollback may have made it forget. The reckoning may be nil.
func clearanceByContract(d contract.Deposit, refund contract.Payment, r *Reckoning) (_ clearance, isDecided bool) {
	switch {
	case refund.State != contract.None:
		return turnedBack, true
	case !d.IsReturn():
		return unvetted, false
	case r.isDue(d.Number):
		return cleared, true
	case r != nil && r.orphans[d.Number]:
		return turnedBack, true
	}
	return unvetted, true // The next reckoning will tell.
}

// takeClearance notes what a look at the payee has found, at some time of the EVM chain.
func (d *deposit) takeClearance(c clearance, now time.Time, holdsUpRefund bool) {
	if c == held {
		d.heldUntil = cmp.Or(d.heldUntil, now.Add(holdTime))
		if sooner := now.Add(shortHoldTime); holdsUpRefund && sooner.Before(d.heldUntil) {
			d.heldUntil = sooner
		}
		if !now.Before(d.heldUntil) {
			c = turnedBack
		}
	}
	d.clearance, d.vettedAt = c, time.Now()
	d.refused = d.refused || c == turnedBack
}

func (l *Ledger) clearanceOf(ctx context.Context, d *deposit, protocol genesis.Protocol) (clearance, error) {
	if d.Sender == d.Account { // The payer has the key.
		return cleared, nil
	}
	if protocol < genesis.Protocol4 {
		return l.clearanceByPayer(ctx, d)
	}
	approval, err := l.Approval(ctx, d.Account)
	switch {
	case err != nil:
		return unvetted, err
	case approval.Holder != "" && owns(d.Sender, Payee(approval.Holder)):
		return turnedBack, nil
	case IsHeld(approval):
		return held, nil
	}
	return cleared, nil
}

// owns reports whether an account is a wallet's own, or one of the subaccounts for which that can approve API wallets.
func owns(wallet, account unit.Address) bool {
	_, isSubaccount := eip712.SubaccountNumber(wallet, account)
	return isSubaccount || account == wallet
}

// IsHeld reports whether another's deposit to an address waits for its key. The ledger itself refuses one to a wallet that has been used.
func IsHeld(approval *halyardv1.GetApprovalResponse) bool {
	return approval.Holder != "" && !approval.Used
}

// clearanceByPayer finds only the payer's own wallets. Before protocol 4 not every key can free itself, so nothing is held.
func (l *Ledger) clearanceByPayer(ctx context.Context, d *deposit) (clearance, error) {
	payer, err := l.Holdings(ctx, d.Sender)
	if err != nil && refusal.CodeOf(err) != refusal.UnknownAccount {
		return unvetted, err
	}
	if slices.ContainsFunc(payer.GetKeys(), func(key *halyardv1.Key) bool { return Payee(key.Address) == d.Account }) {
		return turnedBack, nil
	}
	return cleared, nil
}

// isHeld reports whether there is nothing to send for d, or to look for.
func (d *deposit) isHeld() bool { return d.clearance == held && !d.refused }
