package gossip

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/internal/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type alwaysHeard struct{ mesh.Network }

func (alwaysHeard) LastHeard(int) time.Time { return time.Now() }

// The last holder of a block's batches may have saved them only for its vote, and then it does not advertise the block.
// Liars do. Among 60 they are too many to be shunned all at once, so it must get its turn without that.
func TestAPeerThatDoesNotClaimABlockIsAskedOnceThoseWhoDoHaveGivenNothing(t *testing.T) {
	const holder, height = 3, 5
	g := &Gossip{started: time.Now(), peers: newPeers(4)}
	g.cfg = Config{Genesis: lanetest.Genesis(meshtest.New(t, 4).Keys), Orders: alwaysHeard{}}
	r := round{Gossip: g, now: g.now()}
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
