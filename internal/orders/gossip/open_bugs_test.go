package gossip

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Among 60, a block's batches were saved by 19 liars, who now deny it, and by two honest validators that have lost
// their disks. The other 39 have their books.
func TestBooksAreNotGivenUpForLiarsAndTwoLostDisks(t *testing.T) {
	if knownbug.Open(t, 117, "sound books of 60 are given up") {
		return
	}
	const height, books = 5, 39
	validators := testkit.Genesis(60, 1).Validators
	var c census
	for v := range validators {
		says := advert{oldest: height + 1}
		if v < books {
			says = advert{oldest: 1, book: height - 1}
		}
		c.count(&says, validators[v].Power, true, height)
	}
	var d doubt
	for waited := unit.Time(0); waited <= 3600*unit.Second; waited += unit.Second {
		if d.forgotten(height, c, validators, unit.Second+waited) {
			t.Fatalf("%d sound books of 60 are given up after %v", books, waited.Duration())
		}
	}
}

// Trading waits after a halt until the lanes have drained, so that must not take a block for each restart.
func TestALaneDrainsAtOnceHoweverOftenItRestarted(t *testing.T) {
	if knownbug.Open(t, 937, "20 restarts take 20 blocks") {
		return
	}
	const restarts, restarted = 20, 6
	g := told(t)
	origin := lanetest.Origin{Self: restarted, Key: testkit.ValidatorKey(restarted)}
	for range restarts {
		origin.Tip = block.Tip{Incarnation: origin.Tip.Incarnation + 1}
		g.store.Add(lane.Checked{Batch: origin.Next(0), Verdict: lane.Sound}, lane.Direct, g.now())
	}
	cut, blocks := make(block.Cut, len(g.peers)), 0
	for ; cut[restarted] != origin.Tip && blocks < 100; blocks++ {
		cut = g.Choose(cut, nil, lane.MaxBlockWork)
	}
	if blocks > 2 {
		t.Errorf("%d restarts take %d blocks to read", restarts, blocks)
	}
}

// Its connections come back one by one, so it gets one lane's backlog seconds after the others.
func TestALaggardThatIsCatchingUpAcceptsACutThatWaitsForIt(t *testing.T) {
	if knownbug.Open(t, 1251, "the cut is not level") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		net := runLate(t, nil, map[int][]int{2: {1}}, func(cfg *Config) {
			cfg.Control.(*farMesh).drops = []mesh.Kind{mesh.KindPull} // or that lane would come in time from others
		})
		net.trade(lateBy)
		cut := net.cutOf(0)
		net.trade(lateBy)
		if err := net.judge(2, 0, cut); err != nil {
			t.Error(err)
		}
	})
}

func TestAHolderObjectsForAsLongAsItsCancelIsLeftOut(t *testing.T) {
	if knownbug.Open(t, 1673, "lets a taker pass") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		nodes, _ := withARestartedHolder(t)
		if !objectsToANewTaker(t, nodes, nodes[0]) {
			t.Fatal("the holder does not object at first")
		}
		time.Sleep(longestObjection)
		if !objectsToANewTaker(t, nodes, nodes[0]) {
			t.Errorf("after %v the holder lets a taker pass the cancel", longestObjection)
		}
	})
}

func TestACancelIsCarriedHoweverOftenItsOriginHasRestarted(t *testing.T) {
	if knownbug.Open(t, 1673, "nobody carries") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		for restart := range takeoverBurst + 1 {
			cancel, tip := p.holdNewCancel()
			p.commitLaneOne(nextStart(tip))
			if batches, _ := p.sealWaiting(true); !cancelsIn(batches)(cancel) {
				t.Errorf("nobody carries the cancel that restart %d has stranded", restart+1)
			}
		}
	})
}
