package bridge

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// receipts are the proved withdrawals that are not yet paid for good, by number.
type receipts struct {
	mu     sync.Mutex
	proved map[uint64]receipt
}

type receipt struct {
	contract.Withdrawal
	height   unit.Height
	provedAt time.Time
	// awaitsReading holds until the contract's backing has been read since the proof. No batch has the withdrawal until then,
	// or a thief who credits himself, withdraws, and at once silences the ledger would be paid unseen.
	awaitsReading bool
	readyAt       time.Time // when that reading was counted
}

func (r *receipts) get(number uint64) (receipt, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	w, ok := r.proved[number]
	return w, ok
}

func (r *receipts) put(number uint64, w contract.Withdrawal, height unit.Height) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.proved == nil {
		r.proved = map[uint64]receipt{}
	}
	r.proved[number] = receipt{Withdrawal: w, height: height, provedAt: time.Now(), awaitsReading: true}
}

// noteReading takes the time at which a reading of the backing began.
func (r *receipts) noteReading(began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for number, w := range r.proved {
		if w.awaitsReading && w.provedAt.Before(began) {
			w.awaitsReading, w.readyAt = false, time.Now()
			r.proved[number] = w
		}
	}
}

// runFrom is the proved withdrawals that follow a number with no gap, up to a count.
func (r *receipts) runFrom(after uint64, most int) []contract.Withdrawal {
	return r.runWhile(after, most, func(receipt) bool { return true })
}

// readyFrom is the part of runFrom that may go in a batch.
func (r *receipts) readyFrom(after uint64, most int) []contract.Withdrawal {
	return r.runWhile(after, most, func(w receipt) bool { return !w.awaitsReading })
}

func (r *receipts) runWhile(after uint64, most int, holds func(receipt) bool) (run []contract.Withdrawal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(run) < most {
		w, ok := r.proved[after+uint64(len(run))+1]
		if !ok || !holds(w) {
			break
		}
		run = append(run, w.Withdrawal)
	}
	return run
}

// forget drops those that a final batch holds, unless they are unpaid.
func (r *receipts) forget(s *chainState) {
	unpaid := map[uint64]bool{}
	for _, payment := range s.unpaid {
		unpaid[payment.Number] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.proved, func(number uint64, _ receipt) bool {
		return number <= s.posted() && !unpaid[number]
	})
}

// forgetAbove drops those of later blocks that had been proved by some time, and reports how many there were.
func (r *receipts) forgetAbove(height unit.Height, provedBy time.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := len(r.proved)
	maps.DeleteFunc(r.proved, func(_ uint64, w receipt) bool { return w.height > height && w.provedAt.Before(provedBy) })
	return before - len(r.proved)
}

// posted is the last withdrawal that batches hold whichever way the chain goes. A void can put latest below final.
func (s *chainState) posted() uint64 {
	return min(cmp.Or(s.final, s.latest).LastWithdrawal, s.latest.LastWithdrawal)
}

// maxReceipts bounds the withdrawals that wait for a batch in memory. The rest wait on the ledger.
const maxReceipts = 1 << 17

// followReceipts proves the withdrawals that the next batches need. It is also how an idle program hears of a rollback.
func (p *program) followReceipts(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	p.receipts.forget(s)
	var proved []client.Withdrawal
	var err error
	if known := len(p.receipts.runFrom(s.posted(), maxReceipts)); known < maxReceipts {
		proved, err = p.ledger.Withdrawals(ctx, s.posted()+uint64(known))
	}
	if err := p.followTimeline(ctx); err != nil { // after the proofs, which may be the first of a new timeline
		return err
	}
	for _, w := range proved {
		p.receipts.put(w.Number, inBatch(w), w.Height)
	}
	return err
}

// A denial is the validators' word that they have no withdrawal from some number on, given after a state that had it queued.
// It proves nothing, but it shows that waiting for a proof is in vain.
type denial struct {
	from  uint64
	state *chainState
}

// covers reports whether d, which may be nil, is of this very payment.
func (d *denial) covers(payment contract.Payment, s *chainState) bool {
	return d != nil && d.state.latest.Era == s.latest.Era && d.from <= payment.Number && payment.Number <= d.state.latest.LastWithdrawal
}

// proveOrDeny asks twice for a queued withdrawal that is missing. In between it sees that the ledger is moving, and that it hears of that.
// It has a loop of its own, since the guard may not have the time that it takes to ask every validator for the next withdrawal.
func (p *program) proveOrDeny(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	var denied *denial
	defer func() { p.denial.Store(denied) }()
	missing, err := p.proveUnpaid(ctx, p.proveInHaste, s)
	if missing == 0 || !sleep(ctx, p.Turn.Duration/pollsPerTurn) {
		return err
	}
	if head, err := p.ledger.Head(ctx); err != nil || s.readAt.Sub(head.Time.Clock()) > freshHead {
		return err
	}
	if missing, err = p.proveUnpaid(ctx, p.proveInHaste, s); missing != 0 {
		denied = &denial{missing, s}
	}
	return err
}

// freshHead is the age up to which the ledger's newest block shows that it is moving.
const freshHead = 2 * time.Second

// proveUnpaid proves the queued withdrawals in order, up to the first that no validator has. It returns that one's number, or 0.
func (p *program) proveUnpaid(ctx context.Context, prove prover, s *chainState) (missing uint64, _ error) {
	var numbers []uint64
	for _, payment := range s.unpaid {
		if _, ok := p.receipts.get(payment.Number); !ok && !p.terms.IsRefund(payment.Number) {
			numbers = append(numbers, payment.Number)
		}
	}
	return proveInOrder(ctx, prove, numbers, func(w client.Withdrawal) { p.receipts.put(w.Number, inBatch(w), w.Height) })
}

func (p *program) proveInHaste(ctx context.Context, number uint64) (client.Withdrawal, error) {
	return hedge(ctx, p.validators, &p.quickest, func(ctx context.Context, validator *Ledger) (client.Withdrawal, error) {
		return validator.Withdrawal(ctx, number)
	})
}
