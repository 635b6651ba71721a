package hosts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/run/play"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	pollInterval     = time.Second
	pollTimeout      = 2 * time.Second
	progressInterval = 5 * time.Second
	// silentAfter is the age at which a validator's last sample no longer shows it to be up.
	silentAfter = 5 * unit.Second
)

// A watcher follows every machine's status for the collector. It takes samples as they
// are made, since a host that loses power loses its own. It is safe for concurrent use.
type watcher struct {
	me   *member
	stop func()

	mu      sync.Mutex
	latest  map[*machine]status // without the samples
	series  []series            // by validator
	trouble []string            // of every machine
	clocks  map[*machine][]record.ClockReading
}

// A series is one validator's samples, with counters that run on when its host restarts.
type series struct {
	samples []record.Sample
	base    record.Sample // the last before that restart
}

// watch starts a watcher, which prints the run's progress. It calls abort if a machine fails.
func (me *member) watch(ctx context.Context, abort func(error)) *watcher {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	w := &watcher{me: me, latest: map[*machine]status{}, series: make([]series, me.workload.Network.Nodes())}
	w.clocks = map[*machine][]record.ClockReading{}
	w.stop = func() {
		cancel()
		running.Wait()
	}
	for _, m := range me.machines {
		running.Go(func() {
			for watch.Sleep(ctx, pollInterval) == nil {
				w.pollOne(ctx, m)
			}
		})
		running.Go(func() {
			// Only the collector ever posts this, and after the watcher has stopped.
			_, err := gathered.await(ctx, me, m)
			if _, failed := errors.AsType[*refusal](err); failed {
				abort(err)
			}
		})
	}
	running.Go(func() { w.narrate(ctx) })
	return w
}

// poll brings the watcher up to date with every machine that answers.
func (w *watcher) poll(ctx context.Context) {
	_ = forEach(ctx, w.me.machines, func(ctx context.Context, _ int, m *machine) error {
		w.pollOne(ctx, m)
		return nil
	})
}

func (w *watcher) pollOne(ctx context.Context, m *machine) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var s status
	asked := time.Now()
	if w.me.getJSON(ctx, m, fmt.Sprintf("%s?after=%d", statusPath, w.known(m)), &s) != nil {
		return // it may be down or cut off on purpose
	}
	took := time.Since(asked)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clocks[m] = withReading(w.clocks[m], asked, took, s.Now)
	if s.Began != w.latest[m].Began {
		for _, v := range m.validators {
			w.series[v].base = w.series[v].last()
		}
	}
	for _, sample := range s.Samples {
		if slices.Contains(m.validators, sample.Validator) {
			w.series[sample.Validator].add(sample)
		}
	}
	for _, trouble := range s.Trouble {
		if trouble = m.name + ": " + trouble; !slices.Contains(w.trouble, trouble) {
			w.trouble = append(w.trouble, trouble)
			w.me.Say("%s", trouble)
		}
	}
	s.Samples = nil
	w.latest[m] = s
}

// known is the time up to which it has the samples of all of a machine's validators.
func (w *watcher) known(m *machine) (through unit.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, v := range m.validators {
		if at := w.series[v].last().At; i == 0 || at < through {
			through = at
		}
	}
	return through
}

func (s *series) last() (last record.Sample) {
	if len(s.samples) > 0 {
		last = s.samples[len(s.samples)-1]
	}
	return last
}

func (s *series) add(sample record.Sample) {
	if sample.At > s.last().At {
		sample.CPU += s.base.CPU
		sample.Received += s.base.Received
		sample.Sent += s.base.Sent
		s.samples = append(s.samples, sample)
	}
}

func (w *watcher) samples() (all []record.Sample) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.series {
		all = append(all, s.samples...)
	}
	return all
}

// origin joins what every machine has said of itself.
func (w *watcher) origin() (all record.Origin) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range w.me.machines {
		all.Add(w.latest[m].Origin)
	}
	return all
}

func (w *watcher) troubles() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.trouble)
}

func (w *watcher) progress() network.Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	var latest []record.Sample
	for _, s := range w.series {
		last := s.last()
		last.Up = last.Up && unit.TimeOf(time.Now())-last.At < silentAfter
		latest = append(latest, last)
	}
	return network.Sum(latest)
}

func (w *watcher) clients() (all play.Progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.latest {
		if s.Clients != nil {
			all.Add(*s.Clients)
		}
	}
	return all
}

func (w *watcher) narrate(ctx context.Context) {
	for before := w.progress(); watch.Sleep(ctx, progressInterval) == nil; {
		now := w.progress()
		w.me.Say("%v | %s", w.clients(), now.Since(before, progressInterval))
		before = now
	}
}
