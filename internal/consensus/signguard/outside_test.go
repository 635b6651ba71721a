package signguard

import (
	"bytes"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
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

func TestEveryPeerIsNotEnoughWithoutWitnesses(t *testing.T) {
	for name, c := range map[string]struct {
		validators, intact int
		record             signrecord.Record
		signs              bool
	}{
		"a sole founder":              {1, 0, lostRecord, false},
		"all have lost their records": {4, 0, lostRecord, false},
		"a power cut of all":          {4, 0, afterReboot, false},
		"one of 4 is intact":          {4, 1, lostRecord, false},
		"two of 4 are intact":         {4, 2, lostRecord, false},
		"three of 4 are intact":       {4, 3, lostRecord, true},
		"19 of 60 are intact":         {60, 19, afterReboot, false},
		"20 of 60 are intact":         {60, 20, afterReboot, false},
		"38 of 60 are intact":         {60, 38, afterReboot, false},
		"39 of 60 are intact":         {60, 39, lostRecord, true},
	} {
		g := amongChangingSeats(c.validators, c.record)
		hearAndListen(g, c.intact, c.validators-1-c.intact, Doubted)
		_, settled := g.LastInDoubt()
		if signs := signsAnything(g); signs != c.signs || settled != c.signs || g.AllInDoubt() == c.signs {
			t.Errorf("%s: it signs: %v, its doubt is settled: %v, and it asks for a go-ahead: %v", name, signs, settled, g.AllInDoubt())
		}
		if c.signs {
			continue
		}
		for peer := c.intact + 1; peer < c.validators; peer++ {
			g.HearGoAhead(peer, muchLater.Add(time.Minute))
		}
		if err := g.GoAhead(9, 0); err != nil || !g.Review(muchLater.Add(NewsWait)) || !signsAnything(g) {
			t.Errorf("%s: it does not sign after a go-ahead: %v", name, err)
		}
	}
}

func TestAValidatorListensForNewsBeforeItAsksForAGoAhead(t *testing.T) {
	for intact, lacksWitnesses := range map[int]bool{1: true, 2: true, 3: false} {
		g := amongChangingSeats(4, lostRecord)
		g.Review(epoch.Add(-time.Hour)) // The time before its peers are up does not count.
		for peer := 1; peer < 4; peer++ {
			answer := Answer{Open: 10, SignsFrom: unknown}
			if peer > intact {
				answer.Disk = Doubted
			}
			g.Hear(peer, answer)
		}
		if g.Review(epoch) == lacksWitnesses || g.Review(epoch.Add(NewsWait-1)) || g.AllInDoubt() {
			t.Errorf("with %d intact peers, it goes on when it should not, or asks too soon", intact)
		}
		if g.Review(epoch.Add(NewsWait)) || g.AllInDoubt() != lacksWitnesses {
			t.Errorf("with %d intact peers, it asks for a go-ahead: %v", intact, g.AllInDoubt())
		}
	}
}

// It may have been down while the others went on.
func TestAnIntactValidatorIsNotCurrentOnTheWordOfAQuorumInDoubt(t *testing.T) {
	for intact, suffices := range map[int]bool{0: false, 1: false, 2: true} {
		g := amongChangingSeats(4, signrecord.Record{})
		if hearAndListen(g, intact, 3-intact, Doubted); g.EveryPeerSuffices() != suffices || g.AwaitsGoAheads() == suffices {
			t.Errorf("with %d intact peers, their word suffices: %v", intact, g.EveryPeerSuffices())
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
		g.Show(c.height, bytes.Repeat([]byte{c.block}, 32))
		if hearAndListen(g, 3, 0, Doubted); g.MayPropose(10, 5) == c.stops {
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
	g := amongChangingSeats(4, lostRecord)
	if hearAndListen(g, 1, 2, Doubted); signsAnything(g) {
		t.Error("it signs on the word of one peer, without which the others were a quorum")
	}
}

func TestItsOwnSignatureInAShownCommitExposesAValidatorThatSeemsIntact(t *testing.T) {
	own := voteBy(0, cmtproto.PrecommitType, 0, 'a')
	for name, c := range map[string]struct {
		record signrecord.Record
		vote   *cmtproto.Vote
		want   Disk
	}{
		"one that it has forgotten": {signrecord.Record{}, own, Doubted},
		"one that it has recorded":  {signrecord.Record{Precommit: own}, own, Intact},
		"one that was given up":     {signrecord.Record{ForgotTo: 9}, own, Intact},
		"a forgery":                 {signrecord.Record{}, voteBy(1, cmtproto.PrecommitType, 0, 'a'), Intact},
	} {
		g := amongChangingSeats(4, c.record)
		if g.ShowOwn(c.vote); g.Disk() != c.want {
			t.Errorf("after %s, its disk is %v", name, g.Disk())
		}
	}
}
