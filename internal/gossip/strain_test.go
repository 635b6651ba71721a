package gossip

import (
	"log/slog"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/internal/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// sheds reports whether a validator sheds once the batches of some peers have waited too
// long, if the last cut left behind a batch of its own of that age, which is stamped so far ahead.
// Another validator says that it is strained too.
func sheds(waiting int, leftBehind unit.Time, ahead time.Duration) bool {
	return shedsHearing(advert{strained: true}, waiting, leftBehind, ahead)
}

func shedsHearing(said advert, waiting int, leftBehind unit.Time, ahead time.Duration) bool {
	network := &genesis.Genesis{Validators: genesis.Validators{{Power: 1}, {Power: 1}, {Power: 1}, {Power: 1}}}
	writer, clock := lane.NewWriter(network, 0, testkit.ValidatorKey(0), 0), time.Now().Add(ahead)
	writer.Seal(unit.TimeOf(clock))
	writer.Pace(unit.TimeOf(clock) + leftBehind)
	g := &Gossip{cfg: Config{Genesis: network, Logger: slog.New(slog.DiscardHandler)}, inbox: newInbox(4), writer: writer, sealWake: newSignal()}
	g.peers, said.heads = newPeers(4), make([]place, 4)
	heard, _ := wire.Decode[advert](said.Append(nil))
	g.onAdvert(3, heard)
	g.peers[3].advertised += 3600 * unit.Second // so that a slow test cannot make it old
	for peer := range unit.Validator(waiting) {
		g.inbox.put(&delivery{from: 1 + peer, served: new(served)}, g.now()-2*maxCheckWait)
	}
	g.strainedSince = g.now() - strainPatience
	g.gauge()
	var err error
	for orders, i := lanetest.Orders(1, 100), 0; i < 100 && err == nil; i++ {
		err = g.Publish(orders)
	}
	return err != nil
}

func TestOnlyAThirdOfThePowerCanStrainAValidator(t *testing.T) {
	for waiting, want := range []bool{false, false, true, true} {
		if sheds(waiting, 2*maxCheckWait, time.Hour) != want { // so that a slow test cannot make it old
			t.Errorf("with the batches of %d peers waiting, it should shed: %v", waiting, want)
		}
	}
}

func TestAStrainedValidatorShedsWhenNoCutComes(t *testing.T) {
	if !sheds(2, 0, -2*time.Second) {
		t.Error("it shed nothing, though its lane has waited two seconds")
	}
}

func TestAValidatorThatIsStrainedAloneShedsNothing(t *testing.T) {
	if sheds(3, 100*unit.Millisecond, time.Hour) {
		t.Error("it shed load, though the cuts keep up with its lane")
	}
	if shedsHearing(advert{}, 3, 0, -2*time.Second) {
		t.Error("it shed load when it heard of no cut, though no peer is strained")
	}
}
