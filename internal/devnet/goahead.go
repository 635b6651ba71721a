package devnet

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

const goAheadEvery = 500 * time.Millisecond

// giveGoAheads acts as the operator of a devnet that resumes after a reboot or from a copy, until ctx ends.
// A validator asks for that only once it has heard all the others, and no later one has shown itself.
func (d *devnet) giveGoAheads(ctx context.Context) {
	for watch.Sleep(ctx, goAheadEvery) == nil {
		for i, at := range d.sites.listens {
			home := config.Home{Dir: config.HomeOf(d.Dir, i)}
			validator := node.Config{Settings: config.Config{Listen: at}, Dir: home.DataDir()}.Operator()
			if goAhead, isWanted := validator.Wanted(ctx); isWanted {
				_ = validator.Give(ctx, goAhead) // If it is still needed, it is given again.
			}
		}
	}
}
