package signguard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

var (
	lostRecord = signrecord.Record{ForgotTo: signrecord.Unknown}
	muchLater  = epoch.Add(time.Hour)
)

// guardWith is that of validator 0 of n, which has just started at a height with that record.
func guardWith(n int, height int64, record signrecord.Record) *Guard {
	cfg := testGuard(n).cfg
	cfg.Record = record
	return New(cfg, height, epoch)
}

// hearFrom has peers answer from height 10, the first with intact disks and the rest with others.
func hearFrom(g *Guard, intact, others int, disk Disk) {
	for peer := 1; peer <= intact+others; peer++ {
		answer := Answer{Open: 10, SignsFrom: unknown}
		if peer > intact {
			answer.Disk = disk
		}
		g.Hear(peer, answer)
	}
	g.Review(muchLater)
}

func TestWhoseWordALostRecordTakes(t *testing.T) {
	for name, c := range map[string]struct {
		intact, others int // of 59 peers
		disk           Disk
		bounded, signs bool
	}{
		"a quorum that has lost its disks":              {0, 58, Doubted, false, false},
		"laggards, and others with lost disks":          {19, 21, Doubted, false, false},
		"too few to outweigh liars and itself":          {40, 18, Doubted, false, false},
		"a quorum of intact peers":                      {41, 0, Doubted, true, false},
		"all but one, who may hold its vote":            {58, 0, Doubted, true, false},
		"every peer":                                    {1, 58, Doubted, true, true},
		"every peer, and one knows that it lost blocks": {1, 58, Outdated, false, false},
	} {
		g := guardWith(60, 10, lostRecord)
		hearFrom(g, c.intact, c.others, c.disk)
		if bounded := g.ForgotTo() == 11; bounded != c.bounded || g.MayVote(12) != c.bounded {
			t.Errorf("%s: it may have forgotten up to height %d", name, g.ForgotTo())
		}
		if signs := signsAnything(g); signs != c.signs || signs != (len(g.Unheard()) == 0) {
			t.Errorf("%s: it signs at the open height: %v, and waits for %v", name, signs, g.Unheard())
		}
	}
}

func TestDoubtEndsWhenTheChainHasPassedIt(t *testing.T) {
	g := guardWith(4, 10, signrecord.Record{ForgotTo: 11})
	for height, want := range []Disk{Doubted, Doubted, Intact} {
		g.Enter(int64(10+height), epoch)
		if g.Disk() != want {
			t.Errorf("at height %d its disk is %v", g.Open(), g.Disk())
		}
	}
}

func TestARecordThatOutlivesTheBlocksKeepsTheLock(t *testing.T) {
	lock := voteBy(0, cmtproto.PrecommitType, 0, 'a')
	g := guardWith(4, 3, signrecord.Record{Lock: lock, Precommit: lock, Prevote: voteBy(0, cmtproto.PrevoteType, 1, 'a')})
	for peer := 1; peer < 4; peer++ {
		g.Hear(peer, Answer{Open: 3, SignsFrom: unknown})
	}
	if g.Review(muchLater) || g.Disk() != Outdated || g.MayVote(3) || g.MayVote(9) || g.GoAhead(2, 0) == nil {
		t.Fatal("it would help to decide again a height below its own signature")
	}
	g.Enter(10, epoch)
	hearFrom(g, 2, 0, Intact)
	g.Postpone(*voteBy(0, cmtproto.PrevoteType, 2, 'x'))
	if got := g.Release(noPolka); len(got) != 1 || !bytes.Equal(got[0].BlockID.Hash, lock.BlockID.Hash) {
		t.Errorf("with one peer down it released %v, and not a prevote for its lock", got)
	}
}

