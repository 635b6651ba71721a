package gossip

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// If no gap counts as a halt, the first block after a restart trades. So a holder must insist on the cancels that it has saved.
func TestARestartedHolderInsistsOnASavedCancel(t *testing.T) {
	if knownbug.Open(t, 1490, "lets a taker pass") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		nodes := stepped(4)
		origin, holder := nodes[0], nodes[honestLane]
		holder.cfg.Genesis.Rules.HaltGap = 0
		holder.cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
		pushNew(t, origin, lanetest.Cancels)
		holder.verifyRound(1, roundWork)
		require.NoError(t, holder.saveCancels(true))

		time.Sleep(tooLong.Duration())
		holder = New(holder.cfg)
		nodes[honestLane] = holder
		holder.Committed(0, ampleLedger(len(nodes)), nil, 0)
		holder.seal(true)
		pushNew(t, nodes[lyingLane], lanetest.Orders)
		if err := judgeLane(t, holder, lyingLane); !errors.Is(err, ErrNotLevel) {
			t.Errorf("the holder lets a taker pass a cancel that it saved %v before: %v", tooLong.Duration(), err)
		}
	})
}
