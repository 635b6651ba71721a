// Package liar is a Byzantine validator, for the lab's lie fault.
//
// It is the real validator with a tap between each two of its parts. Outside the
// spells of its Plot every tap passes everything through, so a liar turns and
// turns back with no restart. Liars hold each other's keys, and so can put all
// their signatures on anything. lab/faults.md gives the strategy behind each lie.
//
// A liar only says what it tried. What came of that is for package report to find.
package liar

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/collector"
	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// tallyInterval is how often the counts of lies that are always on go to the log.
const tallyInterval = 500 * time.Millisecond

type liar struct {
	home     *config.Home
	genesis  *genesis.Genesis
	self     int
	allSeats genesis.Validators // those to come included
	log      io.Writer
	logger   *slog.Logger
	plot     atomic.Pointer[Plot]
	head     atomic.Pointer[watch.Value[voter.Head]] // nil until the engine starts
	turn     atomic.Pointer[func() engine.Turn]      // nil until the engine starts
	control  atomic.Pointer[mesh.Network]            // nil until the validator is assembled
	told     sync.Map                                // has a key for each behaviour that some liar has told in a turn

	origin    *origin
	lanes     *lanes
	consensus *consensus

	mu     sync.Mutex
	counts map[workload.Behaviour]int // not yet logged
	chunks map[int]int                // sent to each peer while dripping
}

// Run is node.Run for a validator that lies when it has been briefed to. Until then it must be as quick as any other,
// so it takes over the process as `halyard node` does.
func Run(ctx context.Context, home *config.Home, log io.Writer) error {
	l := &liar{
		home: home, genesis: home.Genesis, self: int(home.Self), log: log, counts: map[workload.Behaviour]int{}, chunks: map[int]int{},
		logger: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: home.Config.LogLevel})),
	}
	node.TuneProcess(ctx, home, l.logger)
	if err := l.loadSeats(); err != nil {
		return err
	}
	l.origin, l.lanes, l.consensus = newOrigin(l), newLanes(l), newConsensus(l)
	if err := l.loadPlot(); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	running.Go(func() { l.logCounts(ctx) })
	running.Go(func() { l.runTwins(ctx) })
	running.Go(func() { l.beg(ctx) })
	running.Go(func() { l.relayFutureHeights(ctx) })

	return node.Run(ctx, node.Config{
		Genesis: home.Genesis, Key: home.Key, ConsensusKey: home.ConsensusKey,
		Settings: home.Config, Dir: home.DataDir(), Record: home.Record(), Logger: l.logger, CPU: cputime.Read, Lull: collector.Lull,
		Taps: node.Taps{
			Control: l.tapControl, Orders: l.origin.tapOrders, Seal: l.origin.seal, Lanes: l.lanes.tap,
			Consensus: l.consensus.tap, App: l.tapApp, API: []connect.Interceptor{reporter{l}}, Admin: l.tapAdmin,
			Pardoned: l.pardoned(),
		},
	})
}

// spells are those that this liar is under now.
func (l *liar) spells() (spells []Spell) {
	for _, s := range l.plot.Load().Spells {
		if s.covers(time.Now()) && slices.Contains(s.Liars, l.self) {
			spells = append(spells, s)
		}
	}
	return spells
}

// does reports whether b is among this liar's behaviours now.
func (l *liar) does(b workload.Behaviour) bool {
	return slices.ContainsFunc(l.spells(), func(s Spell) bool { return slices.Contains(s.Behaviours, b) })
}

// tries is does, for a caller that will act on it: it also counts one attempt.
func (l *liar) tries(b workload.Behaviour) bool {
	does := l.does(b)
	if does {
		l.count(b, 1)
	}
	return does
}

// coalition is those who lie now and have a seat, in rising order.
func (l *liar) coalition() []int {
	seats := l.seats()
	return slices.DeleteFunc(l.plot.Load().coalition(time.Now()), func(v int) bool { return seats.PowerOf(unit.Validator(v)) == 0 })
}

// honest is everyone outside the coalition, in rising order.
func (l *liar) honest() (honest []int) {
	coalition := l.coalition()
	for v, seat := range l.seats() {
		if seat.Power > 0 && !slices.Contains(coalition, v) {
			honest = append(honest, v)
		}
	}
	return honest
}

// farSide is the half of the honest validators that is told another story. It has no liars.
func (l *liar) farSide() []int {
	honest := l.honest()
	return honest[len(honest)/2:]
}

// strong reports whether the coalition is more than the network tolerates.
func (l *liar) strong() bool {
	var power int64
	for _, v := range l.coalition() {
		power += l.seats().PowerOf(unit.Validator(v))
	}
	return power >= l.seats().OneHonest()
}

func (l *liar) count(b workload.Behaviour, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[b] += n
}

func (l *liar) logCounts(ctx context.Context) {
	for stopped := false; !stopped; {
		stopped = watch.Sleep(ctx, tallyInterval) != nil
		l.mu.Lock()
		for b, n := range l.counts {
			l.confess(record.Attempt{Behaviour: b, Count: n})
		}
		clear(l.counts)
		l.mu.Unlock()
	}
}

func (l *liar) confess(a record.Attempt) {
	a.Liar = l.self
	_ = a.Write(l.log) // with no log there is nobody to tell
}

func milliseconds(t unit.Time) float64 { return float64(t / unit.Millisecond) }
