package gossip

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/internal/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// readsLiarsBatch reports whether validator 0 of 7 names a batch of lane 6 in its first cut. An earlier cut was slow to
// read for those lanes, and those validators advertise the batch.
func readsLiarsBatch(t *testing.T, pulled []unit.Validator, advertisers ...unit.Validator) bool {
	const size, liar = 7, 6
	g := told(t)
	origin := lanetest.Origin{Self: liar, Key: testkit.ValidatorKey(liar), Tip: block.Tip{Incarnation: 1}}
	g.store.Add(lane.Checked{Batch: origin.Next(0), Verdict: lane.Sound}, lane.Direct, g.now())
	g.noteWithheld(pulled, slowPull)
	claim := advert{heads: make([]place, size)}
	claim.heads[liar] = place{1, 1}
	for _, v := range advertisers {
		g.onAdvert(v, &claim)
	}
	credits := slices.Repeat(lane.Credits{lane.MaxBlockWork}, size)
	return g.Choose(make(block.Cut, size), credits, lane.MaxBlockWork)[liar] == origin.Tip
}

func TestALaneThatHasSpoiledACutIsReadOnlyAsFarAsOthersHaveIt(t *testing.T) {
	switch {
	case !readsLiarsBatch(t, nil):
		t.Error("a lane that has spoiled nothing waits for adverts")
	case readsLiarsBatch(t, []unit.Validator{6}, 5, 6):
		t.Error("it is read on the word of f")
	case !readsLiarsBatch(t, []unit.Validator{6}, 1, 2, 3):
		t.Error("it is not read, though enough witnesses have it")
	case !readsLiarsBatch(t, []unit.Validator{4, 5, 6}):
		t.Error("it is held back, though this validator lacked an honest lane too")
	}
}

// The two liars will not witness, so the cut needs three honest validators that have the batch. Only 0 and 1 do.
func TestLiarsThatAdvertiseEachOthersBatchesCannotSpoilACut(t *testing.T) {
	if knownbug.Open(t, 44, "too few honest witnesses") {
		return
	}
	if readsLiarsBatch(t, []unit.Validator{6}, 1, 5, 6) {
		t.Error("the first cut names a batch that too few honest witnesses have")
	}
}
