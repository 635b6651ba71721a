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
	const ms = time.Millisecond
	var clock timing
	now, cut := time.Unix(1000, 0), unit.Time(1)
	if got := clock.nextCut(cut, now); !got.Equal(now) {
		t.Errorf("with nothing to go by, the cut waits %v", got.Sub(now))
	}
	for _, took := range []time.Duration{40 * ms, 900 * ms, 30 * ms} { // one of them stalled
		clock.matched(took, took)
	}
	for _, vote := range []voteTime{{"far", 100 * ms}, {"far", 170 * ms}, {"far", 3000 * ms}, {"near", 260 * ms}, {"far", 160 * ms}, {"near", 250 * ms}} {
		cut++
		clock.proposed(&block.Header{Time: cut, Body: unit.Hash{1}}, vote.region, now)
		now = now.Add(vote.took)
		clock.committed(cut, now)
	}
	for region, want := range map[string]time.Duration{"far": 110 * ms, "near": 200 * ms, "new": 110 * ms} {
		cut++
		clock.sketched(unit.Hash{2}, now)
		clock.proposed(&block.Header{Time: cut, Body: unit.Hash{2}}, region, now.Add(30*ms))
		if got := clock.nextCut(cut, now.Add(40*ms)).Sub(now); got != want {
			t.Errorf("the cut comes %v after a sketch from %s, want %v", got, region, want)
		}
	}
	later := now.Add(time.Second)
	if got := clock.nextCut(cut+1, later).Sub(later); got != 110*ms {
		t.Errorf("after a parent that has yet to be proposed, the cut waits %v", got)
	}
}

func TestACutWaitsForItsParentsPolkaIfTheLastStepLeavesTimeForItsMatch(t *testing.T) {
	const ms = time.Millisecond
	for match, wantAfterPolka := range map[time.Duration]time.Duration{80 * ms: 50 * ms, 200 * ms: -100 * ms} {
		var clock timing
		now, header := time.Unix(1000, 0), block.Header{Body: unit.Hash{1}}
		propose := func() {
			header.Height++
			header.Time++
			clock.proposed(&header, "far", now)
		}
		clock.matched(match, match)
		for _, lastStep := range []time.Duration{140 * ms, 900 * ms, 150 * ms} {
			propose()
			now = now.Add(200 * ms)
			clock.sawPolka(header.Height, now)
			now = now.Add(lastStep)
			clock.committed(header.Time, now)
		}
		propose()
		now = now.Add(time.Second) // One voter is slow.
		clock.sawPolka(header.Height-1, now)
		if !clock.nextCut(header.Time, now).After(now) || !clock.nextCut(header.Time+1, now).After(now) {
			t.Errorf("with matches of %v, the cut does not wait for the polka", match)
		}
		clock.sawPolka(header.Height, now)
		if got := clock.nextCut(header.Time, now).Sub(now); got != wantAfterPolka {
			t.Errorf("with matches of %v, the cut is due %v after the polka", match, got)
		}
		clock.matched(300*ms, 300*ms)
		clock.matched(300*ms, 300*ms)
		if propose(); clock.nextCut(header.Time, now).After(now) {
			t.Error("a cut whose match takes as long as the whole vote waits")
		}
	}
}
