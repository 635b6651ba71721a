package signguard

import (
	"bytes"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// restarting is the guard of validator 0 of n at height 10, after a power cut of all, in a protocol that has timelines.
func restarting(n int) *Guard {
	g := amongChangingSeats(n, afterReboot)
	g.cfg.Timelines = func(int64) bool { return true }
	hearFrom(g, 0, n-1, Doubted)
	return g
}

// certify gives a guard its operator's word, and those peers' go-aheads.
func certify(t *testing.T, g *Guard, peers ...int) {
	require.NoError(t, g.GoAhead(g.Open()-1, 0))
	hearGoAheads(g, peers...)
}

func hearGoAheads(g *Guard, peers ...int) {
	for _, peer := range peers {
		g.HearGoAhead(peer, muchLater.Add(time.Second))
	}
	g.Review(muchLater)
}

func hashOf(block byte) []byte { return bytes.Repeat([]byte{block}, 32) }

// prevoted asks for a prevote, and returns the block for which one is signed, or 0 for nil.
func prevoted(t *testing.T, g *Guard, round int32, block byte, polka Polka) byte {
	g.Postpone(*voteBy(0, cmtproto.PrevoteType, round, block))
	votes := g.Release(polka)
	require.Len(t, votes, 1)
	return append(votes[0].BlockID.Hash, 0)[0]
}

func TestACertificateIsAQuorumThatIncludesTheValidatorsOwnGoAhead(t *testing.T) {
	for name, c := range map[string]struct {
		intact, goneAhead int // of the 59 peers
		hasOwn, signs     bool
	}{
		"40 peers and itself":           {0, 40, true, true},
		"39 peers and itself":           {0, 39, true, false},
		"every peer, but not itself":    {0, 59, false, false},
		"38 intact, 2 peers and itself": {38, 2, true, true},
		"38 intact, 1 peer and itself":  {38, 1, true, false},
	} {
		g := restarting(60)
		hearFrom(g, c.intact, 59-c.intact, Doubted)
		if c.hasOwn {
			certify(t, g)
		}
		for peer := range c.goneAhead {
			hearGoAheads(g, 59-peer)
		}
		require.Equal(t, c.signs, signsAnything(g), name)
		require.Equal(t, Doubted, g.DiskForPeers(), "%s: a go-ahead has made it a witness", name)
	}
}

func TestAGoAheadThatHasExpiredCountsForNothing(t *testing.T) {
	g := restarting(4)
	g.HearGoAhead(1, muchLater)
	certify(t, g, 2)
	require.False(t, signsAnything(g))
	require.Equal(t, []int{0, 2}, g.GoneAhead(muchLater))
}

func TestAfterACertificateOnlyAnOpeningBlockOrAPolkaGetsAPrevote(t *testing.T) {
	g := restarting(4)
	certify(t, g, 1, 2)
	g.NoteOpening(10, hashOf('o'))
	require.Zero(t, prevoted(t, g, 0, 'n', noPolka))
	require.EqualValues(t, 'o', prevoted(t, g, 1, 'o', noPolka))
	require.EqualValues(t, 'x', prevoted(t, g, 2, 'x', func(round int32) ([]byte, bool) { return hashOf('x'), round == 0 }))
}

func TestACertificateKeepsAPeersLock(t *testing.T) {
	g := restarting(4)
	g.Hear(3, Answer{Open: 10, SignsFrom: unknown, Disk: Doubted, Lock: voteBy(3, cmtproto.PrecommitType, 0, 'x')})
	g.ProveLock(3)
	certify(t, g, 1, 2)
	g.NoteOpening(10, hashOf('o'))
	require.EqualValues(t, 'x', prevoted(t, g, 1, 'o', noPolka))

	g.Enter(11, muchLater)
	require.Equal(t, Doubted, g.Disk(), "the locked block has ended the doubt, with no timeline")
	hearGoAheads(g, 1, 2)
	require.True(t, g.WantsTimeline(muchLater))
	g.Opened()
	g.Enter(12, muchLater)
	g.Review(muchLater)
	require.Equal(t, Intact, g.Disk())
	require.Zero(t, g.Learnt().GoAhead)
}

func TestOnlyItsOwnCertificateLetsAnOpeningBlockEndADoubt(t *testing.T) {
	g := restarting(4)
	g.Opened()
	g.Enter(11, muchLater)
	require.Equal(t, Doubted, g.Disk())
}

func TestNoTimelineIsOwedWithWitnessesOrInAnOlderProtocol(t *testing.T) {
	witnessed := amongChangingSeats(7, lostRecord)
	witnessed.cfg.Timelines = func(int64) bool { return true }
	hearFrom(witnessed, 5, 0, Intact)
	certify(t, witnessed)
	older := restarting(4)
	older.cfg.Timelines = nil
	certify(t, older, 1, 2)
	for _, g := range []*Guard{witnessed, older} {
		require.Equal(t, Intact, g.Disk())
		require.EqualValues(t, 'n', prevoted(t, g, 0, 'n', noPolka))
	}
}

func TestAGoAheadOutlastsARestartAndIsSpentOnceTheChainHasPassed(t *testing.T) {
	g := restarting(4)
	certify(t, g)
	again := amongChangingSeats(4, g.Learnt())
	require.True(t, again.HasGoAhead())
	again.Enter(13, muchLater)
	again.Review(muchLater)
	require.False(t, again.HasGoAhead())
}

func TestALaterCommitWithdrawsAGoAheadUnlessItIsGivenUp(t *testing.T) {
	g := restarting(4)
	require.NoError(t, g.GoAhead(9, 20))
	g.Show(20, hashOf('z'))
	require.True(t, g.HasGoAhead())
	g.Show(21, hashOf('z'))
	hearGoAheads(g, 1, 2, 3)
	require.False(t, g.HasGoAhead() || signsAnything(g))
}

func TestALiarCannotBeginATimelineInASoundNetwork(t *testing.T) {
	for intactPeers, waits := range map[int]time.Duration{1: StallWait, 2: LongStall} {
		g := amongChangingSeats(4, signrecord.Record{})
		g.cfg.Timelines = func(int64) bool { return true }
		for peer := 1; peer <= intactPeers; peer++ {
			g.Hear(peer, Answer{Open: 10})
		}
		require.False(t, g.WantsTimeline(muchLater), "nobody has a go-ahead")
		g.HearGoAhead(3, muchLater)
		require.False(t, g.WantsTimeline(epoch.Add(waits-1)))
		require.True(t, g.WantsTimeline(epoch.Add(waits)))
	}
}

// Bug 3000.
func TestAGoAheadCountsOnlyOnDataThatHasItsBlock(t *testing.T) {
	startOn := func(record signrecord.Record, newest int64, chain byte) *Guard {
		cfg := restarting(4).cfg
		cfg.Record, cfg.HashOf = record, func(height int64) []byte { return hashOf(chain + byte(min(height, newest))) }
		return New(cfg, newest+1, epoch)
	}
	g := startOn(afterReboot, 9, 'a')
	require.NoError(t, g.GoAhead(9, 20))
	record := g.Learnt()

	require.True(t, startOn(record, 9, 'a').HasGoAhead())
	require.True(t, startOn(record, 10, 'a').HasGoAhead(), "a locked block has committed since")
	require.False(t, startOn(record, 9, 'A').HasGoAhead(), "another block of that height")
	require.False(t, startOn(record, 15, 'a').HasGoAhead(), "a block that was to be given up")
	for _, newest := range []int64{0, 8} {
		older := startOn(record, newest, 'a')
		require.False(t, older.HasGoAhead())
		require.Zero(t, older.Learnt().GoAhead)
		older.Show(9, hashOf('z'))
		require.EqualValues(t, 9, older.Shown())
	}

	again := startOn(record, 9, 'a')
	again.ShowLaterTimeline(5)
	require.True(t, again.HasGoAhead(), "the later timeline that it gave up was forgotten at the restart")
}

// Bug 3905. The locked block may be older than one that was decided at its height.
func TestWitnessesWhoComeAfterALockedBlockHasCommittedExcuseNoTimeline(t *testing.T) {
	g := restarting(7)
	certify(t, g, 1, 2, 3, 4)
	require.True(t, g.OwesTimeline())
	g.Enter(11, muchLater)
	for peer := 2; peer < 7; peer++ {
		g.Hear(peer, Answer{Open: 11, SignsFrom: unknown, Disk: Intact})
	}
	g.Review(muchLater)
	require.True(t, g.OwesTimeline())
	require.True(t, g.WantsTimeline(muchLater))
}
