package bridge

import (
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
)

// A chainState is what the program last read of the contract. It is never changed.
type chainState struct {
	latest    *contract.View
	committee contract.Committee // at latest
	unpaid    []contract.Payment // at latest
	readAt    time.Time
	// final is nil if this run has not read a finalized block. When finality stalls, nodes drop that block's state.
	// Payments still fall due, so only the crediting of deposits may depend on it.
	final *contract.View
}

// A finalState is the contract at a finalized block. It is never changed.
// Nothing else is kept from one reading to the next, so a reorganisation needs no handling.
type finalState struct {
	*contract.View
	open []uint64 // the payments in its queue that are not closed
}

var errFallenBehind = errors.New("the EVM node has fallen behind what it served before")

func (p *program) followFinal(ctx context.Context) error {
	final, err := p.EVM.View(ctx, evm.Finalized)
	if err != nil {
		return err
	}
	last, known, from := p.final.Load().queue()
	if final.IsBefore(last) {
		return errFallenBehind
	}
	open, err := final.Open(ctx, known, from)
	if err != nil {
		return err
	}
	if err := p.deposits.follow(ctx, final); err != nil {
		return err
	}
	p.final.Store(&finalState{final, numbersOf(open)})
	return nil
}

// queue says how far the contract's queue has been read for good, and what was open in it. f may be nil.
func (f *finalState) queue() (asOf *contract.View, open []uint64, length uint64) {
	if f == nil {
		return nil, nil, 0
	}
	return f.View, f.open, f.QueueLength
}

func (p *program) followLatest(ctx context.Context) (err error) {
	final, known, from := p.final.Load().queue()
	s := &chainState{final: final}
	if s.latest, err = p.EVM.View(ctx, evm.Latest); err != nil {
		return err
	}
	if last := p.chain.Load(); s.latest.IsBefore(final) || last != nil && s.latest.IsBefore(last.latest) {
		return errFallenBehind
	}
	if s.committee, err = s.latest.Committee(ctx); err != nil {
		return err
	}
	if s.unpaid, err = s.latest.Unpaid(ctx, known, from); err != nil {
		return err
	}
	s.readAt = time.Now()
	p.chain.Store(s)
	return errors.Join(p.deposits.preview(ctx, s), p.measure(ctx, s))
}

// isSettledForGood reports whether a final batch has settled a deposit, and no order is known to have voided that.
func (s *chainState) isSettledForGood(number uint64) bool {
	return s.final != nil && number <= s.final.LastSettled && s.final.Era == s.latest.Era
}

func numbersOf(payments []contract.Payment) (numbers []uint64) {
	for _, payment := range payments {
		numbers = append(numbers, payment.Number)
	}
	return numbers
}
