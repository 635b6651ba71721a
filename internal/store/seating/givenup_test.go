package seating

import (
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAProofIsGivenUpOnlyOnTheLaterWordOfItsOwnValidators(t *testing.T) {
	founders, without := founded(0).council(1), founded(0)
	for name, c := range map[string]struct {
		replaced      int
		height        unit.Height
		later         time.Duration
		signers       handovertest.Council
		signed, shown chain
		isGivenUp     bool
	}{
		"the chain has passed the change":  {1, 500, time.Hour, founders, without, without, true},
		"it has yet to reach the change":   {1, 20, time.Hour, founders, without, without, true},
		"two of its validators say so":     {2, 500, time.Hour, founders, without, without, true},
		"one says so, beside retired keys": {3, 500, time.Hour, founders, without, without, false},
		"that chain was given up earlier":  {1, 500, -time.Hour, founders, without, without, false},
		"the chain has made another":       {1, 500, time.Hour, founded(2).council(500), founded(2), founded(2), false},
		"the charters are not the block's": {1, 500, time.Hour, founded(1).council(500), founded(1), without, false},
	} {
		root := c.signed.ProveCharters().Root()
		header := cmt.Header{ChainID: testkit.ChainID, Height: int64(c.height), Time: testkit.Start.Add(c.later), AppHash: root[:]}
		peer := without.follow(t, 0)
		require.NoError(t, peer.Applied(c.height, c.signers.Sign(header, c.signers), c.shown, without), name)

		r, _ := founded(c.replaced).restored(t, 0, 450)
		err := r.Weigh(peer.Answer(r.Doubt()))
		require.Equal(t, c.isGivenUp, r.IsGivenUp(), "%s: %v", name, err)
		require.Equal(t, c.isGivenUp, len(without.open(t, r.path).Charters().Seatings()) == 0, name)
		if c.isGivenUp {
			next := without.follow(t, 0)
			next.Succeed(r)
			require.ErrorIs(t, peer.Learn(r.Whole()), ErrFalse, name)
			require.ErrorIs(t, next.Learn(r.Whole()), ErrFalse, name)

			// Bug 2504. Its blocks are given up too, so it starts once more, and applies old ones.
			third := without.follow(t, 0)
			third.Succeed(next)
			old := cmt.Header{ChainID: testkit.ChainID, Height: 1, Time: testkit.Start, AppHash: root[:]}
			require.NoError(t, third.Applied(1, founders.Sign(old, founders), without, without), name)
			require.ErrorIs(t, third.Learn(r.Whole()), ErrFalse, name)
		}
	}
}

// Bug 2504.
func TestAHandoverIsLackedOnlyByALedgerThatHasPassedItsPlace(t *testing.T) {
	with, without := founded(1), founded(0)
	r, _ := with.restored(t, 0, 450)
	require.True(t, r.HasHandoverLackedBy(without.Charters(), 500))
	require.False(t, r.HasHandoverLackedBy(without.Charters(), 20))
	require.False(t, r.HasHandoverLackedBy(with.Charters(), 500))
}
