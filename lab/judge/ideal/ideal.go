// Package ideal plays a workload on one matching engine with no network, no blocks
// and no delay. Its figures are what a run must come close to for its load to count
// as sustained.
//
// It shares no code with the validator, so that a mistake there cannot move the
// yardstick too. It handles each message at its scheduled time, in price-time
// priority at the maker's price, and charges neither fees nor funding. Floods are
// left out, as they are from a run's results.
package ideal

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// Phase is what the engine did in one phase of the workload.
type Phase struct {
	// Fills counts matches of two traders' orders.
	Fills int
	// LiquidationFills counts the rest. How much of a position a liquidation closes
	// is each exchange's own rule, so this is no yardstick.
	LiquidationFills int
	// Liquidated counts the accounts that fell due for the first time.
	Liquidated int
	// Misses counts the crossing IOCs that found nothing to trade with.
	Misses int
	// Resting counts the orders in the book at the end.
	Resting int
}

// lookahead bounds the requests that are generated, on another core, before the engine needs them.
const lookahead = 1 << 14

// Run plays the whole workload and returns one Phase for each of its phases. It fails
// only if ctx ends.
func Run(ctx context.Context, w *workload.Workload) ([]Phase, error) {
	p := player{w: w, engine: newEngine(w), index: w.Index}
	stream := w.Stream()
	for request := range stream.Preload() {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		p.engine.handle(request)
	}
	for request := range workload.Ahead(stream.Run(), lookahead) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		p.advance(request.At)
		p.engine.handle(request)
	}
	p.advance(w.Duration())
	return p.phases, nil
}

// A player moves the engine's clock past index steps and ends of phases.
type player struct {
	w      *workload.Workload
	engine *engine
	index  workload.Index // the steps to come
	phases []Phase        // those that have ended
}

func (p *player) advance(to time.Duration) {
	for len(p.phases) < len(p.w.Phases) {
		end := p.w.Phases[len(p.phases)].End()
		for ; len(p.index) > 0 && p.index[0].At <= to && p.index[0].At < end; p.index = p.index[1:] {
			p.engine.reprice(p.index[0])
		}
		if to < end {
			return
		}
		p.phases = append(p.phases, p.engine.endPhase(end))
	}
}
