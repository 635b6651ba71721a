package witness

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAValidatorThatStartedWithItsClockAheadWitnessesOnceItIsRight(t *testing.T) {
	n := newLevelNetwork(t, func(r *genesis.Rules) { r.HaltGap = 3600 * unit.Second })
	late := n.validators[1]
	first := n.propose(0)
	meshtest.Eventually(t, "it has witnessed the first block", func() bool { return len(late.witnessed.Load().own) > 0 })
	n.decide(0, first)
	before := late.witnessed.Load().own

	late.restart.begin(unit.TimeOf(time.Now().Add(time.Hour)))
	for end := time.Now().Add(20 * time.Second); slices.Equal(late.witnessed.Load().own, before); n.commit(0) {
		if time.Now().After(end) {
			t.Fatal("it has witnessed nothing for 20 s, though the chain has gone on")
		}
	}
}

func TestAValidatorThatStartedWithItsClockBehindStillWaitsForAHalt(t *testing.T) {
	for name, off := range map[string]time.Duration{"control": 0, "behind": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			n := newLevelNetwork(t, func(r *genesis.Rules) { r.HaltGap = 3600 * unit.Second })
			restarted := n.validators[1]
			first := n.propose(0)
			meshtest.Eventually(t, "it has witnessed the first block", func() bool { return len(restarted.witnessed.Load().own) > 0 })
			n.decide(0, first)

			restarted.restart.begin(unit.TimeOf(time.Now().Add(off)))
			head := restarted.Head.Load()
			q := &Request{Time: head.Earliest(), Cut: head.State.Cut()}
			if _, _, err := restarted.desks[0].match(t.Context(), nil, head, &question{Request: q, asked: q.Time}); !errors.Is(err, errAbstain) {
				t.Errorf("it did not abstain from a cut that follows the last at once: %v", err)
			}
		})
	}
}
