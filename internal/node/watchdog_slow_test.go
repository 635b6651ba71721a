package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/serve/health"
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
