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
	queue contract.Bookmark
}

var errFallenBehind = errors.New("the EVM node has fallen behind what it served before")

func (p *program) followFinal(ctx context.Context) error {
	final, err := p.EVM.View(ctx, evm.Finalized)
	if err != nil {
		return err
	}
	if last := p.final.Load(); last != nil && final.IsBefore(last.View) {
		return errFallenBehind
	}
	if p.finalQueue, err = final.DropClosed(ctx, p.finalQueue); err != nil {
		return err
	}
	if p.finalQueue, err = final.Skim(ctx, p.finalQueue); err != nil {
		return err
	}
	if err := p.deposits.follow(ctx, final); err != nil {
		return err
	}
	p.final.Store(&finalState{final, p.finalQueue})
	return nil
}

func (p *program) followLatest(ctx context.Context) (err error) {
	s, final := new(chainState), p.final.Load()
	if final != nil {
		s.final = final.View
	}
	if s.latest, err = p.EVM.View(ctx, evm.Latest); err != nil {
		return err
	}
	if last := p.chain.Load(); s.latest.IsBefore(s.final) || last != nil && s.latest.IsBefore(last.latest) {
		return errFallenBehind
	}
	if s.committee, err = s.latest.Committee(ctx); err != nil {
		return err
	}
	if s.unpaid, err = p.readUnpaid(ctx, s.latest, final); err != nil {
		return err
	}
	s.readAt = time.Now()
	p.chain.Store(s)
	return errors.Join(p.deposits.preview(ctx, s), p.measure(ctx, s))
}

// readUnpaid reads on from the final state. If that is nil it reads the whole queue, and keeps its place through failures.
// It starts afresh once it has come to the end, since a reorganisation may have undone what it passed over.
func (p *program) readUnpaid(ctx context.Context, latest *contract.View, final *finalState) (unpaid []contract.Payment, err error) {
	if final != nil {
		return latest.Unpaid(ctx, final.queue)
	}
	if p.unfinalQueue, err = latest.Skim(ctx, p.unfinalQueue); err != nil {
		return nil, err
	}
	if unpaid, err = latest.Unpaid(ctx, p.unfinalQueue); err == nil {
		p.unfinalQueue = contract.Bookmark{}
	}
	return unpaid, err
}

// isSettledForGood reports whether a final batch has settled a deposit, and no order is known to have voided that.
func (s *chainState) isSettledForGood(number uint64) bool {
	return s.final != nil && number <= s.final.LastSettled && s.final.Era == s.latest.Era
}
