package node

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// churn has ana place and cancel quotes far from the touch, at every validator, so that each block reads batches.
func (n *comebackNetwork) churn() (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		var last unit.ID
		for v := 0; watch.Sleep(ctx, 10*time.Millisecond) == nil; v++ {
			quote := testkit.Place(envelope.Order{Side: unit.Sell, Price: 101_000, Size: 100, Expiry: 100_000})
			e := testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), quote, envelope.Action{Kind: envelope.Cancel, Target: last + 1})
			last = e.Nonce - 1
			sending.Go(func() { // It is only load, and the receipt of a cancel takes a while.
				_, _ = comebackAsk(n.apis[v%len(n.apis)].Submit, &pb.SubmitRequest{Envelopes: [][]byte{e.Raw}})
			})
		}
	})
	return func() { cancel(); sending.Wait() }
}

func takeBackup(t *testing.T, cfg Config) (file string) {
	var written bytes.Buffer
	_, err := Backup(t.Context(), cfg, false, &written)
	require.NoError(t, err)
	file = filepath.Join(t.TempDir(), "backup.tar")
	require.NoError(t, os.WriteFile(file, written.Bytes(), 0o600))
	return file
}

func newestHeight(d datadir.Folder) unit.Height {
	tips, done := d.ReadTips(nil, testkit.ChainID)
	defer done()
	return tips.Highest().Height
}

func restoreBackup(t *testing.T, cfg Config, source string) *Restore {
	r, err := PrepareRestore(t.Context(), cfg, source, Whole)
	require.NoError(t, err)
	defer r.Close()
	_, err = r.Install()
	require.NoError(t, err)
	return r
}

// Bug 808. The backup is all that is left of the network.
func TestABackupThatIsTakenUnderLoadRestoresEveryRestingOrder(t *testing.T) {
	for name, c := range map[string]struct {
		ofObserver bool
		restoredOn []int
	}{
		"a validator's":                       {restoredOn: []int{0}},
		"a validator's, on another validator": {restoredOn: []int{2}},
		"an observer's":                       {ofObserver: true, restoredOn: everyValidator},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) { restoreFromABackup(t, c.ofObserver, c.restoredOn) })
		})
	}
}

func restoreFromABackup(t *testing.T, ofObserver bool, restoredOn []int) {
	const quotes = 3
	n := newSimulatedComeback(t)
	observer, source := n.observerOf(0), n.configs[0]
	n.start(everyValidator...)
	observed, stopObserver := launch(t, observer)
	n.ready(everyValidator...)
	stopLoad := n.churn()
	var placedBy uint64
	for range quotes {
		n.pass(0, 25) // There is a checkpoint every 64 blocks.
		placedBy = n.do(0, "ana", comebackQuote(), "resting").Height
	}
	if ofObserver {
		source = observer
		await(t, "the observer's book", observed.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.BookHeight >= placedBy })
	}
	file := takeBackup(t, source)
	stopLoad()
	stopObserver()
	n.stop(everyValidator...)

	n.wipe(everyValidator...)
	for _, v := range restoredOn {
		r := restoreBackup(t, n.configs[v], file)
		require.NoError(t, r.BookFault)
		require.True(t, r.TakesBook)
		require.GreaterOrEqual(t, r.RestingOrders, uint64(quotes))
		require.GreaterOrEqual(t, r.Height, unit.Height(placedBy))
		require.NoFileExists(t, n.configs[v].RecordPath())
	}
	n.start(everyValidator...)
	for _, cfg := range n.configs {
		goAheadWhenAsked(t, cfg)
	}
	n.ready(everyValidator...)
	if !ofObserver { // Bug 2729
		m, err := n.configs[restoredOn[0]].data().Manifest()
		require.NoError(t, err)
		require.Empty(t, m.Copies, "a whole backup's archive was set aside, to be copied back block by block")
	}
	take := testkit.Place(envelope.Order{Side: unit.Buy, Price: 100_000, Size: 1000, Expiry: 100_000})
	require.EqualValues(t, quotes*100, n.do(1, "bo", take, "resting").FilledLots)
}

