package seats

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
)

func TestAnObserverWithNoParentShowsItsCommitToItsSeeds(t *testing.T) {
	n := newNetwork(t, 1, 10_000)
	only := n.members[0]
	watcher := n.newObserver("watcher", only)
	watcher.configure(func(c *config.Config) { c.Follow.Seeds, c.Follow.Upstreams = c.Follow.Upstreams, []string{} })
	watcher.start()
	watcher.reach(20)
	only.kill()
	watcher.kill()
	watcher.start()
	only.lose("data", signrecord.FileName)
	only.start()
	stopped := only.awaitReport("the observer's commit", func(l health.Ledger) bool { return l.Shown > 0 })
	require.ErrorContains(t, only.goAhead(stopped, 0), "an observer holds block")
}

func TestAnObserverWithAnEmptyDiskLearnsThatItsUpstreamWasSeated(t *testing.T) {
	n := newNetwork(t, 1, 20)
	newcomer, seated := n.grow()
	watcher := n.newObserver("watcher", newcomer)
	watcher.configure(func(c *config.Config) { c.Follow.Upstreams = []string{newcomer.settings.Listen.Follow} })
	watcher.start()
	watcher.reach(seated)
}
