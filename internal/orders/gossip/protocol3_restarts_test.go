package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
)

func TestALaneWaitsBehindRestartsUntilTheLedgerReachesThisRun(t *testing.T) {
	for name, c := range map[string]struct {
		committed func(thisRun uint64) uint64
		waits     bool
	}{
		"no run is reached":                         {func(uint64) uint64 { return 0 }, true},
		"an earlier run is":                         {func(thisRun uint64) uint64 { return thisRun - 1 }, true},
		"one from before the clock was set back is": {func(thisRun uint64) uint64 { return thisRun + 1 }, true},
		"this run is":                               {func(thisRun uint64) uint64 { return thisRun }, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newNetwork(t, 1, underProtocol3).nodes[0]
			g.Publisher.mu.Lock()
			defer g.Publisher.mu.Unlock()
			g.reviewRestarts(block.Tip{Incarnation: c.committed(g.writer.Incarnation())})
			if waits := g.WaitsBehindRestarts(); waits != c.waits {
				t.Errorf("the lane waits: %v, want %v", waits, c.waits)
			}
		})
	}
}
