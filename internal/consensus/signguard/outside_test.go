package signguard

import (
	"bytes"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

var afterReboot = signrecord.Record{ForgotTo: signrecord.Unknown, Rebooted: true}

// amongChangingSeats is the guard of validator 0 of n, at height 10.
func amongChangingSeats(n int, record signrecord.Record) *Guard {
	g := guardWith(n, 10, record)
	g.cfg.SeatsMayChange = true
	return g
}

func hearAndListen(g *Guard, intact, others int, disk Disk) {
	hearFrom(g, intact, others, disk)
	g.Review(muchLater.Add(NewsWait))
}

func TestEveryPeerIsNotEnoughWithoutAWitness(t *testing.T) {
	for name, c := range map[string]struct {
		validators, intact     int
		record                 signrecord.Record
		brieflyAway, isPending bool
		signs                  bool
	}{
		"a sole founder":                        {1, 0, lostRecord, false, false, false},
		"all have lost their records":           {4, 0, lostRecord, true, false, false},
		"one is intact":                         {4, 1, lostRecord, false, false, true},
		"a long power cut":                      {4, 0, afterReboot, false, false, false},
		"a short power cut":                     {4, 0, afterReboot, true, false, true},
		"a short one while a change is pending": {4, 0, afterReboot, true, true, false},
	} {
		g := amongChangingSeats(c.validators, c.record)
		if g.SetBrieflyAway(c.brieflyAway); c.isPending {
			g.EndAt(20)
		}
		hearAndListen(g, c.intact, c.validators-1-c.intact, Doubted)
		_, settled := g.LastInDoubt()
		if signs := signsAnything(g); signs != c.signs || settled != c.signs || g.AllInDoubt() == c.signs {
			t.Errorf("%s: it signs: %v, its doubt is settled: %v, and it asks for a go-ahead: %v", name, signs, settled, g.AllInDoubt())
		}
		if c.signs {
			continue
		}
		if err := g.GoAhead(9); err != nil || !g.Review(muchLater.Add(NewsWait)) || !signsAnything(g) {
			t.Errorf("%s: it does not sign after a go-ahead: %v", name, err)
		}
	}
}

func TestAValidatorWithFewIntactPeersListensForNewsFirst(t *testing.T) {
	for intact, wantsNews := range map[int]bool{1: true, 2: false} {
		g := amongChangingSeats(4, lostRecord)
		g.Review(epoch.Add(-time.Hour)) // The time before its peers are up does not count.
		for peer := 1; peer < 4; peer++ {
			answer := Answer{Open: 10, SignsFrom: unknown}
			if peer > intact {
				answer.Disk = Doubted
			}
			g.Hear(peer, answer)
		}
		if g.Review(epoch) == wantsNews || g.Review(epoch.Add(NewsWait-1)) || g.AllInDoubt() || g.Review(epoch.Add(NewsWait)) != wantsNews {
			t.Errorf("with %d intact peers, it does not go on when it should", intact)
		}
	}
}

func TestAShownCommitStopsOnlyAValidatorThatMightSignAgainstIt(t *testing.T) {
	locked := afterReboot
	locked.Lock = voteBy(0, cmtproto.PrecommitType, 0, 'a')
	locked.Precommit = locked.Lock
	for name, c := range map[string]struct {
		record signrecord.Record
		height int64
		block  byte
		stops  bool
	}{
		"a later block":          {afterReboot, 50, 'a', true},
		"the next block":         {afterReboot, 10, 'a', true},
		"a block that it has":    {afterReboot, 9, 'a', false},
		"the block of its lock":  {locked, 10, 'a', false},
		"another than its lock":  {locked, 10, 'b', true},
		"to an intact validator": {signrecord.Record{}, 50, 'a', false},
	} {
		g := amongChangingSeats(4, c.record)
		g.SetBrieflyAway(true)
		g.Show(c.height, bytes.Repeat([]byte{c.block}, 32))
		if hearAndListen(g, 0, 3, Doubted); g.MayPropose(10, 5) == c.stops {
			t.Errorf("%s: it signs: %v", name, c.stops)
		}
	}
}

func TestAShownCommitDoesNotKeepAValidatorFromASoundNetwork(t *testing.T) {
	g := amongChangingSeats(4, lostRecord)
	g.Show(1_000_000, []byte("of a chain that was given up"))
	hearAndListen(g, 3, 0, Doubted)
	if g.Enter(12, muchLater); !g.MayVote(12) || g.Shown() != 0 {
		t.Error("it does not vote after the others have passed its heights in doubt")
	}
}

// Three founders handed over while the fourth was down, and then lost their disks. No later validator can be heard.
func TestAWitnessThatMissedAHandoverDoesNotLetTheOthersSign(t *testing.T) {
	if knownbug.Open(t, 1010, "it signs on the word of one peer") {
		return
	}
	g := amongChangingSeats(4, lostRecord)
	if hearAndListen(g, 1, 2, Doubted); signsAnything(g) {
		t.Error("it signs on the word of one peer, without which the others were a quorum")
	}
}
