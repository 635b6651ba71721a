package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

// replaceMachines leaves stopped validators with no data and no record. Their next records lie outside the data, as real ones do.
func (n *comebackNetwork) replaceMachines(validators ...int) {
	n.wipe(validators...)
	for _, v := range validators {
		n.configs[v].Record = filepath.Join(n.t.TempDir(), signrecord.FileName)
	}
}

// Bug 3000.
func TestAGoAheadDoesNotPassToAnOlderBackup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.start(everyValidator...)
		n.ready(everyValidator...)
		n.fill(0)
		older := takeBackup(t, n.configs[0])
		n.fill(0)
		newer := takeBackup(t, n.configs[0])
		n.stop(everyValidator...)
		n.replaceMachines(everyValidator...)
		give := func(v int) {
			r, _, err := n.configs[v].Operator().Survey(t.Context())
			require.NoError(t, err)
			require.NoError(t, n.configs[v].Operator().Give(t.Context(), restart.GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root}))
		}
		for v := range 2 {
			restoreBackup(t, n.configs[v], newer)
			n.start(v)
			n.setUp("it to listen", func() bool { return n.status(v) != nil })
			give(v)
			n.stop(v)
			n.start(v)
			n.setUp("the go-ahead to outlast a restart", func() bool { return len(n.ledgerOf(v).GoneAhead) == 1 })
			n.stop(v)
			restoreBackup(t, n.configs[v], older)
		}
		n.start(everyValidator...)
		time.Sleep(15 * time.Second)
		kept := n.ledgerOf(2)
		require.Empty(t, kept.GoneAhead)
		give(2)
		time.Sleep(15 * time.Second)
		require.Equal(t, kept.Height, n.ledgerOf(2).Height, "one go-ahead has restarted the chain")
	})
}

// Bug 4236. The chain waits for the validator that returns, so no quorum shows that its blocks were given up.
func TestInAHaltAValidatorThatSignedGivenUpBlocksIsToldToForgetThemAlone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.rollBackWithout3(100)
		n.pass(0, 5)
		n.stop(2)
		n.start(3)
		time.Sleep(30 * time.Second)
		r, found, err := n.configs[3].Operator().Survey(t.Context())
		require.NoError(t, err)
		require.NotZero(t, r.Ledger.SignedAt, "it has dropped its record on the word of its own clock")
		advice := restart.Advise("/h", &r, found)
		require.Contains(t, advice, "Stop this validator alone")
		require.NotContains(t, advice, "all operators")
	})
}

// Bug 3903. The peer that has the blocks is a few seconds slower to start.
func TestNoGoAheadIsAdvisedOrTakenBeforeThePeersCanHaveAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.start(everyValidator...)
		n.ready(everyValidator...)
		n.fill(0)
		n.stop(everyValidator...)
		n.replaceMachines(1, 2, 3)
		n.start(1, 2, 3)
		n.setUp("it to start", func() bool { return n.ledgerOf(1).InDoubt })
		nothing := restart.GoAhead{Root: n.ledgerOf(1).Root}
		advice, refusal := make(chan string, 1), make(chan error, 1)
		go func() {
			r, found, _ := n.configs[2].Operator().Survey(t.Context())
			advice <- restart.Advise("/h", &r, found)
		}()
		go func() { refusal <- n.configs[1].Operator().Give(t.Context(), nothing) }()
		time.Sleep(4 * time.Second)
		n.start(0)
		require.Error(t, <-refusal)
		require.NotContains(t, <-advice, "--height 0")
	})
}
