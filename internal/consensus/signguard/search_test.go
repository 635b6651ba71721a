package signguard

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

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

func TestAValidatorTellsOfItsGoAheadUntilAQuorumHasVotedAnew(t *testing.T) {
	g := amongChangingSeats(4, lostRecord)
	if err := g.GoAhead(9); err != nil || g.DiskForPeers() != Vouched {
		t.Errorf("after a go-ahead it says %v: %v", g.DiskForPeers(), err)
	}
	record := g.Learnt()
	if g = amongChangingSeats(4, record); g.DiskForPeers() != Vouched {
		t.Errorf("after a restart it says %v", g.DiskForPeers())
	}
	block := cmtproto.BlockID{Hash: []byte("a block")}
	for height := int64(10); height <= 11; height++ {
		g.Signing(&cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, BlockID: block})
		if g.Enter(height+1, muchLater); g.DiskForPeers() != Vouched {
			t.Errorf("after block %d, which old votes may have decided, it says %v", height, g.DiskForPeers())
		}
	}
	g.Enter(50, muchLater)
	g.Signing(&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 50, BlockID: block})
	if g.Signing(&cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 50}); g.DiskForPeers() != Vouched {
		t.Errorf("after blocks that it only fetched it says %v", g.DiskForPeers())
	}
	record.Lock = &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 50, Round: 1, BlockID: block}
	if g.Signing(record.Lock); g.DiskForPeers() != Intact {
		t.Errorf("after a quorum's prevotes it says %v", g.DiskForPeers())
	}
	if g = guardWith(4, 51, record); g.DiskForPeers() != Intact {
		t.Errorf("after those and a restart it says %v", g.DiskForPeers())
	}
}

func searchingGuard(n int, record signrecord.Record) *Guard {
	g := amongChangingSeats(n, record)
	g.cfg.Searches = true
	return g
}

// hearDisks has the first peers answer from the open height.
func hearDisks(g *Guard, disks ...Disk) {
	for i, disk := range disks {
		g.Hear(i+1, Answer{Open: g.Open(), SignsFrom: unknown, Disk: disk})
	}
	g.Review(muchLater)
}

func TestOnlyASearchEndsADoubtBesideGoAheads(t *testing.T) {
	for name, meanwhile := range map[string]func(*Guard){
		"it sees its peers go ahead": func(g *Guard) {
			hearDisks(g, Doubted, Doubted, Doubted, Doubted)
			hearDisks(g, Vouched, Vouched, Vouched, Doubted)
		},
		"a quorum has gone ahead": func(g *Guard) { hearDisks(g, Vouched, Vouched, Vouched, Vouched) },
		"an old precommit decides a block": func(g *Guard) {
			g.Prove(10, []byte("a block"))
			hearDisks(g, Vouched, Vouched, Vouched, Doubted)
		},
		"its search shows a block": func(g *Guard) {
			g.Show(80, []byte("a block"))
			g.Searched(9)
			hearDisks(g, Vouched, Vouched, Vouched, Vouched)
		},
	} {
		before := searchingGuard(5, lostRecord)
		meanwhile(before)
		g := searchingGuard(5, before.Learnt())
		g.Enter(50, epoch)
		hearDisks(g, Vouched, Vouched, Vouched, Doubted)
		if g.Disk() != Doubted || !g.SittingOut() || !g.AwaitsSearch() {
			t.Errorf("%s: after a restart its disk is %v, it sits out: %v, and awaits a search: %v", name, g.Disk(), g.SittingOut(), g.AwaitsSearch())
		}
		g.Searched(49)
		if g.Review(muchLater); g.SittingOut() {
			t.Errorf("%s: it does not sign after a search", name)
		}
	}
}

func TestAFailedSearchHoldsUpPeersOnlyIfItIsOwed(t *testing.T) {
	g := searchingGuard(4, lostRecord)
	g.SetSearchFails(true)
	for _, disk := range []Disk{Doubted, Vouched} {
		if hearDisks(g, disk, disk, disk); g.DiskForPeers() != Outdated {
			t.Errorf("among peers that say %v it says %v", disk, g.DiskForPeers())
		}
	}
	if hearDisks(g, Intact, Intact, Intact); g.DiskForPeers() != Doubted {
		t.Errorf("in a sound network it says %v", g.DiskForPeers())
	}
	if g.Enter(12, muchLater); !g.MayVote(12) {
		t.Error("it does not come back to a sound network")
	}
}
