package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rollBackWithout3 gives up some blocks while validator 3 is off. It returns a backup that has those.
// Validator 3 keeps its record outside its data, as real ones do.
func (n *comebackNetwork) rollBackWithout3(blocks uint64) (givenUp string) {
	n.configs[3].Record = filepath.Join(n.t.TempDir(), signrecord.FileName)
	require.NoError(n.t, signrecord.Create(n.configs[3].Record))
	n.start(everyValidator...)
	n.ready(everyValidator...)
	n.fill(0)
	_, restore := n.backUpAll()
	n.pass(0, blocks)
	givenUp = takeBackup(n.t, n.configs[0])
	n.stop(everyValidator...)
	restore(0, 1, 2)
	n.start(0, 1, 2)
	n.restartChain(0, 1, 2)
	return givenUp
}

// Bug 2500. The backup has the higher blocks, and the disk that it replaces has the later ones.
func TestAGoAheadOnAGivenUpBackupMustGiveTheLaterTimelineUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		givenUp := n.rollBackWithout3(200)
		filled := unit.Height(n.fill(0).Block.Height)
		n.stop(0, 1, 2)
		for v := range 3 {
			r := restoreBackup(t, n.configs[v], givenUp)
			require.Greater(t, r.Height, r.Own.Height)
			require.True(t, r.IsGivenUp)
			_, err := restart.Forget(n.configs[v].RecordPath(), n.configs[v].data().Path(engineDir))
			require.NoError(t, err)
		}
		n.start(0, 1, 2)
		time.Sleep(10 * time.Second)

		for v := range 3 {
			operator := n.configs[v].Operator()
			r, found, err := operator.Survey(t.Context())
			require.NoError(t, err)
			word := restart.GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root}
			require.ErrorContains(t, operator.Give(t.Context(), word), "later timeline")
			require.Len(t, found, 1)
			require.GreaterOrEqual(t, found[0].Height, filled)
			require.Contains(t, restart.Advise("/h", &r, found), " --give-up ")
			word.GivenUpTo = found[0].Height
			require.NoError(t, operator.Give(t.Context(), word))
		}
		n.ready(0, 1, 2)

		// The timeline that has now been given up stands in the way of no later restart.
		n.fill(0)
		n.cutPower(0, 1, 2)
		n.start(0, 1, 2)
		n.restartChain(0, 1, 2)
	})
}

// Bug 2501. Validator 3 has the higher blocks, and the backup has the later ones.
func TestAnArchiveOfALaterTimelineReplacesHigherBlocksThatWereGivenUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.rollBackWithout3(200)
		filled := unit.Height(n.fill(0).Block.Height)
		n.pass(0, 3)
		file, present := takeBackup(t, n.configs[0]), n.ledgerOf(0).Timelines
		n.stop(0, 1, 2)
		n.wipe(0, 1)

		for _, v := range []int{0, 1, 3} {
			r, err := PrepareRestore(t.Context(), n.configs[v], file, OnlyLedger)
			require.NoError(t, err)
			_, err = r.Install()
			r.Close()
			require.NoError(t, err)
			require.True(t, r.TakesBook)
		}
		_, err := restart.Forget(n.configs[3].RecordPath(), n.configs[3].data().Path(engineDir))
		require.NoError(t, err)
		n.start(0, 1, 3)
		n.restartChain(0, 1, 3)
		require.Equal(t, present.Starts[0], n.ledgerOf(3).Timelines.Starts[0])
		require.Greater(t, unit.Height(n.fill(3).Block.Height), filled)
	})
}

// Bug 2502. It was told to wait for a peer, to restore a backup, and to have all operators stop.
func TestAValidatorThatSignedGivenUpBlocksIsToldToForgetThemAlone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.rollBackWithout3(200)
		n.start(3)
		n.setUp("validator 3 to join the timeline", func() bool { return n.ledgerOf(3).Timelines.Count == 1 })
		n.pass(0, 30)
		r, err := health.Fetch(t.Context(), n.configs[3].Settings.Listen.Admin)
		require.NoError(t, err)
		require.Greater(t, r.Ledger.SignedAt, r.Ledger.Height)
		require.Contains(t, r.WhyNotVoting(), "--forget")
		advice := restart.Advise("/h", &r, nil)
		require.Contains(t, advice, "halyard recover --home /h --forget")
		require.NotContains(t, advice, "all operators")
		require.NotContains(t, advice, "backup")

		n.stop(3)
		_, err = restart.Forget(n.configs[3].RecordPath(), n.configs[3].data().Path(engineDir))
		require.NoError(t, err)
		n.start(3)
		n.ready(3)
		require.Less(t, n.ledgerOf(3).Height, r.Ledger.SignedAt)
	})
}
