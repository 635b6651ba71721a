package gossip

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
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

// objectsToANewTaker reports whether a holder withholds its word from a cut that reads only a taker which comes now.
func objectsToANewTaker(t *testing.T, nodes []*Gossip, holder *Gossip) bool {
	time.Sleep(time.Millisecond) // for a nonce of its own
	pushNew(t, nodes[lyingLane], lanetest.Orders)
	holder.verifyRound(1, roundWork)
	from, cut := make(block.Cut, len(nodes)), make(block.Cut, len(nodes))
	cut[lyingLane] = holder.Choose(from, nil, lane.MaxBlockWork)[lyingLane]
	return holder.PassesAssured(from, cut, nil)
}

// withAnOldAssuredCancel returns validators of which the first holds a cancel of the honest lane, and insists on it.
func withAnOldAssuredCancel(t *testing.T) []*Gossip {
	nodes := stepped(4)
	holder := nodes[0]
	holder.cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
	pushNew(t, nodes[honestLane], lanetest.Cancels)
	holder.verifyRound(1, roundWork)
	holder.onAdvert(honestLane, new(holder.ownAdvert()))
	time.Sleep(tooLong.Duration())
	require.True(t, objectsToANewTaker(t, nodes, holder), "before any restart")
	return nodes
}

func startAgain(nodes []*Gossip, v int) {
	nodes[v] = New(nodes[v].cfg)
	nodes[v].Committed(0, ampleLedger(len(nodes)), nil, 0)
}

func TestAHolderObjectsThoughTheOriginHasRestarted(t *testing.T) {
	if knownbug.Open(t, 1491, "lets a taker pass") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		nodes := withAnOldAssuredCancel(t)
		startAgain(nodes, honestLane)
		pushNew(t, nodes[honestLane], lanetest.Orders)
		if !objectsToANewTaker(t, nodes, nodes[0]) {
			t.Error("the holder lets a taker pass the cancel")
		}
	})
}

func TestAHolderObjectsThoughItHasRestarted(t *testing.T) {
	if knownbug.Open(t, 1492, "lets a taker pass") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		nodes := withAnOldAssuredCancel(t)
		nodes[0].cfg.Genesis.Rules.HaltGap = 5 * unit.Second
		require.NoError(t, nodes[0].saveCancels(true))
		startAgain(nodes, 0)
		if !objectsToANewTaker(t, nodes, nodes[0]) {
			t.Error("the holder lets a taker pass the cancel")
		}
	})
}