// rewrite copies a tar file. edit may change a member, or return false to leave it out.
func rewrite(t *testing.T, file string, edit func(name string, contents []byte) bool) string {
	whole, err := os.ReadFile(file)
	require.NoError(t, err)
	var edited bytes.Buffer
	in, out := tar.NewReader(bytes.NewReader(whole)), tar.NewWriter(&edited)
	for header, err := in.Next(); err == nil; header, err = in.Next() {
		contents, err := io.ReadAll(in)
		require.NoError(t, err)
		if edit(header.Name, contents) {
			require.NoError(t, out.WriteHeader(header))
			_, err = out.Write(contents)
			require.NoError(t, err)
		}
	}
	require.NoError(t, out.Close())
	file = filepath.Join(t.TempDir(), "edited.tar")
	require.NoError(t, os.WriteFile(file, edited.Bytes(), 0o600))
	return file
}

func TestARestoreSaysWhatSurvivesAndKeepsWhatTheDiskHad(t *testing.T) {
	simtest.Run(t, restoreInEveryWay)
}

func restoreInEveryWay(t *testing.T) {
	n := newSimulatedComeback(t)
	n.start(everyValidator...)
	n.ready(everyValidator...)
	n.do(0, "ana", comebackQuote(), "resting")
	cfg := n.configs[0]
	file := takeBackup(t, cfg)

	unsigned, err := http.Post("http://"+cfg.Settings.Listen.Admin+backupPath, "", nil)
	require.NoError(t, err)
	require.NoError(t, unsigned.Body.Close())
	require.Equal(t, http.StatusForbidden, unsigned.StatusCode, "whoever can reach the admin port is given a backup")
	checked, err := PrepareRestore(t.Context(), cfg, file, Whole)
	require.NoError(t, err, "a backup cannot be checked beside a running node")
	_, err = checked.Install()
	require.ErrorIs(t, err, datadir.ErrRunning)
	checked.Close()
	n.pass(0, 5)
	n.stop(everyValidator...)
	had := newestHeight(cfg.data())

	prepare := func(cfg Config, source string) (Outlook, error) {
		r, err := PrepareRestore(t.Context(), cfg, source, Whole)
		if err != nil {
			return Outlook{}, err
		}
		defer r.Close()
		require.Equal(t, newestHeight(cfg.data()), r.Own.Height)
		return r.Outlook, nil
	}
	isPlain := func(name string) bool { return strings.HasPrefix(name, dataMember+"/") }
	outlook, err := prepare(cfg, rewrite(t, file, func(name string, _ []byte) bool { return isPlain(name) }))
	require.NoError(t, err)
	require.Equal(t, Outlook{Height: outlook.Height, LedgerHeight: outlook.LedgerHeight, Protocol: outlook.Protocol, BlocksFrom: 1, RestingOrders: 1, HasHistory: true}, outlook)

	outlook, err = prepare(cfg, rewrite(t, file, func(name string, _ []byte) bool { return isPlain(name) && !strings.Contains(name, "/cuts/") }))
	require.NoError(t, err)
	require.ErrorContains(t, outlook.BookFault, "it lacks orders of block", "a torn copy")

	_, err = prepare(cfg, rewrite(t, file, func(name string, contents []byte) bool {
		if strings.HasSuffix(name, "book/checkpoint") {
			contents[0]++
		}
		return true
	}))
	require.ErrorIs(t, err, backup.ErrBad)

	foreign := cfg
	foreign.Genesis = testkit.Genesis(5, 1, "ana")
	_, err = prepare(foreign, file)
	require.ErrorContains(t, err, "genesis")
	require.Equal(t, had, newestHeight(cfg.data()), "a restore that was not installed changed the data")

	// The stopped node's own folder has a record of signatures that a start would trust.
	require.FileExists(t, cfg.RecordPath())
	for name, source := range map[string]string{"a backup": file, "a stopped node's backup": takeBackup(t, cfg), "a folder": n.backUp(0)} {
		for _, link := range []string{"", archiveDir, bookDir} {
			target, disk := cfg, t.TempDir()
			target.Dir = n.backUp(0)
			data := datadir.Folder(target.Dir)
			if link != "" {
				require.NoError(t, os.Rename(data.Path(link), filepath.Join(disk, link)))
				require.NoError(t, os.Symlink(filepath.Join(disk, link), data.Path(link)))
			}
			r := restoreBackup(t, target, source)
			require.NoError(t, r.BookFault, name)
			require.Equal(t, r.Height, newestHeight(data), name)
			require.NoFileExists(t, data.Path(engineDir, signrecord.FileName), name)
			require.Len(t, data.Copies(), 1, name)
			require.Equal(t, had, newestHeight(data.Copies()[0]), "%s: what the disk had is lost", name)
			if link != "" {
				require.FileExists(t, filepath.Join(disk, link, datadir.LabelFile), "%s: the store has left its disk", name)
			}
			outlook, err := prepare(target, takeBackup(t, target))
			require.NoError(t, err)
			require.EqualValues(t, 1, outlook.RestingOrders, "%s: a backup does not follow a link", name)
		}
	}

	for name, lost := range map[string][]string{"a whole disk": nil, "no archive": {archiveDir}, "no blocks": {archiveDir, engineDir}} {
		target := cfg
		target.Dir = n.backUp(0)
		data := datadir.Folder(target.Dir)
		for _, store := range lost {
			require.NoError(t, os.RemoveAll(data.Path(store)))
		}
		hadEngine := data.Has(engineDir)
		r, err := PrepareRestore(t.Context(), target, file, OnlyLedger)
		require.NoError(t, err, name)
		_, err = r.Install()
		require.NoError(t, err, name)
		r.Close()
		require.Equal(t, !hadEngine, r.TakesBook, "%s: a book is replaced only if the disk's blocks are older", name)
		require.Equal(t, hadEngine, data.Has(engineDir), name)
		m, err := data.Manifest()
		require.NoError(t, errors.Join(err, data.Check(target.label())), name)
		require.Contains(t, m.Copies, manifest.Copy{Folder: m.Graft, Why: manifest.Restored}, "%s: the next start would not take the ledger", name)
	}

	if os.Geteuid() == 0 { // Nobody else can give files away.
		const user = 12345
		target, disk := cfg, t.TempDir()
		target.Dir = filepath.Join(t.TempDir(), "data")
		require.NoError(t, errors.Join(os.Symlink(disk, target.Dir), os.Chown(filepath.Dir(target.Dir), user, user)))
		restoreBackup(t, target, file)
		info, err := os.Stat(filepath.Join(disk, bookDir, "checkpoint"))
		require.NoError(t, err)
		require.EqualValues(t, user, info.Sys().(*syscall.Stat_t).Uid, "the node could not read what root has restored")
	}
}

