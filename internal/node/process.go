package node

import (
	"context"
	"log/slog"

	"github.com/halyard-exchange/halyard/internal/base/collector"
	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

// TuneProcess suits the whole process to the one node that it is about to run, until ctx ends.
func TuneProcess(ctx context.Context, home *config.Home, logger *slog.Logger) {
	// Spare threads halved the slowest blocks in one city. Across the globe a vote's wait for a core is lost in
	// its travel, and the match that it interrupts is not. See journal/decisions/consensus/fill-latency.md.
	if home.Genesis.Rules.Pace() > 1 {
		cores.AddSpareThreads()
	}
	home.Genesis.Freeze()
	go collector.Pace(ctx, collector.Given(uint64(home.Config.MemoryMiB)<<20), logger)
}
