package gossip

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A yielding is a validator that has given way to a match, and has since been sent one batch.
type yielding struct {
	*testing.T
	witness, origin *Gossip
	resume          func()
	nonce           unit.ID
}

// send has the origin push a batch of 100 cancels.
func (y *yielding) send() {
	y.nonce += 100
	if err := y.origin.Publish(lanetest.Cancels(y.nonce, 100)); err != nil {
		y.Fatal(err)
	}
	y.origin.seal(true)
}

func (y *yielding) verified() uint64 {
	synctest.Wait()
	return y.witness.Stats().Kept
}

func TestVerificationGivesWayToAMatchButNotForEver(t *testing.T) {
	endings := map[string]func(*yielding){
		"the match ends":     func(y *yielding) { y.resume() },
		"the match is stuck": func(*yielding) { time.Sleep(longestGiveWay.Duration() / 2) },
		"a cut names the batch": func(y *yielding) {
			from := make(block.Cut, 4)
			y.origin.verifyRound(1, roundWork)
			began := time.Now()
			_, err := y.witness.Read(y.Context(), from, y.origin.Choose(from, nil, lane.MaxBlockWork), 1)
			if err != nil || time.Since(began) > 0 {
				y.Errorf("the read took %v, and gave %v", time.Since(began), err)
			}
		},
		"a queue is half full": func(y *yielding) {
			for y.verified() == 0 && y.witness.Stats().Dropped == 0 {
				y.send()
			}
		},
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				nodes := stepped(4)
				y := &yielding{T: t, witness: nodes[0], origin: nodes[1]}
				go y.witness.verifyLoop(t.Context())
				y.resume = y.witness.GiveWay()
				y.send()
				time.Sleep(longestGiveWay.Duration() / 2)
				if y.verified() > 0 {
					t.Fatal("it verified a batch during the match")
				}
				end(y)
				if y.verified() == 0 || y.witness.Stats().Dropped > 0 {
					t.Fatalf("it has verified %d batches and dropped %d", y.verified(), y.witness.Stats().Dropped)
				}

				time.Sleep(2 * gatherTime)
				before := y.verified()
				y.witness.GiveWay()
				y.resume() // of the earlier match, which must not end this wait
				y.send()
				time.Sleep(2 * gatherTime)
				if y.verified() > before {
					t.Error("it did not give way to the next match")
				}
			})
		})
	}
}

func TestVerificationThatIsBehindDoesNotGiveWay(t *testing.T) {
	nodes := stepped(4)
	y := &yielding{T: t, witness: nodes[0], origin: nodes[1]}
	for y.witness.inbox.work <= mostWorkToGiveWay {
		y.send()
	}
	y.witness.GiveWay()
	if y.witness.givingWay() {
		t.Error("it gave way")
	}
}