// Bug 2721.
func TestABackupDoesNotClaimBlocksThatItsNodeLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.start(0)
		n.setUp("it to listen", func() bool { return n.status(0) != nil })
		_, err := Backup(t.Context(), n.configs[0], true, io.Discard)
		require.ErrorContains(t, err, "no blocks to back up", "a running node on an empty disk")
		n.stop(0)
		_, err = Backup(t.Context(), n.configs[0], false, io.Discard)
		require.ErrorContains(t, err, "no blocks to back up", "a stopped one")

		n.configs[3].Settings.KeepBlocks = 16
		n.start(everyValidator...)
		n.ready(everyValidator...)
		n.do(0, "ana", comebackQuote(), "resting")
		n.setUp("it to prune", func() bool {
			_, err := comebackAsk(n.apis[3].GetBlock, &pb.GetBlockRequest{Height: 1})
			return err != nil
		})
		for v, lacksSome := range map[int]bool{0: false, 3: true} {
			r, err := PrepareRestore(t.Context(), n.configs[v], takeBackup(t, n.configs[v]), Whole)
			require.NoError(t, err)
			r.Close()
			require.Equal(t, lacksSome, r.BlocksFrom > 1, "by the restore")
			require.Equal(t, lacksSome, r.Manifest.Heads[archiveDir].From > 1, "by the backup")
		}
	})
}

// Bug 2668. An operator has saved a backup of the keys in data/.
func TestABackupHasNoFileThatAnOperatorLeftInTheDataFolder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		n.start(0)
		n.ready(0)
		n.fill(0)
		require.NoError(t, os.WriteFile(n.configs[0].data().Path("keys.tar"), []byte("a secret"), 0o600))
		for range 2 { // of a running node, and then of a stopped one
			file := takeBackup(t, n.configs[0])
			written, err := os.ReadFile(file)
			require.NoError(t, err)
			require.False(t, bytes.Contains(written, []byte("a secret")))
			require.True(t, bytes.Contains(written, []byte("data/MANIFEST")))
			n.stop(0)
		}
	})
}

