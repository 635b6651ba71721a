package node

// This file holds the check of a backup against what then really restores.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// requireRestores restores a copy on the new machine of a lone validator, and requires all that its check has promised.
func (n *comebackNetwork) requireRestores(source string, promised Plan, what string) {
	t := n.t
	n.replaceMachines(0)
	r, err := PrepareRestore(t.Context(), n.configs[0], source, promised.Scope)
	require.NoError(t, err, what)
	_, err = r.Install()
	r.Close()
	require.NoError(t, err, what)
	n.start(0)
	defer n.stop(0)
	height := promised.LedgerHeight
	if promised.Scope == Whole {
		height = promised.Height
	}
	var report health.Report
	n.setUp(what+" to have its book", func() bool {
		report, _ = health.Fetch(t.Context(), n.configs[0].Settings.Listen.Admin) // It may not listen yet.
		return report.Ledger.Height == height && report.Book.Held && report.Book.Height == height
	})
	require.Equal(t, promised.RestingOrders, report.Book.Orders, what)
	l := report.Ledger
	require.NoError(t, n.configs[0].Operator().Give(t.Context(), restart.GoAhead{Height: height, Root: l.Root, GivenUpTo: promised.Height}), what)
	n.ready(0)
	require.Positive(t, n.status(0).GetBookOrders(), "%s: the book was reset", what)
	for h := range uint64(height) {
		n.setUp(fmt.Sprint("block ", h+1, " of ", what), func() bool {
			_, err := comebackAsk(n.apis[0].GetBlock, &pb.GetBlockRequest{Height: h + 1})
			return err == nil
		})
	}
	require.Empty(t, damagedCopies(n.configs[0].data()), what)
}

// Bug 3003. The copies are made while the book's checkpoint is replaced, and during the blocks around that.
func TestAKillAtAnyWriteLeavesACopyThatRestoresEveryRestingOrder(t *testing.T) {
	for name, isOfObserver := range map[string]bool{"a validator": false, "an observer": true} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) { killAtEachWrite(t, isOfObserver) })
		})
	}
}

func killAtEachWrite(t *testing.T, isOfObserver bool) {
	n := newComebackOf(t, 1)
	observer := n.observerOf(0)
	victim, isArmed, copies := n.configs[0].Dir, false, []string(nil)
	if isOfObserver {
		victim = observer.Dir
	}
	checkpoints := 0
	simtest.AtEachWrite(func(path string) {
		if !isArmed || !strings.HasPrefix(path, victim+"/") {
			return
		}
		if strings.Contains(path, "book/checkpoint") {
			checkpoints++
		}
		isArmed = false
		copies = append(copies, copyOfKilled(t, victim))
		isArmed = true
	})
	n.start(0)
	observed, stopObserver := launch(t, observer)
	n.ready(0)
	placed := n.do(0, "ana", comebackQuote(), "resting").Height
	stopLoad := n.churn()
	await(t, "the observer's book", observed.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.BookHeight >= max(placed+20, 55) })
	isArmed = true
	n.setUp("a checkpoint", func() bool { return checkpoints > 0 })
	n.pass(0, 18)
	stopObserver()
	isArmed, copies = false, append(copies, copyOfKilled(t, victim))
	stopLoad()
	n.stop(0)
	require.Greater(t, len(copies), 30)

	n.replaceMachines(0)
	fresh := n.configs[0]
	for i, copied := range copies {
		what := fmt.Sprint("copy ", i)
		p, err := CheckRestore(t.Context(), fresh, copied, OnlyLedger)
		require.NoError(t, errors.Join(err, p.Damage(), p.BookFault), what)
		require.True(t, p.TakesBook && p.RestingOrders > 0, what)
		if i%(len(copies)/5) != 0 {
			continue
		}
		n.requireRestores(copied, p, what)
		if p, err = CheckRestore(t.Context(), fresh, copied, Whole); !isOfObserver { // That of an observer has no other scope.
			require.NoError(t, err)
			n.requireRestores(copied, p, what+", whole")
		}
	}
}

func copyOfKilled(t *testing.T, dir string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// Bugs 3002 and 3910.
func TestWhatTheCheckPassesRestoresWithAnyOneFileDamagedOrMissing(t *testing.T) {
	for name, isOfObserver := range map[string]bool{"a validator": false, "an observer": true} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) { spoilEachFile(t, isOfObserver) })
		})
	}
}

