// Package rig measures what one validator among 60 costs, without running the other 59.
//
// The validator is a real one, with nearly all the voting power, so it commits alone. The rig signs a workload's
// requests ahead of time, and pushes them to it as the other validators' lanes. There are no clients, no other votes and
// no distance, and nothing is shed. So its figures bound those of a network from above. See lab/rig.md.
package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Validators is how many the workload must have: the one that is measured, and a lane for each of the others.
const Validators = 60

// leastCarried is the share of a phase's messages that committed blocks must take within it. The rest allows for the block at its end.
const leastCarried = 0.97

// Config describes one run.
type Config struct {
	Workload *workload.Workload
	Halyard  string        // the validator's binary
	Cores    network.Cores // the validator's own, if any
	Dir      string        // for its home, its log and the profiles
	Preload  float64       // orders a second
	Lead     time.Duration // for which it signs ahead before it sends anything
	Builders bool          // see builders.go
	// MemoryMiB is the validator's memory_mib.
	MemoryMiB int
	Out       io.Writer
}

// Check says why the rig cannot play a workload, if it cannot.
func Check(w *workload.Workload) error {
	hasWallets := slices.ContainsFunc(w.Population, func(a workload.Account) bool { return a.Wallet })
	hasOtherRequests := slices.ContainsFunc(w.Events, func(e workload.Event) bool {
		switch e.(type) {
		case workload.Flood, workload.Transfer:
			return true
		}
		return false
	})
	if len(w.Faults) > 0 || w.Variety.Teams > 0 || hasWallets || hasOtherRequests {
		return errors.New("the rig plays no faults, floods, transfers, variety or wallets: use halyard-lab run for those")
	}
	return nil
}

// Run plays the workload, and prints the figures of each measured phase and a table of their stages.
// It returns an error if the validator does not carry one of them.
func Run(ctx context.Context, c Config) error {
	w := c.Workload
	g, err := network.Genesis(w, time.Now())
	if err != nil {
		return err
	}
	g.Validators[0].Power = 49_000 // All powers may add up to 50,000.
	var agreements []agreement
	if c.Builders {
		fundAgreements(g)
		agreements = agreementsOf(w)
	}
	index, err := network.ServeIndex(w, g)
	if err != nil {
		return err
	}
	defer index.Close()
	b, err := setUp(ctx, c, g, index.URL)
	if err != nil {
		return err
	}
	defer b.close()
	height, err := b.awaitTrading(ctx)
	if err != nil {
		return err
	}

	preloadTime := time.Duration(float64(w.Book.RestingOrders) / c.Preload * float64(time.Second))
	load := &load{workload: w, genesis: g, index: index, peers: b.peers, preloadRate: c.Preload, begin: time.Now().Add(c.Lead)}
	load.agreements = agreements
	load.height = height + unit.Height(c.Lead/g.Rules.BlockInterval.Duration())
	load.zero = load.begin.Add(preloadTime + time.Second)

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var sending sync.WaitGroup
	sending.Go(func() { load.send(ctx) })
	go index.Play(ctx, load.zero) // It fails only when ctx ends.
	if err = measure(ctx, c, b, load); err == nil && c.Builders {
		var found string
		found, err = b.checkAgreements(ctx, w)
		fmt.Fprintln(c.Out, found)
	}
	stop()
	sending.Wait()
	return err
}

func measure(ctx context.Context, c Config, b *bench, load *load) error {
	var columns []Column
	var misses []error
	defer func() { PrintStages(c.Out, columns) }()
	for i, phase := range c.Workload.Phases {
		if !phase.Measure {
			continue
		}
		if err := watch.Sleep(ctx, time.Until(load.zero.Add(phase.Start))); err != nil {
			return err
		}
		load.lateness.Store(0)
		span, err := b.observe(ctx, phase.Duration)
		if err != nil {
			return err
		}
		name := fmt.Sprint("phase ", i+1)
		fmt.Fprintf(c.Out, "%s: %.0f messages/s offered, at most %d ms late\n%v", name, phase.Flow.Rate, load.lateness.Load(), span)
		for kind, profile := range span.profiles {
			if err := os.WriteFile(filepath.Join(c.Dir, fmt.Sprintf("phase-%d.%s.pprof", i+1, kind)), profile, 0o644); err != nil {
				return err
			}
		}
		column := Column{Name: name, Messages: phase.Flow.Rate, Fills: span.rate("halyard_fills_total")}
		if column.Cores, err = Stages(span.profiles["cpu"]); err != nil {
			return err
		}
		columns = append(columns, column)
		if messages := span.rate("halyard_messages_total"); messages < leastCarried*phase.Flow.Rate {
			misses = append(misses, fmt.Errorf("%s was not carried: %.0f messages a second", name, messages))
		}
	}
	return errors.Join(misses...)
}
