package signguard

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

func TestPeersGoAheadsCountOnlyAfterASearch(t *testing.T) {
	for name, c := range map[string]struct {
		validators, intact, vouched, doubted int
		record                               signrecord.Record
		waits                                bool
	}{
		"three of 5 went ahead":        {5, 0, 3, 1, lostRecord, true},
		"39 of 60 went ahead":          {60, 0, 39, 20, lostRecord, true},
		"one witness of 39 went ahead": {60, 38, 1, 20, lostRecord, true},
		"after a reboot, with 20 down": {60, 0, 39, 0, afterReboot, true},
		"no peer was ever in doubt":    {4, 3, 0, 0, lostRecord, false},
		"the go-aheads are not needed": {60, 39, 20, 0, lostRecord, false},
		"nor are they after a reboot":  {60, 39, 10, 0, afterReboot, false},
	} {
		g := amongChangingSeats(c.validators, c.record)
		g.cfg.Searches = true
		peer := 0
		for disk, count := range []int{Intact: c.intact, Doubted: c.doubted, Vouched: c.vouched} {
			for range count {
				peer++
				g.Hear(peer, Answer{Open: 10, SignsFrom: unknown, Disk: Disk(disk)})
			}
		}
		g.Searched(8) // That of another height does not count.
		g.Review(muchLater)
		g.Review(muchLater.Add(NewsWait))
		asks := g.AllInDoubt() || len(g.Unheard()) > 0
		if signs := signsAnything(g); signs == c.waits || g.AwaitsSearch() != c.waits || asks != c.waits {
			t.Errorf("%s: it signs: %v, awaits a search: %v, and asks for a go-ahead: %v", name, signs, g.AwaitsSearch(), asks)
		}
		g.Searched(9)
		if g.Review(muchLater.Add(NewsWait)); !signsAnything(g) {
			t.Errorf("%s: it does not sign after a search", name)
		}
	}
}

func TestAValidatorTellsOfItsGoAheadUntilTheNextBlock(t *testing.T) {
	g := amongChangingSeats(4, lostRecord)
	if err := g.GoAhead(9); err != nil || g.DiskForPeers() != Vouched {
		t.Errorf("after a go-ahead it says %v: %v", g.DiskForPeers(), err)
	}
	if g = amongChangingSeats(4, g.Learnt()); g.DiskForPeers() != Vouched {
		t.Errorf("after a restart it says %v", g.DiskForPeers())
	}
	if g.Enter(11, muchLater); g.DiskForPeers() != Intact {
		t.Errorf("after a block it says %v", g.DiskForPeers())
	}
}
