// Package feed reads index prices from the outside world for one validator.
//
// A validator's price is the median of its sources that are fresh, so of three
// sources one may be wrong. The block's price is in turn the median of the
// validators' reports.
package feed

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxAge is how long a source's price counts after it was received.
const MaxAge = 10 * time.Second

// Run reads the sources until ctx ends. From the first price on, it calls report
// each interval with a new slice of every market's price, 0 where none is fresh.
// A source that fails is tried again for ever; only an invalid one is an error.
func Run(ctx context.Context, sources []Source, g *genesis.Genesis, interval time.Duration, logger *slog.Logger, report func([]unit.Ticks)) error {
	board := newBoard(len(sources), len(g.Markets))
	readers := make([]*reader, len(sources))
	for i, source := range sources {
		f, err := source.resolve(g)
		if err != nil {
			return fmt.Errorf("price source %d: %w", i, err)
		}
		readers[i] = &reader{format: f, interval: interval, logger: logger, post: func(prices map[unit.Market]unit.Ticks) {
			board.post(i, prices, time.Now())
		}}
	}
	var running sync.WaitGroup
	defer running.Wait()
	for _, r := range readers {
		running.Go(func() { r.run(ctx) })
	}
	for begun := false; watch.Sleep(ctx, interval) == nil; {
		prices := board.medians(time.Now())
		if begun = begun || slices.Max(prices) > 0; begun {
			report(prices)
		}
	}
	return nil
}

type quote struct {
	price unit.Ticks
	at    time.Time
}

// A board holds the latest quotes, by market and then by source.
type board struct {
	mu     sync.Mutex
	quotes [][]quote
}

func newBoard(sources, markets int) *board {
	b := &board{quotes: make([][]quote, markets)}
	for m := range b.quotes {
		b.quotes[m] = make([]quote, sources)
	}
	return b
}

func (b *board) post(source int, prices map[unit.Market]unit.Ticks, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for m, price := range prices {
		b.quotes[m][source] = quote{price, now}
	}
}

func (b *board) medians(now time.Time) []unit.Ticks {
	b.mu.Lock()
	defer b.mu.Unlock()
	medians := make([]unit.Ticks, len(b.quotes))
	var fresh []unit.Ticks
	for m, quotes := range b.quotes {
		fresh = fresh[:0]
		for _, q := range quotes {
			if now.Sub(q.at) <= MaxAge {
				fresh = append(fresh, q.price)
			}
		}
		if n := len(fresh); n > 0 {
			slices.Sort(fresh)
			medians[m] = (fresh[(n-1)/2] + fresh[n/2]) / 2
		}
	}
	return medians
}
