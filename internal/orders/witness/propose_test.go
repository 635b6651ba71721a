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
	const ms = time.Millisecond
	clock.matched(40 * ms)
	commit := parentCut
	for _, voting := range []time.Duration{250 * ms, 3000 * ms, 260 * ms, 500 * ms} { // one of them stalled
		cut := commit.Add(-time.Second) // Each was far too early, which must not be handed on.
		if clock.lastCommit.IsZero() {
			cut = commit.Add(-40 * ms)
		}
		commit = commit.Add(voting)
		clock.committed(cut, commit)
	}
	if got := clock.nextCut(commit.Add(-time.Second)).Sub(commit); got != 220*ms {
		t.Errorf("after a parent that was ready early, the cut comes %v after the last commit", got)
	}
	if got := clock.nextCut(commit).Sub(commit); got != 260*ms {
		t.Errorf("after a parent that was cut late, the cut comes %v after the last commit", got)
	}
}
