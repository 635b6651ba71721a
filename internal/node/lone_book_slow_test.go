package node

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

// Three of four come back without their books, and are slow to fetch them. Nobody could witness the fourth's cut, and
// each of its turns would cost seconds.
func TestBlocksKeepComingWhileOnlyOneValidatorHasABook(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const survivor, watchFor, longestGap = 3, 8 * time.Second, 2 * time.Second
		n := newSimulatedComeback(t)
		var slow atomic.Bool
		for v := range n.configs {
			n.configs[v].Taps.Control = func(m mesh.Network) mesh.Network { return slowToSeek{m, &slow} }
		}
		n.start(n.all()...)
		n.ready(n.all()...)
		n.do(survivor, "ana", comebackQuote(), "resting")

		n.stop(0, 1, 2)
		for v := range survivor {
			require.NoError(t, os.RemoveAll(filepath.Join(n.configs[v].Dir, bookDir)))
		}
		slow.Store(true)
		time.Sleep(5 * time.Second)
		n.start(0, 1, 2)
		n.pass(survivor, 2)
		for end := time.Now().Add(watchFor); time.Now().Before(end); {
			height := n.status(survivor).GetHeight()
			hasNext := comebackWithin(longestGap, func() bool { return n.status(survivor).GetHeight() > height })
			require.True(t, hasNext, "no block has followed block %d for %v", height, longestGap)
		}
		require.False(t, n.status(0).GetHasBook(), "the test could not be set up")

		slow.Store(false)
		n.ready(n.all()...)
		require.EqualValues(t, 1, n.status(0).GetBookOrders())
	})
}
