package bridge

// A restart of the ledger may give up withdrawals that the contract has taken, and their numbers are then used again.
// This file finds those payments. It needs no record of what was given up: the contract keeps every payment, and the
// validators every receipt.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newsTime is how long after a restart a batch may still come from programs that have not heard of it.
// It also allows for the difference between the two chains' clocks.
const newsTime = time.Hour

// A stray is a payment of the contract that is not the ledger's withdrawal of that number.
type stray struct {
	contract.Payment
	successor *client.Withdrawal // the ledger's withdrawal of that number, or nil if it has none yet
}

// A straySearch belongs to one timeline of the ledger and one era of the contract. It keeps its place through failures.
type straySearch struct {
	placesRead uint64               // of the contract's queue
	queuedAt   map[uint64]time.Time // of the payments that may be from before a restart, by number
	hasNew     bool                 // some of those have not been sorted out yet
	// suspects are the withdrawals' numbers that are not known to be borne out, each with the ledger's receipt or nil.
	suspects map[uint64]*client.Withdrawal
	borneOut map[uint64]bool
}

func newStraySearch() straySearch {
	return straySearch{queuedAt: map[uint64]time.Time{}, suspects: map[uint64]*client.Withdrawal{}, borneOut: map[uint64]bool{}}
}

// lastStrayTime is the latest time, by the view's clock, at which a batch can have held what a restart gave up.
func lastStrayTime(restart timeline.Start, present timeline.Place, v *contract.View) time.Time {
	lead := max(0, v.Time().Sub(present.Time.Clock()))
	return restart.Began.Clock().Add(lead + newsTime)
}

// find lists the strays of a view, by number. No reorganisation can change the queue up to finalLength.
func (s *straySearch) find(ctx context.Context, ledger *Ledger, present timeline.Place, v *contract.View, finalLength uint64) ([]stray, error) {
	if err := s.readQueue(ctx, present, v, finalLength); err != nil {
		return nil, err
	}
	if s.hasNew {
		for _, restart := range present.Timelines.Starts {
			if err := s.suspectSince(ctx, ledger, restart.Kept, s.withdrawalsQueuedBy(lastStrayTime(restart, present, v), v)); err != nil {
				return nil, err
			}
		}
		s.hasNew = false
	}
	return s.compare(ctx, ledger, v)
}

func (s *straySearch) readQueue(ctx context.Context, present timeline.Place, v *contract.View, finalLength uint64) (err error) {
	lastTime := lastStrayTime(present.Timelines.Last(), present, v)
	// A header lists only the last restarts. All that can still matter from an earlier one is a return.
	hasUnlisted := !present.Timelines.Reaches(0)
	s.placesRead, err = v.Walk(ctx, min(s.placesRead, finalLength), func(p contract.Payment) {
		at := v.QueuedAt(p)
		if _, isKnown := s.queuedAt[p.Number]; isKnown || p.State == contract.None || at.After(lastTime) {
			return
		}
		s.queuedAt[p.Number], s.hasNew = at, true
		if hasUnlisted && p.State == contract.Returned && !v.IsRefund(p.Number) {
			s.suspects[p.Number] = nil
		}
	})
	return err
}

func (s *straySearch) withdrawalsQueuedBy(lastTime time.Time, v *contract.View) (numbers []uint64) {
	for number, at := range s.queuedAt {
		if !v.IsRefund(number) && !at.After(lastTime) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// suspectSince takes those of some rising numbers that the ledger had not used below a height. A restart may have decided
// its last kept height again, so that one counts as new.
func (s *straySearch) suspectSince(ctx context.Context, ledger *Ledger, kept unit.Height, numbers []uint64) error {
	low, high := 0, len(numbers)
	for low < high {
		middle := low + (high-low)/2
		w, err := ledger.Withdrawal(ctx, numbers[middle])
		if err != nil && refusal.CodeOf(err) != refusal.NotKept {
			return err
		}
		if err == nil && w.Height < kept {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for _, number := range numbers[low:] {
		if _, isSuspect := s.suspects[number]; !isSuspect && !s.borneOut[number] {
			s.suspects[number] = nil
		}
	}
	return nil
}

func (s *straySearch) compare(ctx context.Context, ledger *Ledger, v *contract.View) (strays []stray, _ error) {
	numbers := slices.Sorted(maps.Keys(s.suspects))
	unproved := slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool { return s.suspects[number] != nil })
	if _, err := proveInOrder(ctx, ledger.Withdrawal, unproved, func(w client.Withdrawal) { s.suspects[w.Number] = &w }); err != nil {
		return nil, err
	}
	payments, err := v.Payments(ctx, numbers)
	for _, p := range payments {
		switch w := s.suspects[p.Number]; {
		case w != nil && Pays(p, *w):
			delete(s.suspects, p.Number)
			s.borneOut[p.Number] = true
		case p.State != contract.None:
			strays = append(strays, stray{p, w})
		}
	}
	return strays, err
}
