package gossip

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type alwaysHeard struct{ mesh.Network }

func (alwaysHeard) LastHeard(int) time.Time { return time.Now() }

// The last holder of a block's batches may have saved them only for its vote, and then it does not advertise the block.
// Liars do. Among 60 they are too many to be shunned all at once, so it must get its turn without that.
func TestAPeerThatDoesNotClaimABlockIsAskedOnceThoseWhoDoHaveGivenNothing(t *testing.T) {
	const holder, height = 3, 5
	g := &holdings{started: time.Now(), peers: newPeers(4)}
	g.cfg = Config{Genesis: lanetest.Genesis(meshtest.New(t, 4).Keys), Orders: alwaysHeard{}}
	r := round{puller: &puller{holdings: g}, now: g.now()}
	for _, liar := range []unit.Validator{1, 2} {
		g.peers[liar].oldest, g.peers[liar].book = 1, height
		g.peers[liar].supply.measure(0, unit.Second, r.now)
	}
	for v := range g.peers {
		g.peers[v].heads = make([]place, len(g.peers))
	}
	if asked, _ := r.bestSupplier(lane.Gap{Height: height}); asked != holder {
		t.Errorf("it asks validator %d again", asked)
	}
}

// Liars that claim the block and never answer take so long that the first is forgotten before the last has been tried.
// It is enough that one book finds the holder before all give up, since that book then has the block for the others.
func TestLiarsThatClaimABlockCannotTakeEveryPull(t *testing.T) {
	const validators, liars, holder, height = 60, 19, 59, 5
	const latency = 150 * unit.Millisecond
	g := testkit.Genesis(validators, 1)
	findsHolder := func(self unit.Validator) bool {
		r := round{puller: &puller{holdings: &holdings{started: time.Now(), peers: newPeers(validators)}}}
		r.cfg = Config{Genesis: g, Self: self, Orders: alwaysHeard{}}
		for liar := range liars {
			r.peers[liar].oldest, r.peers[liar].book = 1, height
		}
		began := r.holdings.now()
		for r.now = began; r.now-began < shortDoubt; {
			asked, _ := r.bestSupplier(lane.Gap{Height: height})
			if asked == holder {
				return true
			}
			took := latency + span(tickInterval)
			if asked < liars {
				took = minPatience + 2*latency
			}
			r.now += took
			r.peers[asked].supply.measure(0, took, r.now)
		}
		return false
	}
	for self := unit.Validator(liars); self < holder; self++ {
		if findsHolder(self) {
			return
		}
	}
	t.Error("every book is given up, and none has asked the holder")
}
