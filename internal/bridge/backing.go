package bridge

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// freshBlock is the age up to which the EVM node's latest block can be compared with the ledger's present.
const freshBlock = time.Minute

// A shortage adds up the time for which the contract has held less than is owed, less the time for which it has not.
// A thief can make one reading fail, and money on its way can hide him from another, so neither starts it afresh.
type shortage struct {
	readAt   time.Time
	wasShort bool
	lasted   time.Duration
}

// note takes a reading, and reports whether the contract is short and has been for the limit.
func (s *shortage) note(now time.Time, isShort bool, limit time.Duration) bool {
	if elapsed := now.Sub(s.readAt); isShort && s.wasShort {
		s.lasted = min(s.lasted+elapsed, limit)
	} else if !isShort && !s.wasShort {
		s.lasted -= min(elapsed, s.lasted)
	}
	s.readAt, s.wasShort = now, isShort
	return isShort && s.lasted == limit
}

// watchBacking finds out whether the contract has long held less than is owed.
// A thief with the attestation keys can credit himself money and withdraw it on real receipts, so this is the only sign of him.
//
// The ledger's total comes with no proof, so only the custodian's own validator is asked. Whatever moves
// between the readings makes the debt look smaller, in the order that they are made here.
func (p *program) watchBacking(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil || time.Since(s.latest.Time()) > freshBlock {
		return nil
	}
	shortfall := -dollars(s.latest.Balance) // in floats, which forged amounts cannot overflow
	for _, payment := range s.unpaid {
		shortfall += dollars(payment.Amount)
	}
	for _, w := range p.receipts.runFrom(s.latest.LastWithdrawal, maxReceipts) {
		shortfall += dollars(w.Amount)
	}
	accounts, err := p.ownedOnLedger(ctx)
	if err != nil {
		return err
	}
	const rounding = 1
	shortfall += dollars(accounts) - dollars(p.Unbacked)
	p.metrics.shortfall.Set(max(0, shortfall))
	p.isLongShort.Store(p.shortage.note(time.Now(), shortfall >= rounding, p.terms.DisputePeriod/2))
	return nil
}

// ownedOnLedger is all the ledger's money but the refund account's, which nobody can spend.
func (p *program) ownedOnLedger(ctx context.Context) (unit.Micros, error) {
	markets, err := p.ownValidator.Markets(ctx)
	if err != nil {
		return 0, err
	}
	custody, err := unit.ParseMicros(markets.Custody)
	if err != nil {
		return 0, err
	}
	refunds, err := p.ownValidator.Holdings(ctx, RefundAccount)
	if refusal.CodeOf(err) == refusal.UnknownAccount {
		return custody, nil
	} else if err != nil {
		return 0, err
	}
	equity, err := unit.ParseMicros(refunds.Equity)
	return custody - equity, err
}
