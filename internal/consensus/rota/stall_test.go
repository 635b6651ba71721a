package rota

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// haltingGap is the time between cuts that counts as a halt, after which blocks are cancel-only.
const haltingGap = 5 * time.Second

// The liars vote, so nothing shows them up before their turns. Each commits an empty block at the last moment.
func TestAFewLiarsInARowCauseNoHalt(t *testing.T) {
	if knownbug.Open(t, 934, "liars stop trading for") {
		return
	}
	const few = 8
	c := sixty(t)
	c.run(70, allPrompt)
	var liars []int
	began := c.now
	for c.ledger.CutTime < began {
		c.commit(func(v int) play {
			if len(liars) < few && !slices.Contains(liars, v) {
				liars = append(liars, v)
			}
			lastMoment := unit.Time(c.Timeout(0).Microseconds()) + 3*crossing - usualTurn
			return only(liars, play{isEmpty: true, late: lastMoment})(v)
		})
	}
	if stall := (c.now - began).Duration(); stall > haltingGap {
		t.Errorf("%d liars stop trading for %v", few, stall)
	}
}

// Nineteen crash as twenty begin to lag. No report shows that yet, so any of them may have the next rounds.
func TestTheFirstHeightOfAFaultCausesNoHalt(t *testing.T) {
	if knownbug.Open(t, 928, "the first height of the fault takes") {
		return
	}
	var longest time.Duration
	for calmBlocks := 60; calmBlocks < 120; calmBlocks++ {
		c := sixty(t)
		c.run(calmBlocks, allPrompt)
		c.down, c.lagging = c.network.Draw[20:39], c.network.Draw[39:59]
		began := c.now
		c.commit(only(c.lagging, play{fails: true}))
		longest = max(longest, (c.now - began).Duration())
	}
	if longest > haltingGap {
		t.Errorf("the first height of the fault takes up to %v", longest)
	}
}
