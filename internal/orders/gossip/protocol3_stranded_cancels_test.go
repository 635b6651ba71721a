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
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// holdNewCancel gives the publisher a cancel in a new incarnation of lane 1.
func (p *savingPublisher) holdNewCancel() (*envelope.Envelope, block.Tip) {
	time.Sleep(2 * time.Millisecond) // to be beyond nextStart
	now := unit.TimeOf(time.Now())
	origin, cancel := lane.NewWriter(p.cfg.Genesis, 1, testkit.Key("1"), now), lanetest.Cancels(unit.ID(now), 1)
	origin.Add(cancel)
	batch := origin.Seal(now)
	p.holds([]*lane.Checked{&batch})
	require.NoError(p.t, p.saveCancels())
	return cancel, batch.Tip()
}

func (p *savingPublisher) commitLaneOne(tip block.Tip) {
	ledger := datedLedger{ampleLedger(loneAmong), unit.TimeOf(time.Now())}
	ledger.cut[0], ledger.cut[1] = p.ownTip(p.unsettled.cut), tip
	p.committed(2, ledger, nil, 0, 0)
}

func nextStart(tip block.Tip) block.Tip {
	return block.Tip{Incarnation: tip.Incarnation + 1, Number: 1}
}

// The origin may have lost its disk, so nobody else would carry the cancel.
func TestAHolderCarriesACancelThatABlockHasPassedOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		cancel, tip := p.holdNewCancel()
		p.commitLaneOne(nextStart(tip))
		p.requireCarries("at once", cancel)

		require.NoError(t, p.saveCancels())
		p.cutPower()
		p.commitLaneOne(nextStart(tip))
		p.requireCarries("after a power cut", cancel)
	})
}

func TestACancelThatWasReadIsNotCarriedOnceItsLaneHasRestarted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		_, tip := p.holdNewCancel()
		p.commitLaneOne(tip)
		p.commitLaneOne(nextStart(tip))
		p.requireCarries("in this run")

		require.NoError(t, p.saveCancels())
		p.cutPower()
		p.commitLaneOne(nextStart(tip))
		p.requireCarries("in the next")
	})
}

func TestALiarThatKeepsRestartingHasFewOfItsCancelsCarried(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		strand := func() *envelope.Envelope {
			cancel, tip := p.holdNewCancel()
			p.commitLaneOne(nextStart(tip))
			return cancel
		}
		for range takeoverBurst {
			p.requireCarries("at first", strand())
		}
		strand()
		p.requireCarries("once too often")
		time.Sleep(loneAmong * takeoverPause)
		p.requireCarries("after a pause", strand())
	})
}

func TestAHolderTakesAStrandedCancelOverOnlyIfATakerWouldPassIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := steppedWith(4, underProtocol3)
		holder := nodes[0]
		holder.cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
		pushNew(t, nodes[honestLane], lanetest.Cancels)
		holder.verifyRound(1, roundWork)
		time.Sleep(time.Millisecond)
		startAgain(nodes, honestLane)
		pushNew(t, nodes[honestLane], lanetest.Orders)
		require.False(t, objectsToANewTaker(t, nodes, holder), "the cancel is recent")

		time.Sleep(tooLong.Duration())
		pushNew(t, nodes[lyingLane], lanetest.Orders)
		require.False(t, objectsToItsOwnCut(holder), "the cut reads it")
		require.Empty(t, holder.recalled.entries)

		require.True(t, objectsToANewTaker(t, nodes, holder), "the cut leaves it out")
		holder.seal(true)
		holder.verifyRound(1, roundWork)
		from := inFirstRuns(len(nodes))
		cut := holder.Choose(from, nil, lane.MaxBlockWork)
		cut[honestLane] = from[honestLane]
		require.False(t, holder.PassesAssured(from, cut, nil), "the cut reads it in the holder's lane")
	})
}

func TestAnOriginThatLostItsDiskObjectsAsSoonAsItGetsItsCancelBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := steppedWith(4, underProtocol3)
		require.NoError(t, nodes[0].Publish(lanetest.Cancels(unit.ID(unit.TimeOf(time.Now())), 1)))
		lost, _ := nodes[0].sealWaiting(true)
		time.Sleep(time.Millisecond)
		nodes[0].cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
		startAgain(nodes, 0)
		nodes[0].onBatch(0, lane.Direct, lost[0].Raw)
		require.True(t, objectsToANewTaker(t, nodes, nodes[0]))
	})
}

