package bridge

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// historyPatience is how long a reading of the ledger's total may spend on a validator's history.
	historyPatience = 3 * time.Second
	// indexPause is the wait for a history that has yet to reach a block.
	indexPause = 100 * time.Millisecond
)

// ownedOnLedger is all the ledger's money but the refund account's, which nobody can spend.
// It comes with no proof, so this is the median of several validators' words. Liars win a poll of a few now and then,
// so all are asked until the contract has been seen to hold enough, and whenever it was last found short.
func (p *program) ownedOnLedger(ctx context.Context) (unit.Micros, error) {
	size := pollSize
	if p.shortage.isInDoubt() {
		size = len(p.validators)
	}
	ask := func(validator *Ledger) (unit.Micros, error) { return ownedAt(ctx, validator, historyPatience) }
	totals, err := pollWord(p.validators, size, ask, func([]unit.Micros) bool { return true }) // Honest totals differ, by their heights.
	if err != nil {
		return 0, err
	}
	slices.Sort(totals)
	return totals[len(totals)/2], nil
}

// ownedAt is the money in custody, less what the refund account had at the same height. No query gives both, so it reads
// the account, which only grows, before and after. If it has grown, history says how much of that custody includes.
func ownedAt(ctx context.Context, validator *Ledger, patience time.Duration) (unit.Micros, error) {
	before, height, err := refundsAt(ctx, validator)
	if err != nil {
		return 0, err
	}
	markets, err := validator.Markets(ctx)
	if err != nil {
		return 0, err
	}
	custody, err := unit.ParseMicros(markets.Custody)
	if err != nil || markets.Height == height {
		return custody - before, err
	}
	after, _, err := refundsAt(ctx, validator)
	if err != nil || after == before {
		return custody - before, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return custody - min(after, before+refundedBetween(ctx, validator, height, markets.Height)), nil
}

// refundsAt is the refund account's equity, and the height that it is of. Both are zero until the account is opened.
func refundsAt(ctx context.Context, validator *Ledger) (_ unit.Micros, height uint64, _ error) {
	account, err := validator.Holdings(ctx, RefundAccount)
	if refusal.CodeOf(err) == refusal.UnknownAccount {
		return 0, 0, nil
	} else if err != nil {
		return 0, 0, err
	}
	equity, err := unit.ParseMicros(account.Equity)
	return equity, account.Height, err
}

// refundedBetween is what the refund account got after one height and up to another, as far as history shows before ctx ends.
// It never fails, or a thief who floods the history could spoil every reading. What it misses counts as owed.
func refundedBetween(ctx context.Context, validator *Ledger, after, upTo uint64) (sum unit.Micros) {
	r := &halyardv1.Range{Limit: historyPage}
	for {
		page, err := validator.TransferHistory(ctx, RefundAccount, r)
		if err != nil {
			return sum
		}
		if page.GetCoverage().GetHeight() < upTo && sleep(ctx, indexPause) {
			continue
		}
		for _, x := range page.Transfers {
			if x.Height <= after {
				return sum
			}
			if amount, err := unit.ParseMicros(x.Amount); err == nil && x.Height <= upTo {
				sum += amount
			}
		}
		if r.After = page.GetCoverage().GetNext(); len(r.After) == 0 {
			return sum
		}
	}
}
