package gossip

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestLaggardsShareOneRationEqually(t *testing.T) {
	const askers, seconds, batchBytes = 20, 30, 16 << 10
	r := newRation(60)
	served := make([]int, askers)
	now := time.Now()
	for tick := range seconds * 100 {
		now = now.Add(10 * time.Millisecond)
		for peer := range unit.Validator(askers) {
			isGreedy := peer > 0
			if !isGreedy && tick%20 != 0 {
				continue
			}
			for r.take(peer, batchBytes, now) {
				served[peer] += batchBytes
			}
		}
	}
	total := 0
	for _, bytes := range served {
		total += bytes
	}
	if most := seconds*catchUpRate + askers*maxAnswerBytes; total > most {
		t.Errorf("served %d bytes in all, want at most %d", total, most)
	}
	if share := seconds * catchUpRate / askers; served[0] < share {
		t.Errorf("the patient asker got %d bytes, want its share of %d", served[0], share)
	}
}

func TestOnlyCommittedBatchesAreRationed(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 4, nil)
	net.nodes[2].stop()
	net.nodes[3].stop()
	donor, origin := net.nodes[0], net.liar(3)
	net.hand(origin.Next(1, lanetest.Orders(1, 1)), 0)
	committed := lane.Want{Origin: 3, To: origin.Tip}
	net.commit(0, net.choose(0, 1))
	net.hand(origin.Next(2, lanetest.Orders(2, 1)), 0)
	net.choose(0, 2)
	uncommitted := lane.Want{Origin: 3, From: committed.To, To: origin.Tip}

	net.follow(0)
	donor.mu.Lock()
	for _, v := range []int{0, 2, 3} { // Most books have followed the block, or it would not be rationed.
		donor.peers[v].book = 1
	}
	for range 1000 { // a debt of a minute
		donor.ration[2].allowance.ReserveN(time.Now(), maxAnswerBytes)
	}
	donor.mu.Unlock()
	got := donor.answer(2, []lane.Want{committed, uncommitted})
	if len(got) != 1 || got[0].Tip() != origin.Tip {
		t.Errorf("a peer that has spent its ration got %d batches, want only the uncommitted one", len(got))
	}

	donor.mu.Lock()
	donor.peers[3].book = 0
	donor.mu.Unlock()
	if got := donor.answer(2, []lane.Want{committed}); len(got) != 1 {
		t.Error("a block that only half of the books have followed is rationed")
	}
}
