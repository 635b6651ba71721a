package signguard

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

const heldHeight = 20

// heldGuard lacks its past at a height that is not in doubt, where its three peers sign. It has postponed a vote.
func heldGuard(t *testing.T) *Guard {
	g := testGuard(4)
	for _, height := range []int64{10, heldHeight} {
		g.Enter(height, epoch)
		for peer := 1; peer < 4; peer++ {
			g.Hear(peer, Answer{Open: height})
		}
		g.Review(epoch)
		g.ReviewHold(true, epoch)
	}
	require.False(t, g.InDoubt(heldHeight))
	g.Postpone(cmtproto.Vote{Type: cmtproto.PrevoteType, Height: heldHeight})
	return g
}

func TestAValidatorVotesOnceItHasItsPast(t *testing.T) {
	g := heldGuard(t)
	g.ReviewHold(true, epoch.Add(StallWait-1))
	require.False(t, g.MayVote(heldHeight) || g.MayPropose(heldHeight, 0))
	require.Empty(t, g.Release(noPolka))
	require.True(t, g.SittingOut())
	require.Greater(t, g.SignsFrom(), int64(heldHeight), "its peers would count on it")

	g.ReviewHold(false, epoch)
	require.Len(t, g.Release(noPolka), 1)
	g.ReviewHold(true, epoch)
	require.True(t, g.MayVote(heldHeight), "a later fetch cost its vote")
}

func TestAValidatorWithoutItsPastVotesWhileTooFewOthersDo(t *testing.T) {
	g := heldGuard(t)
	g.Lose(3)
	g.ReviewHold(true, epoch)
	require.Len(t, g.Release(noPolka), 1)
	require.False(t, g.SittingOut())

	g.Hear(3, Answer{Open: heldHeight})
	g.ReviewHold(true, epoch)
	require.False(t, g.MayVote(heldHeight))
}

func TestPeersThatOnlyClaimToVoteStallTheChainOnce(t *testing.T) {
	g := heldGuard(t)
	g.ReviewHold(true, epoch.Add(StallWait))
	require.Len(t, g.Release(noPolka), 1)
	g.Enter(heldHeight+1, epoch.Add(StallWait))
	g.ReviewHold(true, epoch.Add(StallWait))
	require.True(t, g.MayVote(heldHeight+1))
}

func TestBeingBehindOrCutOffIsNoStall(t *testing.T) {
	behind, cutOff := heldGuard(t), heldGuard(t)
	behind.Prove(heldHeight+5, nil)
	cutOff.Enter(heldHeight+1, epoch)
	for _, g := range []*Guard{behind, cutOff} {
		g.ReviewHold(true, epoch.Add(time.Hour))
		require.True(t, g.AwaitsPast())
	}
}

func TestOneStallDoesNotEndTheHoldForGood(t *testing.T) {
	g := heldGuard(t)
	now, height := epoch, int64(heldHeight)
	for _, lift := range []time.Duration{firstLift, liftGrowth * firstLift} {
		now = now.Add(StallWait)
		g.ReviewHold(true, now)
		now, height = now.Add(lift), height+1
		g.Enter(height, now)
		for peer := 1; peer < 4; peer++ {
			g.Hear(peer, Answer{Open: height})
		}
		g.ReviewHold(true, now.Add(-1))
		require.True(t, g.MayVote(height))
		g.ReviewHold(true, now)
		require.False(t, g.MayVote(height), "it still votes without its past")
	}
}
