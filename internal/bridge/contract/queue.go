package contract

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/evm"
)

// A Bookmark says how far the contract's queue has been read, and which payments up to there were not closed.
// Voided ones are among them, so that one wrong answer loses none. The zero Bookmark is the queue's start.
type Bookmark struct {
	open   []uint64
	length uint64
}

// Skim reads the queue on from a bookmark to its end. The queue has every payment that was ever made, so that can take
// thousands of calls. If one fails, Skim returns how far it came, and a later view can go on from there.
func (v *View) Skim(ctx context.Context, b Bookmark) (Bookmark, error) {
	b.open = slices.Clip(b.open) // others may hold the same array
	for b.length < v.QueueLength {
		end := min(b.length+page, v.QueueLength)
		open, err := v.open(ctx, Bookmark{length: b.length}, end)
		if err != nil {
			return b, err
		}
		b = Bookmark{append(b.open, numbersOf(open)...), end}
	}
	return b, nil
}

// Walk visits the payments of the queue from a place on. It returns how far it has come, even with an error.
func (v *View) Walk(ctx context.Context, place uint64, visit func(Payment)) (uint64, error) {
	for place < v.QueueLength {
		end := min(place+page, v.QueueLength)
		numbers, err := v.queue(ctx, place, end)
		if err != nil {
			return place, err
		}
		payments, err := v.Payments(ctx, numbers)
		if err != nil {
			return place, err
		}
		for _, p := range payments {
			visit(p)
		}
		place = end
	}
	return place, nil
}

func (v *View) queue(ctx context.Context, first, end uint64) ([]uint64, error) {
	return readRange(ctx, v, "queue(uint256,uint256)", first, end, (*evm.Reader).Uint)
}

// DropClosed is a bookmark without the payments that have been closed since they were read.
func (v *View) DropClosed(ctx context.Context, b Bookmark) (Bookmark, error) {
	open, err := v.open(ctx, b, b.length)
	if err != nil {
		return b, err
	}
	return Bookmark{numbersOf(open), b.length}, nil
}

// Unpaid lists the queued payments, by number. It passes over those that a bookmark knows to be closed.
func (v *View) Unpaid(ctx context.Context, b Bookmark) ([]Payment, error) {
	list, err := v.open(ctx, b, v.QueueLength)
	if slices.ContainsFunc(list, func(p Payment) bool { return p.State == None && p.Number <= v.LastWithdrawal }) {
		return nil, evm.ErrTwoStates
	}
	return slices.DeleteFunc(list, func(p Payment) bool { return p.State != Queued }), err
}

// open lists the payments that are not closed, among a bookmark's and those after it up to a place in the queue.
func (v *View) open(ctx context.Context, b Bookmark, end uint64) ([]Payment, error) {
	numbers, err := v.queue(ctx, b.length, end)
	if err != nil {
		return nil, err
	}
	numbers = append(numbers, b.open...)
	slices.Sort(numbers)
	list, err := v.Payments(ctx, slices.Compact(numbers))
	return slices.DeleteFunc(list, Payment.IsClosed), err
}

func numbersOf(payments []Payment) (numbers []uint64) {
	for _, payment := range payments {
		numbers = append(numbers, payment.Number)
	}
	return numbers
}
