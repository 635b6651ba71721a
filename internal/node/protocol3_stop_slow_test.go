package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 3004. Release a55afadd reads no delta and no segment of the cut log, so the test takes those away.
func TestAllValidatorsOfProtocol3CanGoBackInOneStop(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.configs[0].Genesis.Upgrade.Founding = genesis.Protocol3
		for stops := range 3 {
			n.start(everyValidator...)
			n.ready(everyValidator...)
			stopLoad := n.churn()
			n.pass(0, 150)
			n.do(0, "ana", comebackQuote(), "resting")
			n.pass(0, uint64(stops))
			n.stop(everyValidator...)
			stopLoad()
			for _, cfg := range n.configs {
				book := cfg.data().Path(bookDir)
				segments, err := filepath.Glob(filepath.Join(book, savedbook.CutsName, "*.log"))
				require.NoError(t, err)
				for _, segment := range segments {
					require.NoError(t, os.Remove(segment))
				}
				saved, err := savedbook.Open(vfs.Default, book)
				require.NoError(t, err)
				require.Empty(t, saved.Label().Bases)
			}
		}
		n.start(everyValidator...)
		n.ready(everyValidator...)
		take := testkit.Place(envelope.Order{Side: unit.Buy, Price: 100_000, Size: 1000, Expiry: 100_000})
		require.EqualValues(t, 300, n.do(1, "bo", take, "resting").FilledLots)
	})
}
