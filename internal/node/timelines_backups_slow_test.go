package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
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

// Bugs 2502 and 3951.
func TestAValidatorThatSignedGivenUpBlocksForgetsThemByItself(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.rollBackWithout3(200)
		record, err := signrecord.Read(n.configs[3].Record, testkit.ChainID)
		require.NoError(t, err)
		n.start(3)
		n.ready(3)
		require.Less(t, n.ledgerOf(3).Height, unit.Height(record.Record().Last().Height))
		n.stop(0)
		require.True(t, n.trades(3, time.Minute), "the chain cannot use its vote")
	})
}

// Bug 3905. The images have the second marks too, so every byte is as it was after a power cut.
func TestValidatorsThatAreRestoredWithTheirSecondMarksBeginATimeline(t *testing.T) {
	if knownbug.Open(t, 3905, "the fill is gone, and no timeline has begun") {
		return
	}
	simtest.Run(t, func(t *testing.T) {
		n := newNetworkWithSecondMarks(t)
		n.stop(everyValidator...)
		var restores []func()
		for v := range n.configs {
			marks := t.TempDir()
			require.NoError(t, os.CopyFS(marks, os.DirFS(n.configs[v].Settings.SecondMark)))
			restores = append(restores, n.image(v), func() { n.configs[v].Settings.SecondMark = marks })
		}
		n.start(everyValidator...)
		n.ready(everyValidator...)
		fill := n.fill(0).Block.Height
		n.stop(everyValidator...)
		for _, restore := range restores {
			restore()
		}
		n.cutPower(everyValidator...)
		n.start(everyValidator...)
		time.Sleep(15 * time.Second)
		n.requireKeptOrTold(fill)
	})
}

// requireKeptOrTold passes if the chain waits, or still has the fill of a block, or shows a rollback.
func (n *comebackNetwork) requireKeptOrTold(fill uint64) {
	b, err := comebackAsk(n.apis[0].GetBlock, &pb.GetBlockRequest{Height: fill})
	require.True(n.t, err != nil || len(b.Fills) > 0 || n.ledgerOf(0).Timelines.Count > 0, "the fill is gone, and no timeline has begun")
}

// Bug 4143. A backup from before the decree of protocol 4 is the same as that of a network which has never had one.
func TestARollbackToALedgerOfProtocol3BeginsATimeline(t *testing.T) {
	if knownbug.Open(t, 4143, "the fill is gone, and no timeline has begun") {
		return
	}
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		n.configs[0].Genesis.Upgrade.Founding = genesis.Protocol3
		n.start(0)
		n.ready(0)
		file := takeBackup(t, n.configs[0])
		n.pass(0, 20)
		fill := n.fill(0).Block.Height
		n.stop(0)
		n.replaceMachines(0)
		restoreBackup(t, n.configs[0], file)
		n.start(0)
		n.restartChain(0)
		n.pass(0, 50)
		n.requireKeptOrTold(fill)
	})
}
