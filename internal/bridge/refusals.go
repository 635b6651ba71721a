package bridge

import (
	"cmp"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file decides which deposits are refunded.

// refuses reports whether err shows that the ledger will not credit a deposit to its account. That takes a block's
// word, except for an amount that is too small to open an account: nodes do not let that reach a block.
func (p *program) refuses(err error, amount unit.Micros) bool {
	if refused, ok := errors.AsType[*client.RefusedDeposit](err); ok {
		return refused.Reason == refusal.KeyNotAllowed || refused.Reason == refusal.BadAmount
	}
	return lastRefusal(err) == refusal.BadAmount && amount < p.inForce.Load().terms.Rules.MinDeposit
}

func lastRefusal(err error) refusal.Code {
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		err = unknown.Cause
	}
	return refusal.CodeOf(err)
}

// isCrowdedOut notes an attempt at a deposit, and reports whether validators have long been too busy for it, though not for a later one.
// They always take a deposit's first copy. So this one has been refused in a block, and someone repeats it to keep custodians from
// meeting that refusal. A wrong guess loses nothing: the ledger still credits the number once, and a refund goes to the payer.
func (p *program) isCrowdedOut(number uint64, err error, now time.Time) bool {
	if code := lastRefusal(err); code != refusal.RateLimited && code != refusal.Overloaded {
		return false
	}
	if len(p.deposits.where(func(d *deposit) bool { return d.Number > number && d.credit != nil && !isGiveBack(d.Number) })) == 0 {
		return false
	}
	var waited time.Duration
	p.deposits.edit(number, func(d *deposit) {
		d.turnedAway = cmp.Or(d.turnedAway, now)
		waited = now.Sub(d.turnedAway)
	})
	return waited > crowdedTurns*p.Turn.Duration
}
