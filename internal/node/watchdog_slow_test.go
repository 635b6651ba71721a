package node

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

// hangingApp stands for a deadlock in the goroutine that applies blocks.
type hangingApp struct {
	engine.App
	hangs   *atomic.Bool
	release <-chan struct{}
}

func (a hangingApp) Commit() error {
	if a.hangs.Load() {
		<-a.release
	}
	return a.App.Commit()
}

func TestTheWatchdogStarvesAHungValidatorAndNoneInAHalt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		hangs, release := new(atomic.Bool), make(chan struct{})
		defer close(release)
		n.configs[3].Taps.App = func(app engine.App, _ Parts) engine.App { return hangingApp{app, hangs, release} }
		n.start(n.all()...)
		n.ready(n.all()...)
		isEverStuck := func(v int, within time.Duration) bool {
			probe := health.Probe(func() health.Report {
				report, err := health.Fetch(t.Context(), n.configs[v].Settings.Listen.Admin)
				require.NoError(t, err)
				return report
			})
			return comebackWithin(within, func() bool {
				_, isStuck := probe()
				return isStuck
			})
		}

		hangs.Store(true)
		require.True(t, isEverStuck(3, 2*time.Minute))
		n.stop(2)
		require.False(t, isEverStuck(0, 30*time.Second), "the chain has halted")
		require.False(t, isEverStuck(3, 30*time.Second), "a fresh probe, as after a restart, sees no chain go on")
	})
}

// Bug 3949. The observer's disk stops answering, and so it applies no more blocks.
func TestTheWatchdogStarvesAnObserverThatHasHung(t *testing.T) {
	if knownbug.Open(t, 3949, "the watchdog is still fed") {
		return
	}
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		observer, hangs, release := n.observerOf(0), false, make(chan struct{})
		defer close(release)
		simtest.AtEachWrite(func(path string) {
			if hangs && strings.HasPrefix(path, observer.data().Path(archiveDir)) {
				<-release
			}
		})
		n.start(0)
		launch(t, observer)
		n.ready(0)
		n.pass(0, 10)
		hangs = true
		var report health.Report
		probe := health.Probe(func() health.Report { return report })
		isStuck := comebackWithin(2*time.Minute, func() bool {
			time.Sleep(5 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var err error
			report, err = health.Fetch(ctx, observer.Settings.Listen.Admin)
			_, isStuck := probe()
			return isStuck || err != nil // A probe that never returns starves it too.
		})
		require.Less(t, report.Ledger.Height+100, n.ledgerOf(0).Height, "the observer has not hung")
		require.True(t, isStuck, "the watchdog is still fed")
	})
}
