package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// If no gap counts as a halt, the first block after a restart trades. So a holder must insist on the cancels that it has saved.
func TestARestartedHolderInsistsOnASavedCancel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := steppedWith(4, underProtocol3)
		origin, holder := nodes[0], nodes[honestLane]
		holder.cfg.Genesis.Rules.HaltGap = 0
		holder.cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
		pushNew(t, origin, lanetest.Cancels)
		holder.verifyRound(1, roundWork)
		require.NoError(t, holder.saveCancels())

		time.Sleep(tooLong.Duration())
		holder = New(holder.cfg)
		nodes[honestLane] = holder
		holder.Committed(0, ampleLedger(len(nodes)), nil, 0)
		holder.seal(true)
		if !objectsToANewTaker(t, nodes, holder) {
			t.Errorf("the holder lets a taker pass a cancel that it saved %v before", tooLong.Duration())
		}
	})
}

// inFirstRuns is a cut that has reached the incarnations with which a bubble's validators begin. Only then is a cancel called received.
func inFirstRuns(validators int) block.Cut {
	began := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	return slices.Repeat(block.Cut{{Incarnation: uint64(began.UnixMilli())}}, validators)
}

// objectsToANewTaker reports whether a holder withholds its word from a cut that reads only a taker which comes now.
func objectsToANewTaker(t *testing.T, nodes []*Gossip, holder *Gossip) bool {
	time.Sleep(time.Millisecond) // for a nonce of its own
	pushNew(t, nodes[lyingLane], lanetest.Orders)
	holder.verifyRound(1, roundWork)
	from, cut := inFirstRuns(len(nodes)), inFirstRuns(len(nodes))
	cut[lyingLane] = holder.Choose(from, nil, lane.MaxBlockWork)[lyingLane]
	require.NotZero(t, cut[lyingLane].Number, "the cut has no taker")
	return holder.PassesAssured(from, cut, nil)
}

// withAnOldAssuredCancel returns validators of which the first holds a cancel of the honest lane, and insists on it.
func withAnOldAssuredCancel(t *testing.T) []*Gossip {
	nodes := steppedWith(4, underProtocol3)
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
	bubble.Test(t, func(t *testing.T) {
		nodes := withAnOldAssuredCancel(t)
		nodes[0].cfg.Genesis.Rules.HaltGap = 5 * unit.Second
		require.NoError(t, nodes[0].saveCancels())
		startAgain(nodes, 0)
		startAgain(nodes, lyingLane) // or the holder would lack the start of the taker's lane
		if !objectsToANewTaker(t, nodes, nodes[0]) {
			t.Error("the holder lets a taker pass the cancel")
		}
	})
}

// withARestartedHolder returns validators of which the first has only its disk to tell it of a cancel, and that cancel.
func withARestartedHolder(t *testing.T) ([]*Gossip, *envelope.Envelope) {
	nodes := steppedWith(4, underProtocol3)
	nodes[0].cfg.Genesis.Rules.HaltGap = 5 * unit.Second
	nodes[0].cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
	cancel := lanetest.Cancels(unit.ID(unit.TimeOf(time.Now())), 1)
	require.NoError(t, nodes[honestLane].Publish(cancel))
	nodes[honestLane].seal(true)
	nodes[0].verifyRound(1, roundWork)
	require.NoError(t, nodes[0].saveCancels())
	startAgain(nodes, 0)
	return nodes, cancel
}

// objectsToItsOwnCut has a holder seal what waits, and reports whether it then objects to a cut of all that it has.
func objectsToItsOwnCut(holder *Gossip) bool {
	holder.seal(true)
	holder.verifyRound(1, roundWork)
	from := inFirstRuns(4)
	return holder.PassesAssured(from, holder.Choose(from, nil, lane.MaxBlockWork), nil)
}