func TestOnlyAVoteThatTheRecordLacksShowsItToBeOld(t *testing.T) {
	recorded := voteBy(0, cmtproto.PrevoteType, 1, 'a')
	for name, c := range map[string]struct {
		handedBack *cmtproto.Vote
		want       Disk
	}{
		"the recorded vote": {recorded, Intact},
		"an earlier vote":   {voteBy(0, cmtproto.PrecommitType, 0, 0), Intact},
		"a forged vote":     {voteBy(2, cmtproto.PrecommitType, 1, 'a'), Intact},
		"a later vote":      {voteBy(0, cmtproto.PrecommitType, 1, 'a'), Doubted},
	} {
		g := guardWith(4, 10, signrecord.Record{Prevote: recorded})
		g.Hear(1, Answer{Open: 10, Votes: []*cmtproto.Vote{c.handedBack}})
		g.Remember(signrecord.Record{Prevote: recorded}) // Its remote signer is from the same snapshot.
		if g.Disk() != c.want {
			t.Errorf("after %s its disk is %v", name, g.Disk())
		}
	}
}

func TestAGoAheadMustNameTheNewestBlock(t *testing.T) {
	g := guardWith(4, 10, lostRecord)
	hearFrom(g, 2, 0, Intact)
	if !slices.Equal(g.Unheard(), []int{3}) || g.GoAhead(8, 0) == nil || g.GoAhead(10, 0) == nil || signsAnything(g) {
		t.Fatalf("it waits for %v, or has taken a go-ahead for another block", g.Unheard())
	}
	if err := g.GoAhead(9, 0); err != nil || !g.Review(muchLater) || !signsAnything(g) {
		t.Errorf("it signs nothing after the go-ahead: %v", err)
	}

	g = guardWith(4, 10, lostRecord)
	g.Prove(10, nil)
	if g.GoAhead(9, 0) == nil {
		t.Error("it took a go-ahead against a commit")
	}
}

func TestOnlyIntactDisksMakeAValidatorCurrent(t *testing.T) {
	for name, c := range map[string]struct {
		own     Disk
		peers   []Disk
		current bool
	}{
		"three intact":                      {Intact, []Disk{Intact, Intact}, true},
		"a laggard among lost disks":        {Intact, []Disk{Doubted, Doubted}, false},
		"a laggard among old data":          {Intact, []Disk{Outdated, Outdated}, false},
		"a lost disk, a laggard and a liar": {Doubted, []Disk{Intact, Intact}, false},
		"every peer":                        {Doubted, []Disk{Doubted, Doubted, Intact}, true},
		"every peer, and one has old data":  {Doubted, []Disk{Doubted, Outdated, Intact}, false},
		"its own data is old":               {Outdated, []Disk{Intact, Intact, Intact}, false},
	} {
		s := NewSyncStatus(equalPowers(4), 9)
		s.SetDisk(c.own)
		for i, disk := range c.peers {
			s.Hear(i+1, PeerStatus{Asked: epoch, Height: 9, Disk: disk})
		}
		s.Review(epoch)
		if s.Current(epoch) != c.current {
			t.Errorf("%s: current = %v", name, !c.current)
		}
	}
}

func TestALostRecordTakesAPeersLockOnlyWithItsPolka(t *testing.T) {
	lock := voteBy(3, cmtproto.PrecommitType, 1, 'a')
	g := guardWith(4, 10, lostRecord)
	hearFrom(g, 2, 0, Intact)
	g.Hear(3, Answer{Open: 10, SignsFrom: unknown, Lock: lock})
	if g.Review(muchLater) || !slices.Equal(g.Unheard(), []int{3}) {
		t.Fatalf("it waits for %v, and not for the polka behind the lock of peer 3", g.Unheard())
	}
	g.ProveLock(3)
	if !g.Review(muchLater) {
		t.Fatal("the polka has not cleared the height")
	}
	for _, step := range []struct {
		asked *cmtproto.Vote
		want  []byte
	}{
		{voteBy(0, cmtproto.PrevoteType, 0, 'b'), lock.BlockID.Hash},
		{voteBy(0, cmtproto.PrecommitType, 0, 'b'), nil},
		{voteBy(0, cmtproto.PrevoteType, 2, 0), lock.BlockID.Hash},
	} {
		g.Postpone(*step.asked)
		if got := g.Release(noPolka); len(got) != 1 || !bytes.Equal(got[0].BlockID.Hash, step.want) {
			t.Errorf("asked for %v, it released %v", step.asked, got)
		}
	}
}
