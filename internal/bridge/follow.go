package bridge

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// A chainState is what the program last read of the contract. It is never changed.
type chainState struct {
	final, latest *contract.View
	committee     contract.Committee // at latest
	unpaid        []contract.Payment // at latest
}

// A settledQueue is the contract's queue as far as it is final, reduced to the payments that are still open.
type settledQueue struct {
	length uint64
	open   []uint64
}

// followContract reads the contract again. Only what is final is kept from one step to the next,
// so a reorganisation needs no handling.
func (p *program) followContract(ctx context.Context) error {
	final, failure := p.followFinal(ctx)
	if last := p.chain.Load(); failure != nil && last != nil {
		// When finality stalls, nodes drop the finalized block's state. Payments still fall due, so the guard must go on.
		final = last.final
	} else if failure != nil {
		return failure
	}
	return errors.Join(failure, p.followLatest(ctx, final))
}

var errFallenBehind = errors.New("the EVM node has fallen behind what it served before")

func (p *program) followFinal(ctx context.Context) (*contract.View, error) {
	final, err := p.EVM.View(ctx, evm.Finalized)
	if err != nil {
		return nil, err
	}
	if last := p.chain.Load(); last != nil && final.Block.Number.Uint64() < last.final.Block.Number.Uint64() {
		return nil, errFallenBehind
	}
	open, err := final.Unpaid(ctx, p.settled.open, p.settled.length)
	if err != nil {
		return nil, err
	}
	if err := p.deposits.follow(ctx, final); err != nil {
		return nil, err
	}
	p.settled = settledQueue{final.QueueLength, numbersOf(open)}
	return final, nil
}

func (p *program) followLatest(ctx context.Context, final *contract.View) (err error) {
	s := &chainState{final: final}
	if s.latest, err = p.EVM.View(ctx, evm.Latest); err != nil {
		return err
	}
	if s.latest.Block.Number.Uint64() < final.Block.Number.Uint64() {
		return errFallenBehind
	}
	if s.committee, err = s.latest.Committee(ctx); err != nil {
		return err
	}
	if s.unpaid, err = s.latest.Unpaid(ctx, p.settled.open, p.settled.length); err != nil {
		return err
	}
	p.chain.Store(s)
	return p.measure(ctx, s)
}

func numbersOf(payments []contract.Payment) (numbers []uint64) {
	for _, payment := range payments {
		numbers = append(numbers, payment.Number)
	}
	return numbers
}

// receipts are the proved withdrawals that are not yet paid for good, by number.
type receipts struct {
	mu     sync.Mutex
	proved map[uint64]contract.Withdrawal
}

func (r *receipts) get(number uint64) (contract.Withdrawal, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	w, ok := r.proved[number]
	return w, ok
}

func (r *receipts) put(number uint64, w contract.Withdrawal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.proved == nil {
		r.proved = map[uint64]contract.Withdrawal{}
	}
	r.proved[number] = w
}

// runFrom is the proved withdrawals that follow a number with no gap, up to a count.
func (r *receipts) runFrom(after uint64, most int) (run []contract.Withdrawal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(run) < most {
		w, ok := r.proved[after+uint64(len(run))+1]
		if !ok {
			break
		}
		run = append(run, w)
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
	maps.DeleteFunc(r.proved, func(number uint64, _ contract.Withdrawal) bool {
		return number <= s.posted() && !unpaid[number]
	})
}

// posted is the last withdrawal that batches hold whichever way the chain goes. A void can put latest below final.
func (s *chainState) posted() uint64 { return min(s.final.LastWithdrawal, s.latest.LastWithdrawal) }

// maxReceipts bounds the withdrawals that wait for a batch in memory. The rest wait on the ledger.
const maxReceipts = 1 << 17

// followReceipts proves the withdrawals that the next batches need, and those that the contract is about to pay.
func (p *program) followReceipts(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	p.receipts.forget(s)
	var failure error
	if known := len(p.receipts.runFrom(s.posted(), maxReceipts)); known < maxReceipts {
		proved, err := p.ledger.Withdrawals(ctx, s.posted()+uint64(known))
		for _, w := range proved {
			p.receipts.put(w.Number, inBatch(w))
		}
		failure = err
	}
	for _, payment := range s.unpaid {
		if _, ok := p.receipts.get(payment.Number); ok || p.terms.IsRefund(payment.Number) {
			continue
		}
		w, err := p.ledger.Withdrawal(ctx, payment.Number)
		if refusal.CodeOf(err) == refusal.NotKept {
			break // nor will the later ones be there
		} else if err != nil {
			return err
		}
		p.receipts.put(w.Number, inBatch(w))
	}
	return failure
}