func TestARestartedHolderObjectsNoLongerThanItMust(t *testing.T) {
	for name, stillObjects := range map[string]func(*testing.T, []*Gossip, *envelope.Envelope) bool{
		"the cut reads the cancel in its lane": func(_ *testing.T, nodes []*Gossip, _ *envelope.Envelope) bool {
			return objectsToItsOwnCut(nodes[0])
		},
		"the cut reads it in another": func(t *testing.T, nodes []*Gossip, cancel *envelope.Envelope) bool {
			require.NoError(t, nodes[lyingLane].Publish(cancel))
			return objectsToANewTaker(t, nodes, nodes[0])
		},
		"a block has taken it": func(t *testing.T, nodes []*Gossip, cancel *envelope.Envelope) bool {
			nodes[0].tookEnvelopes(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel})
			return objectsToANewTaker(t, nodes, nodes[0])
		},
		"the cut reads nothing": func(_ *testing.T, nodes []*Gossip, _ *envelope.Envelope) bool {
			return nodes[0].PassesAssured(inFirstRuns(4), inFirstRuns(4), nil)
		},
		"its lane never gets through": func(t *testing.T, nodes []*Gossip, _ *envelope.Envelope) bool {
			time.Sleep(longestObjection - time.Second)
			require.True(t, objectsToANewTaker(t, nodes, nodes[0]), "it gives up too soon")
			time.Sleep(time.Second)
			return objectsToANewTaker(t, nodes, nodes[0])
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			nodes, cancel := withARestartedHolder(t)
			require.True(t, objectsToANewTaker(t, nodes, nodes[0]), "before %s", name)
			require.False(t, stillObjects(t, nodes, cancel), name)
		})
	}
}

func TestAHolderObjectsThoughAnotherHolderHasRestarted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := steppedWith(7, underProtocol3) // of which four must hold it, its origin among them
		holder := nodes[0]
		pushNew(t, nodes[honestLane], lanetest.Cancels)
		empty := holder.ownAdvert()
		holder.verifyRound(1, roundWork)
		holder.onAdvert(5, new(holder.ownAdvert()))
		holder.onAdvert(6, new(holder.ownAdvert()))
		holder.onAdvert(6, &empty)
		time.Sleep(tooLong.Duration())
		require.True(t, objectsToANewTaker(t, nodes, holder))
	})
}

// A liar can leave such cancels on every disk, and no block need ever read them.
func TestARestartedHolderDoesNotObjectForAnIncarnationThatNoBlockHasReached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := steppedWith(4, underProtocol3)
		nodes[0].cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
		time.Sleep(time.Millisecond)
		startAgain(nodes, honestLane)
		pushNew(t, nodes[honestLane], lanetest.Cancels)
		nodes[0].verifyRound(1, roundWork)
		require.NoError(t, nodes[0].saveCancels())
		startAgain(nodes, 0)
		require.NotEmpty(t, nodes[0].recalled.entries)
		require.False(t, objectsToANewTaker(t, nodes, nodes[0]))
	})
}

// A careful cut trails the lanes, and an early one is made before its turn. Either may await a validator that is restarting.
func TestARestartedHolderObjectsOnlyToACutThatCanHoldALaterTaker(t *testing.T) {
	for name, c := range map[string]struct {
		takerAfter      unit.Time
		isSeen, objects bool
	}{
		"the taker came soon after the cancel":     {lane.LevelTolerance, true, false},
		"it came too long after":                   {tooLong, true, true},
		"only its stamp says that it came in time": {unit.Millisecond, false, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			nodes := steppedWith(4, underProtocol3)
			nodes[0].cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
			pushNew(t, nodes[honestLane], lanetest.Cancels)
			nodes[0].verifyRound(1, roundWork)
			time.Sleep(c.takerAfter.Duration())
			require.NoError(t, nodes[lyingLane].Publish(lanetest.Orders(unit.ID(unit.TimeOf(time.Now())), 1)))
			taker, _ := nodes[lyingLane].sealWaiting(true)
			if c.isSeen {
				nodes[0].onBatch(lyingLane, lane.Direct, taker[0].Raw)
				nodes[0].verifyRound(1, roundWork)
			}
			require.NoError(t, nodes[0].saveCancels())

			time.Sleep(time.Minute)
			startAgain(nodes, 0)
			nodes[0].onBatch(lyingLane, lane.Direct, taker[0].Raw)
			nodes[0].verifyRound(1, roundWork)
			from, cut := inFirstRuns(len(nodes)), inFirstRuns(len(nodes))
			cut[lyingLane] = taker[0].Tip()
			require.Equal(t, c.objects, nodes[0].PassesAssured(from, cut, nil), name)
		})
	}
}
