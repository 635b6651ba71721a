package lane_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// An earlier release finds a batch with a vote malformed, so under its protocol this one must find it void, and seal none.
func TestABatchCarriesAVoteOnlyFromProtocol4(t *testing.T) {
	vote := block.Snapshot{Height: 8, Chunks: block.List{Count: 1}}
	for protocol, verdict := range map[genesis.Protocol]lane.Verdict{genesis.Protocol3: lane.Void, genesis.Protocol4: lane.Sound} {
		g := testkit.Genesis(4, 1)
		g.Upgrade.Founding = protocol
		charters := charter.Founding(g)
		header := lane.Header{Origin: 2, Incarnation: 1, Number: 1}
		batch, err := lane.Parse(lane.Seal(g.ChainID, testkit.ValidatorKey(2), header, &lane.Contents{Charter: charters.At(1), Vote: &vote}).Raw)
		require.NoError(t, err)
		c := lane.Checked{Batch: batch}
		lane.Verify(charters, nil, []*lane.Checked{&c})
		require.Equal(t, verdict, c.Verdict)
		require.Equal(t, verdict == lane.Sound, len(lane.Merge([]lane.Checked{c}, 4).Votes) == 1)

		w := lane.NewWriter(g, 2, testkit.ValidatorKey(2), 0)
		w.Follow(charters, charters.At(1))
		w.Committed(block.Tip{}, lane.MaxBlockWork)
		w.Vote(vote)
		require.Equal(t, verdict == lane.Sound, w.Seal(0).Contents.Vote != nil)
	}
}