func spoilEachFile(t *testing.T, isOfObserver bool) {
	n := newComebackOf(t, 1)
	observer := n.observerOf(0)
	for range 2 { // A restart begins new volumes and tables.
		n.start(0)
		observed, stopObserver := launch(t, observer)
		n.ready(0)
		n.fill(0)
		placed := n.do(0, "ana", comebackQuote(), "resting").Height
		n.pass(0, 10)
		await(t, "the observer's book", observed.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.BookHeight > placed })
		stopObserver()
		n.stop(0)
	}
	owner := n.configs[0]
	if isOfObserver {
		owner = observer
	}
	n.replaceMachines(0)
	fresh, faults := n.configs[0], 0
	spoilers := map[string]func(path string) error{
		"missing": os.Remove,
		"damaged": func(path string) error {
			contents, err := os.ReadFile(path)
			if end := len(strings.TrimRight(string(contents), "\x00")); err == nil && end > 0 {
				contents[end/2] ^= 1
			}
			return errors.Join(err, os.WriteFile(path, contents, 0o600))
		},
	}
	require.NoError(t, fs.WalkDir(os.DirFS(owner.Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || isLeftOut(dataMember+"/"+name) {
			return err
		}
		for how, spoil := range spoilers {
			what, spoiled := fmt.Sprint("the copy with ", name, " ", how), owner
			spoiled.Dir = copyOfKilled(t, owner.Dir)
			require.NoError(t, spoil(filepath.Join(spoiled.Dir, name)))
			p, err := CheckRestore(t.Context(), fresh, spoiled.Dir, Whole)
			isPassed := errors.Join(err, p.Damage(), p.BookFault) == nil
			if strings.Contains(name, "volumes/blocks/") {
				require.False(t, isPassed, what)
				requireBackupSaysDamaged(t, spoiled, what)
			}
			if faults++; isPassed {
				faults--
				n.requireRestores(spoiled.Dir, p, what)
			}
		}
		return nil
	}))
	require.Greater(t, faults, 10)
	require.NoDirExists(t, fresh.data().Path(restoringDir), "a check has written in the home")
}

// requireBackupSaysDamaged has the check read the tables and volumes from the backup's own file.
func requireBackupSaysDamaged(t *testing.T, cfg Config, what string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "backup.tar"))
	require.NoError(t, err)
	defer file.Close()
	if taken, err := Backup(t.Context(), cfg, false, file); err == nil {
		require.Error(t, taken.Damage(), what)
	}
}

// Bug 3018.
func TestAStoppedNodesBackupNamesItsNewestBlockAndItsOldest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		n.configs[0].Settings.KeepBlocks = 16
		n.start(0)
		n.ready(0)
		n.do(0, "ana", comebackQuote(), "resting")
		n.pass(0, 80)
		n.stop(0)
		file, err := os.Create(filepath.Join(t.TempDir(), "backup.tar"))
		require.NoError(t, err)
		defer file.Close()
		taken, err := Backup(t.Context(), n.configs[0], false, file)
		require.NoError(t, err)
		require.NoError(t, errors.Join(taken.Unchecked, taken.Damage(), taken.BookFault))
		head := taken.Manifest.Heads[archiveDir]
		require.Greater(t, head.From, unit.Height(1))
		require.True(t, taken.IsPastRead && head.Height == taken.LedgerHeight && head.Hash != "")
	})
}

// Bugs 3002 and 3003. Peers get the book from the snapshot, and so does a node whose checkpoint is of no use.
func TestTheCheckReadsTheSnapshotAndFallsBackOnIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		observer := n.observerOf(0)
		n.start(0)
		_, stopObserver := launch(t, observer)
		n.ready(0)
		n.do(0, "ana", comebackQuote(), "resting")
		stopLoad := n.churn()
		n.pass(0, 300)
		for _, cfg := range []Config{n.configs[0], observer} {
			taken, err := Backup(t.Context(), cfg, false, io.Discard)
			require.NoError(t, err)
			require.NoError(t, errors.Join(taken.Unchecked, taken.Damage(), taken.BookFault))
		}
		stopLoad()
		stopObserver()
		n.stop(0)
		own := n.configs[0].Dir
		n.replaceMachines(0)
		checkWithout := func(pattern string) (copied string, p Plan) {
			copied = copyOfKilled(t, own)
			files, _ := filepath.Glob(filepath.Join(copied, bookDir, pattern)) // The pattern is sound.
			require.NotEmpty(t, files, pattern)
			require.NoError(t, os.Remove(files[0]))
			p, err := CheckRestore(t.Context(), n.configs[0], copied, Whole)
			require.NoError(t, errors.Join(err, p.BookFault), pattern)
			return copied, p
		}
		_, p := checkWithout(anchorDir + "/*.book")
		require.Error(t, p.SnapshotFault)
		copied, p := checkWithout("checkpoint")
		require.NoError(t, p.Damage())
		n.replaceMachines(0)
		restoreBackup(t, n.configs[0], copied)
		n.start(0)
		n.restartChain(0)
		require.Positive(t, n.status(0).GetBookOrders())
	})
}
