package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

// A verdict is what the ledger says of something in a batch. Each is worse than the one before.
type verdict int

const (
	borneOut verdict = iota + 1
	unbacked         // the ledger has it, but the contract has not been seen to hold enough since it was queued
	unproved
	denied // unproved, and validators that keep up say that there is no such thing
	// inconsistent is contradicted, but only by two answers of the EVM node taken together. They may be of two states.
	inconsistent
	contradicted
)

// A finding is a verdict on a number, and when that can be claimed. A deposit that was settled with no refund never can.
type finding struct {
	verdict verdict
	due     time.Time
}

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
	case w.Withdrawal != payment.Withdrawal():
		return contradicted
	}
	return borneOut
}

// judgeSettlement compares what a batch says of a deposit with the ledger.
func judgeSettlement(d deposit, refunded bool) verdict {
	switch {
	case d.credit == nil:
		return unproved
	case refunded && !d.refunded():
		return contradicted
	case !refunded && d.refunded():
		return inconsistent
	}
	return borneOut
}

const (
	// confirmingBlocks is at how many blocks in a row a batch must be inconsistent.
	confirmingBlocks = 4
	// overdueGrace is the time for a proof of a payment that is already due. Only the cap or a lock has held it back until now.
	overdueGrace = 5 * time.Minute
)

// A suspect is something in a batch that the ledger has not borne out.
type suspect struct {
	since, deadline time.Time
	inconsistencies int    // in a row
	lastBlock       string // the hash of the block of the last of those
}

// note takes a finding as of a view, and returns a reason to lock, if there is one by now.
//
// A proof may take half of the time that is left, by the contract's clock, until the payment falls due. That is half the dispute
// period for a program that saw the batch at once. One that starts late, or forgets, still locks in time.
func (s *suspect) note(f finding, v *contract.View, now time.Time) (reason string) {
	half, left := v.DisputePeriod/2, f.due.Sub(v.Time())
	patience := left / 2
	if f.due.IsZero() {
		patience = half
	} else if left <= 0 {
		patience = min(half, overdueGrace)
	}
	if s.since.IsZero() || now.Add(patience).Before(s.deadline) {
		s.since, s.deadline = cmp.Or(s.since, now), now.Add(patience)
	}
	if f.verdict != inconsistent {
		s.inconsistencies = 0
	} else if block := string(v.Block.Hash); block != s.lastBlock {
		s.inconsistencies, s.lastBlock = s.inconsistencies+1, block
	}
	switch {
	case f.verdict == contradicted, s.inconsistencies >= confirmingBlocks:
		return "the ledger contradicts"
	case f.verdict == denied && left <= half:
		return "after half the dispute period, the validators have no"
	case now.Before(s.deadline):
		return ""
	case f.verdict == unbacked:
		return "the contract has held less than is owed since it queued"
	}
	return "the ledger has not borne out in time"
}

// longestCatchUp bounds a catchUp, so that nobody can put a lock off by giving proofs slowly.
const longestCatchUp = time.Minute

// A catchUp is the time after a start in which the program proves what was queued before. Those payments may be all but due,
// so their proofs are waited for as long as each look finds fewer of them missing.
type catchUp struct {
	began   time.Time
	missing int
	isOver  bool
}

// note takes the findings of a look, and reports whether the program is still catching up.
func (c *catchUp) note(findings map[uint64]finding, now time.Time) bool {
	missing := 0
	for _, f := range findings {
		if f.verdict == unproved {
			missing++
		}
	}
	hasStalled := !c.began.IsZero() && missing >= c.missing
	c.began, c.missing = cmp.Or(c.began, now), missing
	c.isOver = c.isOver || hasStalled || now.Sub(c.began) > longestCatchUp
	return !c.isOver
}

