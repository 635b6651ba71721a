package node

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The decree changes no seat. Afterwards the ledger must record both an anchor and the checkpoint that a new book came as.
func TestSnapshotsAreRecordedOnceADecreeHasBegunProtocol4(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		g := testkit.WithOperators(n.configs[0].Genesis)
		g.Upgrade.Founding = genesis.Protocol3
		var parts atomic.Pointer[Parts]
		n.configs[0].Taps.App = func(app engine.App, p Parts) engine.App { parts.Store(&p); return app }
		awaitRecordedAnchor := func(v int) {
			require.True(t, comebackWithin(3*time.Minute, func() bool {
				certificate, _ := os.ReadFile(filepath.Join(n.configs[v].Dir, bookDir, anchorDir, "certificate"))
				var anchor transfer.Name
				anchor.Read(wire.NewReader(certificate))
				return parts.Load().Head.Load().State.HasSnapshot(anchor.Height, anchor.Chunks)
			}), "the ledger does not record the anchor of validator %d", v)
		}
		n.start(everyValidator...)
		n.ready(everyValidator...)
		n.do(0, "ana", comebackQuote(), "resting")
		orders := n.openOrders(0)
		n.send(0, "ana", testkit.Enact(testkit.Amend(charter.Founding(g), charter.Amendment{Protocol: genesis.Protocol4})))
		awaitRecordedAnchor(0)

		n.stop(3)
		booksRemoved.befall(t, n.configs[3])
		n.start(3)
		n.requireOrders(orders, 3)
		awaitRecordedAnchor(3)

		n.stop(0, 1, 2)
		booksRemoved.befall(t, n.configs[:3]...)
		n.start(0, 1, 2)
		n.requireOrders(orders, everyValidator...)
	})
}
