package floormodel

import (
	"flag"
	"testing"
)

var runsEach = flag.Uint64("runs", 300, "how many runs to play of each size and flaw; a tenth as many among 60")

// count plays runs on each size, and returns how many of them broke.
func count(t *testing.T, breaks func(n int, seed uint64) bool) (total int) {
	for _, n := range []int{4, 7, 10, 60} {
		played, broken := *runsEach, 0
		if n == 60 {
			played /= 10
		}
		for seed := range played {
			broken += oneIf(breaks(n, seed))
		}
		t.Logf("among %d, %d runs of %d broke", n, broken, played)
		total += broken
	}
	return total
}

// expectOnlyFlawsToBreak requires the whole rule to pass every run, and each flaw to fail some.
func expectOnlyFlawsToBreak(t *testing.T, breaks func(n int, weak flaw, seed uint64) bool, flaws ...flaw) {
	for _, weak := range append(flaws, none) {
		t.Run(string(weak), func(t *testing.T) {
			t.Parallel()
			broken := count(t, func(n int, seed uint64) bool { return breaks(n, weak, seed) })
			if (broken == 0) != (weak == none) {
				t.Errorf("%d runs broke", broken)
			}
		})
	}
}

func TestNoTakerPassesAReceivedCancelAndSomeCutAlwaysPasses(t *testing.T) {
	expectOnlyFlawsToBreak(t, func(n int, weak flaw, seed uint64) bool { return attack(n, weak, seed) != "" },
		fewerReceipts, fewerWaive, receiptByClaims, floorsUnsaved, exemptLeavesRun, eagerRestart, floorsInAnyRun, claimsWithoutHash, lostBranchKeeps)
}

func TestALiarCannotPutItsFloorsBeyondItsCredit(t *testing.T) {
	expectOnlyFlawsToBreak(t, outspends, floorsInAnyRun, noOverdraft)
}

func TestLateVotersAndLaggardsVetoNoTurn(t *testing.T) {
	for _, c := range []struct {
		turn
		commits bool
	}{
		{turn{lateVoters: 1, flaws: []flaw{noNames, waiverIsQuorum}}, false},
		{turn{lateVoters: 1, flaws: []flaw{noNames}}, true},
		{turn{lateVoters: 2, flaws: []flaw{noNames}}, false},
		{turn{lateVoters: 20}, true},
		{turn{liarsClaim: true, laggards: 21, flaws: []flaw{floorOfFewerClaims}}, false},
		{turn{liarsClaim: true, laggards: 21}, true},
		{turn{liarsClaim: true, laggards: 20}, true},
		{turn{laggards: 30}, true},
	} {
		for seed := range uint64(20) {
			if got := c.turn.commits(seed); got != c.commits {
				t.Fatalf("%+v: that seed %d commits is %v", c.turn, seed, got)
			}
		}
	}
}

func TestTheBusiestLaneGetsFastReceipts(t *testing.T) {
	equal, byRate := fastReceipts(equalQuota), fastReceipts(none)
	if t.Logf("claimed before they commit: %.2f with an equal quota, %.2f by rate", equal, byRate); equal > 0.5 || byRate < 1 {
		t.Fail()
	}
}

func TestOnlySpellsProtectCancelsThatHaveNoReceipt(t *testing.T) {
	without, with := bareTime(noSpells), bareTime(none)
	if t.Logf("quotes are bare for %v without spells, and %v with them", without.Duration(), with.Duration()); without == 0 || with > 0 {
		t.Fail()
	}
}
