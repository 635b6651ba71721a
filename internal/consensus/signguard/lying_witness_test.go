package signguard

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// Validators 0, 2 and 3 decided block 10 while 1 was down. Then 0 and 3 lost their disks, and 2 denies the block.
func TestALiarAndALaggardAreNotEnoughWitnesses(t *testing.T) {
	g := amongChangingSeats(4, lostRecord)
	if hearAndListen(g, 2, 1, Doubted); signsAnything(g) {
		t.Error("it signs on the word of two peers, of which one may lie and the other may have been down")
	}
}

// The same three had decided many more blocks. The liar shows only block 10, in the hope that this ends the doubt.
func TestALiarCannotEndADoubtByShowingOneOfTheLostBlocks(t *testing.T) {
	for name, liarSays := range map[string][]Disk{"it is intact": {Intact}, "it has had a go-ahead": {Doubted, Intact}} {
		g := amongChangingSeats(4, lostRecord)
		g.Hear(1, Answer{Open: 10, SignsFrom: unknown})
		g.Hear(3, Answer{Open: 10, SignsFrom: unknown, Disk: Doubted})
		for _, disk := range liarSays {
			g.Hear(2, Answer{Open: 10, SignsFrom: unknown, Disk: disk})
			g.Review(muchLater)
		}
		if g.Enter(11, muchLater); g.Disk() != Doubted {
			t.Errorf("the doubt has ended after the liar said that %s", name)
		}
	}
}

// Sets are masks of bits here. Validator 0 is honest, and may be intact or in doubt.
func TestOperatorsAreNeededIfLiarsAndDoubtAreAQuorumAndNeverWithinF(t *testing.T) {
	for _, powers := range [][]int64{
		{1}, {1, 1}, {1, 1, 1}, {1, 1, 1, 1}, {1, 1, 1, 1, 1}, {1, 1, 1, 1, 1, 1}, {1, 1, 1, 1, 1, 1, 1},
		{5, 2, 2, 1, 1}, {1, 2, 3, 4, 5}, {2, 4, 4, 4, 6, 2},
	} {
		all := 1<<len(powers) - 1
		weigh := func(set int) (sum int64) {
			for v, power := range powers {
				sum += power * int64(set>>v&1)
			}
			return sum
		}
		for doubted := range all + 1 {
			mayHideABlock := false
			for liars := 0; liars <= all; liars += 2 {
				mayHideABlock = mayHideABlock || 3*weigh(liars) < weigh(all) && 3*weigh(liars|doubted) > 2*weigh(all)
			}
			g := amongChangingSeats(len(powers), []signrecord.Record{{}, lostRecord}[doubted&1])
			g.cfg.Powers = NewPeerPowers(powers, 0)
			for peer := 1; peer < len(powers); peer++ {
				g.Hear(peer, Answer{Open: 10, Disk: []Disk{Intact, Doubted}[doubted>>peer&1]})
			}
			isWithinF := 3*weigh(doubted) < weigh(all)
			if goesOn := g.EveryPeerSuffices(); goesOn && mayHideABlock || !goesOn && isWithinF {
				t.Errorf("of %v, with %b in doubt, it goes on without operators: %v", powers, doubted, goesOn)
			}
		}
	}
}
