package witness

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAProposerLeavesItsBlockToTheVoters(t *testing.T) {
	n := newNetwork(t)
	for deaf := 1; deaf < len(n.validators); deaf++ {
		n.orders.Relays[deaf].Blackhole(true)
	}
	n.send(0, "ana", order(unit.Sell), 0)

	txs := n.propose(0)
	b, err := block.Decode(txs)
	if err != nil || !b.Certificate.LeftToVoters(&b.Header) {
		t.Fatalf("the proposer waited for witnesses: %v", err)
	}
	vouches := func(v int) bool { return n.validators[v].hasWitnessed(txs, 50*time.Millisecond) }
	if !vouches(0) || vouches(3) {
		t.Fatal("only the proposer has the cut's batches, so only it may vouch for the block")
	}
	n.orders.Relays[1].Blackhole(false)
	meshtest.Eventually(t, "a validator that gets the batches vouches too", func() bool { return vouches(1) })
}

func TestTheNextCutIsTimedToBeMatchedAsItsParentCommits(t *testing.T) {
	var clock timing
	parentCut := time.Unix(1000, 0)
	if got := clock.nextCut(parentCut); !got.Equal(parentCut) {
		t.Errorf("with nothing to go by, the cut waits %v", got.Sub(parentCut))
	}
	for _, ms := range []time.Duration{290, 3000, 300} { // one of them stalled
		clock.committed(ms * time.Millisecond)
	}
	clock.matched(20 * time.Millisecond)
	clock.roundEnded(25 * time.Millisecond)
	clock.matched(40 * time.Millisecond)
	if got := clock.nextCut(parentCut).Sub(parentCut); got != 255*time.Millisecond {
		t.Errorf("the cut comes %v after its parent's", got)
	}
}
