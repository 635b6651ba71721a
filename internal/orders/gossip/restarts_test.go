package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
)

func TestALaneWaitsBehindRestartsUntilTheLedgerReachesTheLastRunOrThisOne(t *testing.T) {
	const farFuture = 1 << 60 // later than any incarnation that the clock gives
	for name, c := range map[string]struct {
		lastRun   uint64
		committed func(thisRun uint64) uint64
		waits     bool
	}{
		"a first start":               {0, func(uint64) uint64 { return 0 }, false},
		"an earlier run is reached":   {30, func(uint64) uint64 { return 20 }, true},
		"the last run is reached":     {30, func(uint64) uint64 { return 30 }, false},
		"the last run is skipped":     {30, func(thisRun uint64) uint64 { return thisRun }, false},
		"the clock has been set back": {farFuture, func(thisRun uint64) uint64 { return thisRun }, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newNetwork(t, 1, func(cfg *Config) { cfg.LastIncarnation = c.lastRun }).nodes[0]
			g.writerMu.Lock()
			defer g.writerMu.Unlock()
			g.reviewRestarts(block.Tip{Incarnation: c.committed(g.writer.Incarnation())})
			if waits := g.WaitsBehindRestarts(); waits != c.waits {
				t.Errorf("the lane waits: %v, want %v", waits, c.waits)
			}
		})
	}
}
