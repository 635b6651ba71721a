package seats

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (m *member) loseAllButKeys() { m.lose("data", signrecord.FileName, seating.FileName) }

// requireShown starts a validator that has gone back, which must refuse to revert the block at a height.
func (m *member) requireShown(height unit.Height) {
	m.t.Helper()
	m.start()
	stopped := m.awaitReport("the later block", func(l health.Ledger) bool { return l.Shown >= height })
	require.ErrorContains(m.t, m.goAhead(stopped, 0), "holds block")
}

// grow seats a second validator beside a sole founder, and returns it with its first height.
func (n *network) grow() (*member, unit.Height) {
	later := n.newcomer()
	later.start()
	first := n.change(nil, later)
	n.members[0].reach(first + 2)
	return later, first
}

func TestAnObserverBeyondAHandoverStopsAFounderThatHasForgottenIt(t *testing.T) {
	n := newNetwork(t, 1, 20)
	founder, watcher := n.members[0], n.observer("watcher", n.members[0])
	later, first := n.grow()
	watcher.reach(first + 2)
	later.kill()
	founder.kill()
	founder.loseAllButKeys()
	founder.requireShown(first + 2)
	require.NoFileExists(t, filepath.Join(founder.home, seating.FileName), "its blocks could no longer be given up")
}

func TestACopyOfAnArchiveStopsAGoAhead(t *testing.T) {
	n := newNetwork(t, 1, 20)
	only, elsewhere := n.members[0], filepath.Join(n.dir, "copy")
	only.reach(70) // The archive may trail by 32 blocks.
	only.kill()
	only.lose("data/engine")
	require.NoError(t, os.Rename(only.data(), elsewhere))
	only.loseAllButKeys()
	only.start()
	empty := only.awaitReport("it to ask for a go-ahead", isAllInDoubt)
	require.NoError(t, os.Rename(elsewhere, filepath.Join(only.data(), "copy")))
	require.NoError(t, datadir.Folder(only.data()).Update(func(m *manifest.Manifest) error { m.List("copy", manifest.Lent); return nil }))
	require.ErrorContains(t, only.goAhead(empty, 0), "holds block")
	only.awaitReport("it to heed the copy's commit", func(l health.Ledger) bool { return l.Shown > 0 })
}

// image returns what puts a stopped validator back to a snapshot of its volume, and of the marks in its memory.
func (m *member) image() (rollBack func()) {
	snapshot := m.t.TempDir()
	record, sameFile := filepath.Join(m.home, signrecord.FileName), filepath.Join(m.t.TempDir(), "record")
	require.NoError(m.t, exec.Command("cp", "-a", m.home+"/.", snapshot).Run())
	require.NoError(m.t, os.Link(record, sameFile)) // An image of a volume keeps the record's inode, which a copy would not.
	return func() {
		m.lose("data")
		require.NoError(m.t, os.Rename(sameFile, record))
		require.NoError(m.t, exec.Command("cp", "-a", snapshot+"/.", m.home).Run())
	}
}

func TestACopyThatCannotBeReadStopsAGoAheadUntilItIsMovedAway(t *testing.T) {
	only := newNetwork(t, 1, 20).members[0]
	only.reach(5)
	only.kill()
	only.loseAllButKeys()
	unreadable := filepath.Join(only.data(), "copy")
	require.NoError(t, os.MkdirAll(filepath.Join(unreadable, "archive"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(unreadable, "archive", "ledger"), []byte("no database"), 0o600))
	only.start()
	empty := only.awaitReport("it to ask for a go-ahead", isAllInDoubt)
	require.ErrorContains(t, only.goAhead(empty, 0), "may hold later blocks")
	require.NoError(t, os.RemoveAll(unreadable))
	require.NoError(t, only.goAhead(empty, 0))
}

func TestAnObserverExposesASnapshotWithMemory(t *testing.T) {
	n := newNetwork(t, 2, 20)
	first, watcher := n.members[0], n.observer("watcher", n.members[0])
	first.reach(10)
	first.kill()
	rollBack := first.image()
	first.start()
	ready(first)
	later := unit.Height(first.status().GetHeight()) + 10
	watcher.reach(later)
	first.kill()
	n.members[1].kill()
	rollBack()
	first.requireShown(later)
}

func TestABackupWithAChangeThatWasGivenUpStillRestores(t *testing.T) {
	n := newNetwork(t, 2, 20)
	restored, other := n.members[0], n.members[1]
	later, first := n.grow()
	backup, err := os.ReadFile(filepath.Join(restored.home, seating.FileName))
	require.NoError(t, err)
	for _, m := range []*member{later, restored, other} {
		m.kill()
		m.loseAllButKeys()
	}
	restored.start()
	other.start()
	for _, m := range []*member{restored, other} {
		require.NoError(t, m.goAhead(m.awaitReport("it to ask for a go-ahead", isAllInDoubt), 0))
	}
	other.reach(first + 5)

	restored.kill()
	restored.loseAllButKeys()
	require.NoError(t, os.WriteFile(filepath.Join(restored.home, seating.FileName), backup, 0o644))
	restored.start()
	ready(restored, other)
	restored.reach(first + 15)
}

func TestANewcomerFetchesTheSeatsAndSaysWhatItWaitsFor(t *testing.T) {
	n := newNetwork(t, 1, 20)
	n.grow()
	newcomer := n.newcomer()
	home, err := config.Load(newcomer.home)
	require.NoError(t, err)
	_, err = config.Directory{Endpoints: []string{newcomer.url(), n.members[0].url()}}.Write(n.founding())
	require.NoError(t, err)
	answers, err := home.FetchSeats(t.Context(), n.founding())
	require.NoError(t, err)
	require.Equal(t, 1, answers)
	require.NoError(t, exec.Command("cmp", filepath.Join(newcomer.home, seating.FileName), filepath.Join(n.members[0].home, seating.FileName)).Run())
	newcomer.start()
	newcomer.awaitReport("its status", func(l health.Ledger) bool { return l.AwaitsDecree })
}
