package transfer

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestACheckpointStaysOnOfferUntilItsAskerLooksAgain(t *testing.T) {
	for interval := 10 * time.Millisecond; interval <= 250*time.Millisecond; interval += 5 * time.Millisecond {
		r, now := NewRation(4, 1), time.Now()
		r.LeastStep = LeastStepOf(interval)
		var written []time.Time
		for height := unit.Height(1); len(written) < 10; height++ {
			now = now.Add(interval)
			if r.Ask(1, Want{}, height-1, now); r.Grant(height, 10, now) != nil {
				written = append(written, now)
			}
		}
		if life := written[9].Sub(written[9-OfferedCheckpoints]); life <= peering.AskEvery {
			t.Errorf("with blocks of %v, a checkpoint is on offer for %v", interval, life)
		}
	}
}
