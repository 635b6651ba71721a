package gossip

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// leadPulls has a peer claim a busy lane, of which the newest batches wait in the inbox, and counts the pulls for that.
func leadPulls(t *testing.T, claimsBeyond uint64, junkAhead lane.Work) (pulls int) {
	bubble.Test(t, func(t *testing.T) {
		nodes := stepped(4)
		y := &yielding{T: t, witness: nodes[0], origin: nodes[1]}
		g := y.witness
		y.send()
		g.verifyRound(1, roundWork)
		stranger := lanetest.Origin{Key: lanetest.Key("validator", 0)}
		for g.inbox.work < junkAhead {
			g.inbox.put(&delivery{from: 1, route: lane.Relayed, checked: lane.Checked{Batch: stranger.Next(0, lanetest.Cancels(1, 100))}}, g.now())
		}
		y.send()
		y.send()
		time.Sleep(time.Millisecond)
		head, _ := g.store.Head(1)
		g.peers[2].ripe = make([]place, 4)
		g.peers[2].ripe[1] = place{head.Incarnation, head.Number + claimsBeyond}
		r := round{puller: g.puller, now: g.now(), wants: map[unit.Validator][]lane.Want{}}
		r.followLeads(1, []unit.Validator{2})
		pulls = len(r.wants[2])
	})
	return pulls
}

func TestWhatWaitsToBeVerifiedIsNotPulled(t *testing.T) {
	if pulls := leadPulls(t, 2, 0); pulls != 0 {
		t.Errorf("batches that were in the inbox made %d pulls", pulls)
	}
	if pulls := leadPulls(t, 3, 0); pulls != 1 {
		t.Errorf("a batch that has not come made %d pulls", pulls)
	}
	if pulls := leadPulls(t, 2, 2*lane.MaxBatchWork); pulls != 1 {
		t.Errorf("batches that their origin has queued behind others made %d pulls", pulls)
	}
}