// Bug 3017.
func TestRemovingACopyFreesItsRoomOnALinkedStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		data, disk := n.configs[3].data(), t.TempDir()
		require.NoError(t, errors.Join(os.MkdirAll(string(data), 0o700), os.Symlink(disk, data.Path(archiveDir))))
		n.start(everyValidator...)
		n.ready(everyValidator...)
		n.fill(0)
		file := takeBackup(t, n.configs[3])
		n.stop(3)
		restoreBackup(t, n.configs[3], file)
		n.start(3)
		n.ready(3)
		asides := func() []string {
			found, _ := filepath.Glob(filepath.Join(disk, "aside-*")) // The pattern is sound.
			return found
		}
		time.Sleep(10 * time.Second)
		require.Len(t, asides(), 1, "its copy is still there")
		require.Zero(t, data.KeptAside(), "a restore is no damage")
		require.NoError(t, os.RemoveAll(string(data.Copies()[0])))
		time.Sleep(10 * time.Second)
		require.Empty(t, asides())
	})
}

// Bug 4233. The validator's own book is far ahead of the ledger from which it goes on.
func TestARestoreThatSetsAValidatorsBlocksAsideTakesTheBackupsBook(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		observer := n.observerOf(0)
		n.start(0)
		observed, stopObserver := launch(t, observer)
		n.ready(0)
		placed := n.do(0, "ana", comebackQuote(), "resting").Height
		await(t, "the observer's book", observed.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.BookHeight > placed })
		file, orders := takeBackup(t, observer), n.openOrders(0)
		stopObserver()
		for range 10 { // The book keeps the batches of some hundreds.
			n.pass(0, 100)
		}
		n.stop(0)

		cfg := n.configs[0]
		manifests, err := filepath.Glob(cfg.data().Path(archiveDir, "ledger", "MANIFEST-*"))
		require.NoError(t, err)
		for _, name := range manifests {
			require.NoError(t, os.Remove(name))
		}
		r := restoreBackup(t, cfg, file)
		require.True(t, r.SetsBlocksAside)
		for _, aside := range cfg.data().Copies() {
			if aside.Has(engineDir) { // The operator gives its later blocks up.
				require.NoError(t, os.RemoveAll(string(aside)))
			}
		}
		n.start(0)
		n.restartChain(0)
		n.requireOrders(orders, 0)
	})
}

// Bug 4234. Such a volume would stop the restored node when it was due to move to a cold store.
func TestTheCheckFindsDamageInBytesOfAVolumeToWhichNothingRefers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newComebackOf(t, 1)
		n.start(0)
		n.ready(0)
		n.fill(0)
		n.stop(0)
		for _, folder := range []string{archiveDir + "/volumes/blocks", archiveDir + "/volumes/endings", historyDir + history.VolumesSuffix} {
			copied := n.backUp(0)
			dir := filepath.Join(copied, folder)
			before, _ := filepath.Glob(dir + "/*.vol") // The pattern is sound.
			volumes, err := volume.Open(dir, volume.Options{})
			require.NoError(t, err)
			_, err = volumes.Append([]byte("key"), 1, bytes.Repeat([]byte("value"), 100))
			require.NoError(t, errors.Join(err, volumes.Close()))
			damage := func() error {
				p, err := CheckRestore(t.Context(), n.configs[0], copied, Whole)
				require.NoError(t, err)
				return p.Damage()
			}
			require.NoError(t, damage(), folder)

			after, _ := filepath.Glob(dir + "/*.vol")
			added := slices.DeleteFunc(after, func(name string) bool { return slices.Contains(before, name) })[0]
			contents, err := os.ReadFile(added)
			require.NoError(t, err)
			contents[len(contents)/3] ^= 1
			require.NoError(t, os.WriteFile(added, contents, 0o600))
			require.ErrorIs(t, damage(), volume.ErrDamaged, folder)
		}
	})
}
