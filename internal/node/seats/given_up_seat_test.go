package seats

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/seating"
)

func (m *member) ledger() health.Ledger {
	r, _ := health.Fetch(m.t.Context(), m.settings.Listen.Admin) // It may not listen yet.
	return r.Ledger
}

// Bugs 2663 and 2664. A seat is replaced, and the chain is rolled back to before that. The newcomer runs throughout.
// The leaver and an observer come back when the chain has passed the given-up handover, so they expect other signers.
func TestEveryNodeHearsOfARollbackToBeforeAChangeOfSeats(t *testing.T) {
	n := newNetwork(t, 4, 20)
	stayers, leaver := n.members[:3], n.members[3]
	watcher := n.observer("watcher", stayers[0])
	stayers[0].reach(10)
	stayers[0].kill()
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(stayers[0].data())))
	stayers[0].start()
	ready(stayers...)

	newcomer := n.newcomer()
	newcomer.start()
	first := n.change(leaver, newcomer)
	for _, m := range []*member{newcomer, leaver, watcher} {
		m.reach(first + 5)
	}
	leaver.kill()
	watcher.kill()
	require.NoError(t, newcomer.process.Signal(syscall.SIGSTOP))
	for _, m := range stayers {
		m.kill()
		m.lose("data", signrecord.FileName, seating.FileName)
	}
	require.NoError(t, os.CopyFS(stayers[0].data(), os.DirFS(backup)))
	for _, m := range stayers {
		m.start()
	}
	for _, m := range stayers {
		n.await("a go-ahead to be taken", func() bool {
			l := m.ledger()
			return l.Height >= 10 && l.Height == stayers[0].ledger().Height && l.Age > 4*time.Second && m.goAhead(l, 0) == nil
		})
	}
	stayers[0].reach(first + 30)
	require.NoError(t, newcomer.process.Signal(syscall.SIGCONT))

	leaver.start()
	watcher.start()
	for _, m := range []*member{leaver, watcher} {
		n.await(m.name+" to join the timeline", func() bool {
			require.NotContains(t, m.log(), "the node has ended")
			l := m.ledger()
			return l.Timelines.Count == 1 && l.Height > first+30
		})
	}
	n.await("the newcomer to wait for another decree", func() bool { return newcomer.ledger().AwaitsDecree })
	ready(leaver)
}
