package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestProbesThatAreStillOpenShowAFullLinkUnlessTheirPeersWereSilent(t *testing.T) {
	const every = 200 * unit.Millisecond
	for _, silentAt := range []int{-1, 15} {
		var p prober
		for i := range 20 {
			now := unit.Time(i+1) * every
			p.noteOverdue(now, testkit.Genesis(10, 1).Validators, func(unit.Validator) bool { return i != silentAt })
			p.open[i] = probe{unit.Validator(1 + i%4), now}
			p.sent++
		}
		require.Equal(t, silentAt < 0, p.latency() >= fullAnswers)
	}
}

// Bug 4315.
func TestAFewLiarsThatAreProbedInARowShowNoFullLink(t *testing.T) {
	var p prober
	for i := range 20 {
		now := unit.Time(i+1) * 200 * unit.Millisecond
		p.noteOverdue(now, testkit.Genesis(10, 1).Validators, func(unit.Validator) bool { return true })
		p.open[i] = probe{unit.Validator(7 + i%3), now}
		p.sent++
	}
	require.Zero(t, p.latency())
}

// A cut names the twentieth batch of a lane, whose origin has pushed the first two.
func TestABatchIsPulledOverAFullLinkOnlyIfItsPushIsNotComing(t *testing.T) {
	const origin, source = 6, 1
	for name, c := range map[string]struct {
		latency   unit.Time
		isPushing bool
		from, to  time.Duration // between which it is pulled
	}{
		"the link has room":      {0, true, 0, time.Second},
		"the origin has stopped": {fullAnswers, false, silentAfter, silentAfter + time.Second},
		"the origin trickles":    {fullAnswers, true, longestPush.Duration(), longestPush.Duration() + 3*time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			g, _ := recorded(7)
			var batches []*lane.Batch
			for writer := originOf(origin); len(batches) < 20; {
				batches = append(batches, writer.Next(1))
			}
			g.receive(batches[0])
			g.receive(batches[1])
			g.answersTake(c.latency)
			gap, pushed := lane.Gap{Want: lane.Want{Origin: origin, To: batches[19].Tip()}, Since: g.now()}, 1
			for began := time.Now(); ; {
				time.Sleep(time.Second)
				if c.isPushing {
					pushed++
					g.receive(batches[pushed])
				}
				r := round{puller: g.puller, now: g.now(), latency: g.repair.latency(), wants: map[unit.Validator][]lane.Want{}}
				r.noteFullLink()
				if r.fillGap(gap, source); len(r.wants) > 0 {
					require.WithinRange(t, time.Now(), began.Add(c.from), began.Add(c.to), name)
					require.Equal(t, batches[pushed].Tip(), r.wants[source][0].From, "%s: it asks for what it has", name)
					return
				}
			}
		})
	}
}
