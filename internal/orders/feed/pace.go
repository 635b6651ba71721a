package feed

// This file decides when to report. Every validator checks every report, and blocks carry them, so they are not made for each quote.

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// urgentMove is the share of a price by which it must move to be reported early. Less would not pay the fees of trading against it.
	urgentMove = 0.0005
	// looksPerBlock is how often streams are looked at for such a move.
	looksPerBlock = 4
)

// A pace has a report made each interval, and sooner if a price has moved. Early ones are a block apart, since a block takes only one.
type pace struct {
	interval, block time.Duration
	lastEarly       time.Time
}

func newPace(c Config) *pace {
	return &pace{interval: c.Interval, block: c.Genesis.Rules.BlockInterval.Duration()}
}

// await returns when the report after one with those prices is due, or else with ctx's error.
func (p *pace) await(ctx context.Context, f *feed, reported []unit.Ticks) error {
	due := time.Now().Add(p.interval)
	for f.hasStream() {
		wait := max(p.block/looksPerBlock, time.Until(p.lastEarly.Add(p.block)))
		if wait >= time.Until(due) {
			break
		}
		if err := watch.Sleep(ctx, wait); err != nil {
			return err
		}
		if terms := f.followTerms(ctx); hasMoved(reported, f.survey(terms).ticks(terms)) {
			p.lastEarly = time.Now()
			return nil
		}
	}
	return watch.Sleep(ctx, time.Until(due))
}

func (f *feed) hasStream() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.readers, func(r *reader) bool { return r.streams })
}

// hasMoved counts a market's first price as a move, and not the loss of its price.
func hasMoved(before, now []unit.Ticks) bool {
	for m, price := range now {
		var was unit.Ticks
		if m < len(before) {
			was = before[m]
		}
		if price > 0 && float64(max(price-was, was-price)) >= urgentMove*float64(was) {
			return true
		}
	}
	return false
}
