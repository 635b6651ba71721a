package lane_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// startWriter is validator 0 as it starts at some time by its clock, and finds the world's cut committed.
func (w *world) startWriter(now unit.Time) *lane.Writer {
	writer := lane.NewWriter(w.genesis, 0, w.origins[0].Key, now)
	writer.Committed(w.cut[0], lane.MaxBlockWork)
	return writer
}

// enter commits a batch of lane 0.
func (w *world) enter(b lane.Checked) {
	w.add(0, b.Batch)
	w.commit(append(block.Cut{b.Tip()}, w.cut[1:]...), 0)
}

// Only a liar has the batches of a run that the origin began before its clock was set back.
func TestARunThatOnlyALiarKeptCannotPassOverAReceivedCancel(t *testing.T) {
	w := newWorld(t, 4)
	for range 3 {
		ahead := w.startWriter(9000 * unit.Second)
		kept := []lane.Checked{ahead.Seal(2), ahead.Seal(2)}
		present := w.startWriter(unit.Second).Seal(1)
		w.enter(present)

		w.add(0, kept[0].Batch, kept[1].Batch)
		for _, b := range kept {
			_, err := w.walk(append(block.Cut{b.Tip()}, w.cut[1:]...))
			require.ErrorIs(t, err, lane.ErrBadCut)
		}
		require.False(t, w.store.Forked(0))
		fork := lane.Fork{kept[0].SignedHeader(), present.SignedHeader()}
		require.True(t, fork.Verify(w.genesis))
		require.False(t, fork.IsLie())
	}
}

func TestARunThatLosesToAnEarlierStartCarriesItsCancelsInTheNext(t *testing.T) {
	w := newWorld(t, 4)
	earlier, later := w.startWriter(1).Seal(1), w.startWriter(2)
	later.Add(lanetest.Cancels(7, 1))
	later.Seal(2)
	later.Committed(earlier.Tip(), lane.MaxBlockWork)
	next := later.Seal(3)
	require.Equal(t, block.Tip{Incarnation: earlier.Incarnation + 1}, next.Parent())
	require.Len(t, next.Contents.Envelopes, 1)
}

func TestTheDecreeForFloorsEndsAClockedRunAndLosesNothing(t *testing.T) {
	w := newWorld(t, 4)
	w.genesis.Upgrade.Founding = genesis.Protocol3
	writer := w.startWriter(unit.Second)
	first, beforeDecree := writer.Seal(1), writer.Seal(2)
	decree := &charter.Decree{Changes: charter.Changes{charter.ProtocolTerm(genesis.Protocol4)}}
	writer.Follow(charter.Founding(w.genesis).Enact(decree, 1, &w.genesis.Rules), charter.OfUpgrade)
	writer.Committed(first.Tip(), lane.MaxBlockWork)

	writer.Add(lanetest.Orders(7, 1))
	require.Equal(t, first.Incarnation, writer.Seal(3).Incarnation, "the run was left with a batch that may have receipts")
	writer.Committed(beforeDecree.Tip(), lane.MaxBlockWork)
	counted := writer.Seal(4)
	require.True(t, lane.IsCounted(counted.Incarnation))

	writer.Committed(counted.Tip(), lane.MaxBlockWork)
	require.Len(t, writer.Seal(5).Contents.Envelopes, 1, "the order of the batch that was passed over")
}
