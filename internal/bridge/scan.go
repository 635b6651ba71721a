package bridge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// blocksPerStep is how many blocks a scan reads in each direction at a time.
const blocksPerStep = 256

// turnsBeforeScan is how long a program gives the validators' history to show a credit.
const turnsBeforeScan = 10

// A scan finds credits that are older than the validators' history, by reading blocks. It spreads both ways from the time of
// the contract's last batch, since that settled nearly all that had been credited, and the next would have come within the hour.
type scan struct{ low, high unit.Height } // it has read from low up to but not including high; both are 0 at first

// step reads some more blocks, and reports whether any are left.
func (s *scan) step(ctx context.Context, l *Ledger, lastBatch time.Time, found func(Credit)) (bool, error) {
	head, err := l.lastHeight(ctx)
	if err != nil {
		return false, err
	}
	if s.high == 0 {
		start, err := l.heightAt(ctx, lastBatch, head)
		if err != nil {
			return false, err
		}
		s.low, s.high = start, start
	}
	next := scan{s.low - min(s.low-1, blocksPerStep), min(s.high+blocksPerStep, head+1)}
	if err := errors.Join(l.creditsBetween(ctx, s.high, next.high, found), l.creditsBetween(ctx, next.low, s.low, found)); err != nil {
		return false, err
	}
	*s = next
	return s.low > 1 || s.high <= head, nil
}

// lastHeight is only one validator's word if none votes, as when all wait for a go-ahead. Each block that is read proves itself.
func (l *Ledger) lastHeight(ctx context.Context) (unit.Height, error) {
	if head, err := l.LastBlock(ctx); err == nil {
		return head.Height, nil
	}
	status, err := l.Status(ctx)
	if err == nil && status.Height == 0 {
		err = errors.New("the validator has no block yet")
	}
	return unit.Height(status.GetHeight()), err
}

// heightAt is that of the first block which is kept and not older than a time, or else the head's.
func (l *Ledger) heightAt(ctx context.Context, at time.Time, head unit.Height) (unit.Height, error) {
	low, high := unit.Height(1), head
	for low < high {
		middle := low + (high-low)/2
		b, err := l.Block(ctx, middle)
		if err != nil && refusal.CodeOf(err) != refusal.NotKept {
			return 0, err
		}
		if err != nil || b.Time.Clock().Before(at) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// creditsBetween reads those blocks that are kept, from one height up to but not including another.
func (l *Ledger) creditsBetween(ctx context.Context, from, end unit.Height, found func(Credit)) error {
	var failures [receiptsAtOnce]error
	var readers sync.WaitGroup
	for i := range failures {
		readers.Go(func() {
			for height := from + unit.Height(i); height < end && failures[i] == nil; height += receiptsAtOnce {
				if err := l.creditsAt(ctx, height, found); refusal.CodeOf(err) != refusal.NotKept {
					failures[i] = err
				}
			}
		})
	}
	readers.Wait()
	return cmp.Or(failures[:]...)
}

// creditedAmong lists those of the first few deposits that the validators say are credited.
func (l *Ledger) creditedAmong(ctx context.Context, list []deposit) ([]uint64, error) {
	numbers := depositNumbers(list[:min(len(list), numbersPerQuestion)])
	isCredited, err := l.HasCredited(ctx, numbers...)
	return slices.DeleteFunc(numbers, func(number uint64) bool { return !isCredited[number] }), err
}

// findOldCredits scans while a deposit is credited, and no history says where.
func (p *program) findOldCredits(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	isSettled := func(d deposit) bool { return d.Number <= s.latest.LastSettled }
	sought := p.deposits.where(func(d *deposit) bool {
		return p.mayBeCredited(d) && (!d.isHeld() || isSettled(*d)) && time.Since(d.seen) > turnsBeforeScan*p.Turn.Duration
	})
	lost, err := p.ledger.creditedAmong(ctx, sought)
	// In a halt the validators serve only blocks. A batch that has settled a deposit is then reason enough to look.
	if mustLook := len(lost) > 0 || err != nil && slices.ContainsFunc(sought, isSettled); !mustLook {
		if err == nil {
			p.scan = scan{}
		}
		return err
	}
	hasMore, err := p.scan.step(ctx, p.ledger, s.latest.PostedAt, p.deposits.credited)
	if err == nil && !hasMore {
		p.scan = scan{} // a validator may have hidden the block
	}
	return err
}
