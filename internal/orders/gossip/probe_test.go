package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// answersTake has every recent probe take that long.
func (g *Gossip) answersTake(latency unit.Time) {
	copy(g.repair.samples[:], slices.Repeat([]unit.Time{latency}, latencySamples))
}

func TestLiarsCannotMakeAnswersCountAsSlow(t *testing.T) {
	g, _ := recorded(7)
	g.answersTake(maxLatency)
	copy(g.repair.samples[:], make([]unit.Time, latencySamples/3))
	if g.answersAreSlow() {
		t.Error("they do, though a third of them is prompt")
	}
}

func TestManySmallLiarsSupplyNoMoreThanTheirShareOfTheProbes(t *testing.T) {
	const large, probes = 4, 3000
	g, network := recorded(20)
	for v := range large {
		g.seats()[v].Power = 10 * g.seats()[large].Power
	}
	for range probes {
		g.probe(0)
	}
	toSmall := len(slices.DeleteFunc(network.sent, func(m message) bool { return m.to < large }))
	if toSmall == 0 || toSmall > probes/2 {
		t.Errorf("sixteen with 29%% of the power got %d probes of %d", toSmall, probes)
	}
}

func TestWhileAnswersAreSlowNoLaneIsBlamedOrChased(t *testing.T) {
	const size, late = 7, 6
	for _, areSlow := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			g, network := recorded(size)
			g.noteWithheld([]unit.Validator{late}, slowPull)
			if areSlow {
				g.answersTake(slowAnswers)
			}
			credits := slices.Repeat(lane.Credits{lane.MaxBlockWork}, size)
			isHeldBack := g.holdBack(make(block.Cut, size), credits)[late] == 0
			if isHeldBack == areSlow {
				t.Errorf("that answers are slow is %v, and holding a late lane back is %v", areSlow, isHeldBack)
			}

			claim := advert{tips: make([]block.Tip, size)}
			claim.tips[late] = block.Tip{Incarnation: 1, Number: 1, Hash: unit.Hash{1}}
			for range 2 {
				time.Sleep(advertTicks * tickInterval)
				g.onAdvert(1, &claim)
			}
			chases := slices.ContainsFunc(network.sent, func(m message) bool { return m.kind == mesh.KindPull })
			if chases == areSlow {
				t.Errorf("that answers are slow is %v, and chasing a late batch is %v", areSlow, chases)
			}
		})
	}
}

func TestALaneThatWasLateWhileAnswersWereSlowIsNotHeldBackAfterwards(t *testing.T) {
	const size, late = 7, 6
	bubble.Test(t, func(t *testing.T) {
		g, _ := recorded(size)
		g.answersTake(slowAnswers)
		g.noteWithheld([]unit.Validator{late}, slowPull)
		g.answersTake(0)
		if g.holdBack(make(block.Cut, size), slices.Repeat(lane.Credits{lane.MaxBlockWork}, size))[late] == 0 {
			t.Error("the lane is blamed for the host's delay")
		}
	})
}
