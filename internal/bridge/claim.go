package bridge

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// claim tries the due payments without a transaction first, so that those that cannot be paid cost no gas.
func (p *program) claim(ctx context.Context, s *chainState) error {
	var due []contract.Payment
	for _, payment := range s.unpaid {
		if !payment.Due.After(s.latest.Time()) && p.mayClaim(ctx, payment, s) {
			due = append(due, payment)
		}
	}
	if len(due) == 0 {
		return nil
	}
	v, err := p.EVM.View(ctx, evm.Latest)
	if err != nil || v.Locked {
		return err
	}
	inTurn, refused, err := lineUp(ctx, v, due)
	if err != nil {
		return err
	}
	claimable, failure := firstClaimable(ctx, v, inTurn, paymentsPerClaim)
	if len(claimable) == 0 {
		claimable, err = firstClaimable(ctx, v, refused, paymentsPerClaim)
	}
	if len(claimable) == 0 {
		return cmp.Or(failure, err)
	}
	return p.transactMost(ctx, "claim", len(claimable), func(size int) (evm.Call, error) { return p.EVM.Claim(claimable[:size]), nil })
}

// lineUp takes due payments in the order in which they fell due. The first that waits only for the cap keeps all later ones from
// spending the room that it needs. refused are those that have no room and whose payees the token refuses. They hold up nobody, and are
// claimed apart from the rest, since contracts that have no rehearse stop at them.
func lineUp(ctx context.Context, v *contract.View, due []contract.Payment) (inTurn, refused []uint64, _ error) {
	slices.SortStableFunc(due, func(a, b contract.Payment) int { return a.Due.Compare(b.Due) })
	var isRoomTaken bool
	for _, payment := range due {
		switch {
		case v.IsUnpayable(payment), !isRoomTaken && payment.Amount <= v.Room:
			inTurn = append(inTurn, payment.Number)
		case !isRoomTaken:
			isRefused, err := v.TokenRefusesPayee(ctx, payment)
			if err != nil {
				return nil, nil, err
			}
			if isRoomTaken = !isRefused; isRefused {
				refused = append(refused, payment.Number)
			}
		}
	}
	return inTurn, refused, nil
}

// firstClaimable tries the payments in groups of a size, and returns what can be claimed of the first that has any.
// A token that calls its recipients lets one of them make a whole claim revert, so such a group is tried in halves.
func firstClaimable(ctx context.Context, v *contract.View, numbers []uint64, size int) (_ []uint64, failure error) {
	for group := range slices.Chunk(numbers, size) {
		claimable, err := v.Claimable(ctx, group)
		if evm.IsRevert(err) && len(group) > 1 {
			claimable, err = firstClaimable(ctx, v, group, (len(group)+1)/2)
		}
		if err != nil && !evm.IsRevert(err) {
			return nil, err
		}
		if len(claimable) > 0 {
			return claimable, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// mayClaim reports whether this program has seen both that the ledger has a payment, and that tokens back it.
func (p *program) mayClaim(ctx context.Context, payment contract.Payment, s *chainState) bool {
	if !p.backing.Load().wasCoveredSince(p.terms.QueuedAt(payment)) {
		return false
	}
	if !p.terms.IsRefund(payment.Number) {
		return p.judge(payment) == borneOut
	}
	if payment.To == (unit.Address{}) {
		if !p.presentReckoning().isDue(payment.Number) {
			return false
		}
		// The ledger has refused this return once. Another is of use only when the account can take it.
		account, err := p.ledger.Holdings(ctx, payment.Account)
		if err != nil {
			return false
		}
		if equity, err := unit.ParseMicros(account.Equity); err != nil || equity == 0 {
			return false
		}
	}
	return p.predatesRun(payment, s) || p.judge(payment) == borneOut
}