// guard locks the contract if the ledger contradicts a batch, or has not borne it out in time.
// Nothing can prove that a withdrawal does not exist, and a thief who can forge a batch can also silence the ledger.
// So a custodian that is cut off from every validator and every peer locks too. So does one that finds the contract short.
func (p *program) guard(ctx context.Context) error {
	p.guarding.Beat()
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	findings, err := p.review(ctx, s)
	var complaint string
	var lacksProof bool
	isCatchingUp := p.catchUp.note(findings, time.Now())
	suspects := map[uint64]suspect{}
	if err != nil { // the review was cut short, and clears only what it has found borne out
		maps.Copy(suspects, p.suspects)
	}
	for number, f := range findings {
		if f.verdict == borneOut {
			delete(suspects, number)
			continue
		}
		suspect := p.suspects[number]
		if reason := suspect.note(f, s.latest, time.Now()); reason != "" && !(f.verdict == unproved && isCatchingUp) {
			complaint = fmt.Sprintf("%s number %d", reason, number)
		}
		suspects[number], lacksProof = suspect, lacksProof || time.Since(suspect.since) > p.Turn.Duration
	}
	if p.backing.Load().isLong && len(s.unpaid) > 0 {
		complaint = cmp.Or(complaint, "the contract has held less than is owed for half the dispute period")
	}
	if r, backing := p.presentReckoning(), p.backing.Load(); r != nil && len(r.Losses) > 0 && backing.wasShort && backing.readings >= shortReadings {
		complaint = cmp.Or(complaint, "a rollback has left the contract with less than is owed: see halyard bridge owed")
	}
	p.suspects = suspects
	p.lacksProof.Store(lacksProof)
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

func (p *program) reviewPatience() time.Duration { return max(time.Second, p.terms.DisputePeriod/20) }

// review judges the unpaid payments and the settled deposits, by number.
// After a failure it still has a finding for each payment, and it does not wait long for the EVM node.
func (p *program) review(ctx context.Context, s *chainState) (map[uint64]finding, error) {
	ctx, cancel := context.WithTimeout(ctx, p.reviewPatience())
	defer cancel()
	var failure error
	findings, denial, backing := map[uint64]finding{}, p.denial.Load(), p.backing.Load()
	for _, payment := range s.unpaid {
		if p.predatesRun(payment, s) {
			continue
		}
		if p.terms.IsRefund(payment.Number) && failure == nil {
			failure = p.deposits.hold(ctx, s.latest, payment.Number)
		}
		v := p.judge(payment)
		if v == unproved && denial.covers(payment, s) {
			v = denied
		} else if v == borneOut && backing.hasLastedSince(p.terms.QueuedAt(payment)) {
			v = unbacked
		}
		findings[payment.Number] = finding{v, payment.Due}
	}
	return findings, errors.Join(failure, p.reviewCredits(ctx, s, findings), p.reviewSettled(ctx, s, findings))
}

// predatesRun reports whether a payment is a refund whose dispute ended before this run began. Its credit's block may be gone.
func (p *program) predatesRun(payment contract.Payment, s *chainState) bool {
	_, isHeld := p.deposits.get(payment.Number)
	mayBeFinal := s.final == nil || payment.Number <= s.final.LastSettled
	return p.terms.IsRefund(payment.Number) && !isHeld && mayBeFinal && !payment.Due.After(p.startedAt)
}

// reviewCredits finds deposits that the ledger gave to another owner or in another amount.
// That cannot be undone, so it calls for one lock. What follows is for the cold keys to decide.
func (p *program) reviewCredits(ctx context.Context, s *chainState, findings map[uint64]finding) error {
	for _, d := range p.deposits.where(func(d *deposit) bool { return d.miscredited() && !d.alerted }) {
		again, err := s.latest.Deposits(ctx, d.Number-1, d.Number)
		if err != nil {
			return err
		}
		if again[0] != d.Deposit {
			p.deposits.add(again, true)
			continue
		}
		findings[d.Number] = finding{verdict: contradicted}
		p.deposits.edit(d.Number, func(d *deposit) { d.alerted = s.latest.Locked })
	}
	return nil
}

// reviewSettled finds deposits that a batch has passed over, which would then be neither credited nor refunded.
// It forgets those that are done with.
func (p *program) reviewSettled(ctx context.Context, s *chainState, findings map[uint64]finding) error {
	settled := p.deposits.where(func(d *deposit) bool { return d.Number <= s.latest.LastSettled })
	refunds, err := s.latest.Payments(ctx, depositNumbers(settled))
	if err != nil {
		return err
	}
	done := map[uint64]bool{}
	for i, d := range settled {
		v := judgeSettlement(d, refunds[i].State != contract.None)
		if refunds[i].IsClosed() && v == unproved {
			continue // A rollback has given up its credit to the refund account. That is made again, and no payment rests on it.
		}
		if refunds[i].IsClosed() && v == contradicted {
			v = borneOut // the money has gone, and no lock can bring it back
		}
		f, isOpen := findings[d.Number]
		f.verdict = max(f.verdict, v)
		findings[d.Number] = f
		needsLock := d.miscredited() && !d.alerted
		done[d.Number] = v == borneOut && !isOpen && !needsLock && refunds[i].State != contract.Queued && s.isSettledForGood(d.Number)
	}
	p.deposits.forget(done)
	return nil
}