// The restarted validator objects to every block without the cancel, and no block can read two incarnations of its lane.
func TestACancelThatWaitsBehindAnEarlierIncarnationIsCarriedInAnotherLane(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := steppedWith(4, underProtocol3)
		peer := nodes[0]
		peer.cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
		pushNew(t, nodes[honestLane], lanetest.Orders)
		time.Sleep(time.Millisecond)
		startAgain(nodes, honestLane)
		cancel := lanetest.Cancels(unit.ID(unit.TimeOf(time.Now())), 1)
		require.NoError(t, nodes[honestLane].Publish(cancel))
		nodes[honestLane].seal(true)
		peer.verifyRound(1, roundWork)
		time.Sleep(tooLong.Duration())
		pushNew(t, nodes[lyingLane], lanetest.Orders)
		require.False(t, objectsToItsOwnCut(peer), "it was not called received in that lane")

		peer.tick(0, 0, false)
		batches, _ := peer.sealWaiting(true)
		require.True(t, cancelsIn(batches)(cancel))
	})
}

// An advert that named it as saved could have it called received.
func TestACancelThatIsTakenOverIsUnsavedUntilItIsOnDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		p.holdNewCancel() // so that the next save appends to the file
		now := unit.TimeOf(time.Now())
		origin, cancel := lane.NewWriter(p.cfg.Genesis, 2, testkit.Key("2"), now), lanetest.Cancels(unit.ID(now)+10, 1)
		origin.Add(cancel)
		batch := origin.Seal(now)
		p.holds([]*lane.Checked{&batch})
		p.takeOver(func(b *lane.Batch) bool { return b.Origin == 2 })
		require.Equal(t, map[unit.Validator]block.Tip{2: batch.Tip()}, p.firstUnsaved())

		require.NoError(t, p.saveCancels())
		require.Empty(t, p.firstUnsaved())
		p.cutPower()
		require.True(t, slices.ContainsFunc(p.recalled.entries, func(r *recalledEntry) bool { return r.Origin == 2 }), "it is not on disk")
	})
}

// Each lane has a taker left from its earlier run, and the cancel is only in the holder's new one.
func TestACutPassesOverEarlierRunsIfNoLaneCanCarryACancel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes, cancel := steppedWith(4, underProtocol3), lanetest.Cancels(unit.ID(unit.TimeOf(time.Now())), 1)
		nodes[0].cfg.Genesis.Rules.HaltGap = 0
		nodes[0].cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
		var left []lane.Checked
		for _, g := range nodes {
			time.Sleep(time.Millisecond)
			require.NoError(t, g.Publish(lanetest.Orders(unit.ID(unit.TimeOf(time.Now())), 1)))
			batches, _ := g.sealWaiting(true)
			left = append(left, batches...)
		}
		require.NoError(t, nodes[0].Publish(cancel))
		nodes[0].sealWaiting(true)
		require.NoError(t, nodes[0].saveCancels())
		for v := range nodes {
			startAgain(nodes, v)
		}
		holder, from := nodes[0], inFirstRuns(len(nodes))
		for _, b := range left {
			holder.store.Add(b, lane.Saved, holder.now())
		}
		require.True(t, objectsToItsOwnCut(holder), "the cut has only the earlier runs")
		require.Equal(t, from, holder.StartAfter(from), "a peer may yet carry the cancel")

		time.Sleep(skipRunsAfter.Duration() + time.Millisecond)
		holder.tick(0, unit.TimeOf(time.Now()), false)
		cut := holder.Choose(holder.StartAfter(from), nil, lane.MaxBlockWork)
		require.NoError(t, holder.Judge(from, cut, nil))
		require.False(t, holder.PassesAssured(from, cut, nil), "it objects to its own cut")
		read, err := holder.BatchesBetween(from, cut)
		require.NoError(t, err)
		require.True(t, cancelsIn(read)(cancel))
	})
}
