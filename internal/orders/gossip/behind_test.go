package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// told is validator 0 of 7, once validators 4 to 6 have twice claimed a batch in each of those lanes.
func told(t *testing.T, lanes ...int) *Gossip {
	const size = 7
	meshes := meshtest.New(t, size)
	g := New(Config{
		Genesis: testkit.Genesis(size, 1), Key: meshes.Keys[0], Cuts: cutlogtest.Empty(),
		Orders: meshes.Listen(0), Control: meshtest.New(t, size).Listen(0),
	})
	claim := advert{heads: make([]place, size)}
	for _, l := range lanes {
		claim.heads[l] = place{1, 1}
	}
	for _, peer := range []unit.Validator{4, 5, 6, 4, 5, 6} {
		g.onAdvert(peer, &claim)
	}
	return g
}

func TestLiarsThatConfideInOnePeerDoNotPutTheRestBehind(t *testing.T) {
	if told(t, 5, 6).Behind() {
		t.Error("behind, for lacking the lanes of f origins")
	}
	if !told(t, 4, 5, 6).Behind() {
		t.Error("not behind, though it lacks an honest lane")
	}
}
