package bridge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

// A verdict is what the ledger says of something in a batch.
type verdict int

const (
	unproved verdict = iota
	borneOut
	contradicted
)

// judge compares a queued payment with the ledger.
func (p *program) judge(payment contract.Payment) verdict {
	if p.terms.IsRefund(payment.Number) {
		d, _ := p.deposits.get(payment.Number)
		return judgeSettlement(d, true)
	}
	w, ok := p.receipts.get(payment.Number)
	switch {
	case !ok:
		return unproved
	case w != contract.Withdrawal{Account: payment.Account, To: payment.To, Amount: payment.Amount}:
		return contradicted
	}
	return borneOut
}

// judgeSettlement compares what a batch says of a deposit with the ledger.
func judgeSettlement(d deposit, refunded bool) verdict {
	switch {
	case d.credit == nil:
		return unproved
	case d.refunded() != refunded:
		return contradicted
	}
	return borneOut
}

// guard locks the contract if the ledger contradicts a batch, or has not borne it out in half the dispute period.
// Nothing can prove that a withdrawal does not exist, and a thief who can forge a batch can also silence the ledger.
// So a custodian that is cut off from every validator for that long locks too. So does one that finds the contract short.
func (p *program) guard(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	verdicts, err := p.review(ctx, s)
	var complaint string
	suspects := map[uint64]time.Time{}
	for number, v := range verdicts {
		if v == contradicted {
			complaint = fmt.Sprintf("the ledger contradicts number %d", number)
		} else if v == unproved {
			suspects[number] = cmp.Or(p.suspects[number], time.Now())
			if time.Since(suspects[number]) > p.terms.DisputePeriod/2 && complaint == "" {
				complaint = fmt.Sprintf("the ledger has not borne out number %d in half the dispute period", number)
			}
		}
	}
	if p.isLongShort.Load() && len(s.unpaid) > 0 {
		complaint = cmp.Or(complaint, "the contract has held less than is owed for half the dispute period")
	}
	if err != nil { // the review was cut short, and clears nobody
		maps.Copy(suspects, p.suspects)
	}
	p.suspects = suspects
	p.metrics.unproved.Set(float64(len(suspects)))
	p.metrics.alarmed.Set(oneIf(complaint != ""))
	if wasAlarmed := p.alarmed.Swap(complaint != ""); complaint != "" && !wasAlarmed {
		p.Log.Error("locking the contract", "reason", complaint)
	}
	if complaint != "" && !s.latest.Locked {
		return p.transact(ctx, "lock", p.EVM.Lock())
	}
	return err
}

// review judges the unpaid payments and the settled deposits, by number, and forgets the deposits that are done with.
// After a failure it still returns the verdicts that it has.
func (p *program) review(ctx context.Context, s *chainState) (map[uint64]verdict, error) {
	verdicts := map[uint64]verdict{}
	for _, payment := range s.unpaid {
		if _, isHeld := p.deposits.get(payment.Number); p.terms.IsRefund(payment.Number) && !isHeld && payment.Number <= s.final.LastSettled {
			if !payment.Due.After(s.latest.Time()) {
				continue // its dispute ended before this run began
			}
			list, err := s.final.Deposits(ctx, payment.Number-1, payment.Number)
			if err != nil {
				return verdicts, err
			}
			p.deposits.add(list)
		}
		verdicts[payment.Number] = p.judge(payment)
	}

	// A batch can also cheat by passing over a deposit, which would then be neither credited nor refunded.
	settled := p.deposits.where(func(d *deposit) bool { return d.Number <= s.latest.LastSettled })
	numbers := make([]uint64, len(settled))
	for i, d := range settled {
		numbers[i] = d.Number
	}
	refunds, err := s.latest.Payments(ctx, numbers)
	if err != nil {
		return verdicts, err
	}
	done := map[uint64]bool{}
	for i, d := range settled {
		v := judgeSettlement(d, refunds[i].State != contract.None)
		if refunds[i].State > contract.Queued && v == contradicted {
			v = borneOut // the money has gone, and no lock can bring it back
		}
		verdicts[d.Number] = v
		done[d.Number] = v == borneOut && d.Number <= s.final.LastSettled && refunds[i].State != contract.Queued && s.final.Era == s.latest.Era
	}
	// A wrong credit cannot be undone, so it calls for one lock. What follows is for the cold keys to decide.
	for _, d := range p.deposits.where(func(d *deposit) bool { return d.miscredited() && !d.alerted }) {
		verdicts[d.Number], done[d.Number] = contradicted, false
		p.deposits.edit(d.Number, func(d *deposit) { d.alerted = s.latest.Locked })
	}
	p.deposits.forget(done)
	return verdicts, nil
}
