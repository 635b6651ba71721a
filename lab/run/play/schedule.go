package play

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The preload is paced to last preloadTime, or less if it is small. It slows down
	// while preloadWindow's worth of orders await their outcomes.
	preloadTime    = 20 * time.Second
	minPreloadRate = 5000 // orders a second
	preloadWindow  = 4 * time.Second
	// preloadAllowed is the "time allowed for the preload" of the workload format.
	preloadAllowed = 3 * time.Minute
	// patience is how long the preload waits for a network that shows no sign of life.
	patience = time.Minute

	// lookahead bounds the requests generated before their time. It lets the generator take its
	// time over a price jump, and build up a lead of some seconds for an overload.
	lookahead = 1 << 20
	// pace is the shortest pause of the schedule, and between two submissions on a line.
	// Requests due within it go together.
	pace = time.Millisecond

	// After the run, clients read on until a block's cut is drainMargin past its end,
	// but for no longer than drainLimit.
	drainMargin = 2 * unit.Second
	drainLimit  = 15 * time.Second
)

// Preload fills the book, and returns when every preloaded order has been answered.
// Unlike the run it adapts to the network, and no account changes validators.
func (p *Player) Preload(ctx context.Context) error {
	if !p.await(ctx, patience, func() bool { return p.allHaveRead(1) }) {
		return cmp.Or(ctx.Err(), fmt.Errorf("some validators proved no block to their clients in %v", patience))
	}
	start, drawn, sent := time.Now(), 0, 0 // of all accounts, and of those played
	rate := max(minPreloadRate, float64(p.Workload.Book.RestingOrders)/preloadTime.Seconds())
	awaitOutcomes := func(unanswered int) error {
		limit := min(patience, preloadAllowed-time.Since(start))
		if limit > 0 && p.await(ctx, limit, func() bool { return sent-p.progress.Preloaded <= unanswered }) {
			return ctx.Err()
		}
		return cmp.Or(ctx.Err(), fmt.Errorf("gave up on the preload of %d orders after %v at %v",
			p.Workload.Book.RestingOrders, time.Since(start).Round(time.Second), p.Progress()))
	}
	for r := range p.stream.Preload() {
		_ = watch.Sleep(ctx, time.Until(start.Add(time.Duration(float64(drawn)/rate*float64(time.Second)))))
		share := float64(sent+1) / float64(drawn+1)
		if err := awaitOutcomes(int(share * rate * preloadWindow.Seconds())); err != nil {
			return err
		}
		p.gather(r, time.Now(), preloadAllowed-time.Since(start))
		p.flush()
		if drawn += len(r.Messages); p.population[r.Account-1].played {
			sent += len(r.Messages)
		}
	}
	if err := awaitOutcomes(0); err != nil {
		return err
	}
	return p.startBots(ctx)
}

// Run plays the phases with their time 0 at zero, and then waits a little for the last
// outcomes. It fails only if ctx ends or the record cannot be written.
func (p *Player) Run(ctx context.Context, zero time.Time) error {
	clerksTime, cancel := context.WithDeadline(ctx, zero.Add(p.Workload.Duration()))
	defer cancel()
	clerk := make(chan error, 1)
	go func() { clerk <- p.runClerk(clerksTime, zero) }()
	if err := p.Record.SetZero(unit.TimeOf(zero)); err != nil {
		return err
	}
	p.locked(func() { p.progress.Running = true })
	if p.Say != nil {
		p.sentUpTo.Store(zero.UnixNano())
		p.workers.Go(func() { p.watchForStalls(zero.Add(p.Workload.Duration())) })
	}
	for r := range workload.Ahead(p.tasks(), lookahead) {
		scheduled := zero.Add(r.At)
		if wait := time.Until(scheduled); wait > 0 {
			p.flush()
			_ = watch.Sleep(ctx, max(wait, pace))
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if r.step != nil {
			p.gatherStep(r.step, scheduled)
		} else {
			p.gather(r.Request, scheduled, 0)
		}
	}
	p.flush()

	_ = watch.Sleep(ctx, time.Until(zero.Add(p.Workload.Duration())))
	p.drain(ctx, now())
	return cmp.Or(ctx.Err(), <-clerk)
}

func (p *Player) drain(ctx context.Context, end unit.Time) {
	var last unit.Height
	p.await(ctx, drainLimit, func() bool {
		if height, cut := p.prover.head(); last == 0 && cut >= end+drainMargin {
			last = height
		}
		return last > 0 && p.allHaveRead(last)
	})
}

func (p *Player) allHaveRead(height unit.Height) bool {
	hasYetToRead := func(a *account) bool {
		return p.reads(a) && min(a.places[fillFeed].next, a.places[outcomeFeed].next) <= height
	}
	botHasYetToRead := func(b *bot) bool { return hasYetToRead(b.account) }
	return !slices.ContainsFunc(p.accounts, hasYetToRead) && !slices.ContainsFunc(p.bots, botHasYetToRead)
}
