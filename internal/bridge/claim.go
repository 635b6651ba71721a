package bridge

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/timeline"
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
		if r := p.presentReckoning(); !r.isDue(payment.Number) || !p.isOpen(ctx, payment.Account) && !p.tries.isFirst(r.timeline, payment) {
			return false
		}
	}
	return p.predatesRun(payment, s) || p.judge(payment) == borneOut
}

// isOpen reports whether an account can surely take a return that the ledger has refused once.
func (p *program) isOpen(ctx context.Context, address unit.Address) bool {
	account, err := p.ledger.Holdings(ctx, address)
	if err != nil {
		return false
	}
	equity, err := unit.ParseMicros(account.Equity)
	return err == nil && equity != 0
}

// returnTries has the queued returns to empty accounts that may be claimed all the same. After a rollback such a return may be
// an orphan that has become due, which the ledger has never refused. One try tells: a refused one comes back under a new number.
type returnTries struct {
	timeline timeline.ID
	first    map[returnKind]uint64
}

// isFirst reports whether a return is the first of its kind to be asked about since the last rollback.
func (t *returnTries) isFirst(present timeline.ID, payment contract.Payment) bool {
	if present == (timeline.ID{}) {
		return false
	}
	if t.timeline != present {
		*t = returnTries{present, map[returnKind]uint64{}}
	}
	kind := returnKind{payment.Account, payment.Amount}
	t.first[kind] = cmp.Or(t.first[kind], payment.Number)
	return t.first[kind] == payment.Number
}
