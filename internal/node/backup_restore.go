package node

// This file puts a backup in the place of a node's data. It unpacks and checks all of it first, and deletes nothing.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

// restoringDir has the backup while it is checked, and the lock of whoever is doing that.
const restoringDir = "restoring"

// A Restore is a backup that has been unpacked beside a node's data, and checked. The caller must close it.
type Restore struct {
	Plan

	data, unpacked datadir.Folder
	madeData       bool
	lock           *os.File
}

// PrepareRestore unpacks and checks a backup, a plain tar of data/, or a copy of that folder. The node may be running.
// It does not read the old blocks, as CheckRestore does, since a halted chain may be waiting.
func PrepareRestore(ctx context.Context, cfg Config, source string, scope Scope) (_ *Restore, err error) {
	in, err := cfg.openBackup(source)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	data := cfg.data()
	r := &Restore{data: data, madeData: !data.Has(""), unpacked: datadir.Folder(data.Path(restoringDir, dataMember))}
	if r.lock, err = durable.TryLock(data.Path(restoringDir, "lock")); errors.Is(err, durable.ErrLocked) {
		return nil, errors.New("another restore is under way")
	} else if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	if err := r.giveToOwnerOfHome(data.Path(restoringDir)); err != nil { // A kill must leave nothing that keeps the node out.
		return nil, err
	}
	brought := unpacked{folder: r.unpacked, disk: vfs.Default}
	if brought.manifest, err = r.unpack(transfer.UntilDone(ctx, in)); err != nil {
		return nil, err
	}
	if r.Plan, err = cfg.plan(ctx, brought, scope, false); err != nil {
		return nil, err
	}
	return r, nil
}

// A backupSource gives the bytes of a tar file.
type backupSource struct {
	io.ReadCloser
	whole  io.ReaderAt    // if they are those of a regular file
	folder datadir.Folder // if they are being made from one
}

// openBackup reads a folder as if it were a backup that has no stores' heads.
func (c *Config) openBackup(source string) (in backupSource, err error) {
	if source == "-" {
		return backupSource{ReadCloser: io.NopCloser(os.Stdin)}, nil
	}
	info, err := os.Stat(source)
	if err != nil {
		return in, err
	}
	if !info.IsDir() {
		file, err := os.Open(source)
		if in.ReadCloser = file; info.Mode().IsRegular() {
			in.whole = file
		}
		return in, err
	}
	if in.folder = datadir.Folder(source); in.folder.Has(dataMember) {
		in.folder = datadir.Folder(in.folder.Path(dataMember))
	}
	in.ReadCloser, err = asBackup(in.folder, &manifest.Manifest{})
	return in, err
}

// restoredAs returns the name within the data folder of a backup's member, unless a restore goes without it.
func restoredAs(name string) (within string, isRestored bool) {
	within, isData := strings.CutPrefix(name, dataMember+"/")
	top, _, _ := strings.Cut(within, "/")
	return within, isData && !isRecord(path.Base(name)) && !slices.Contains([]string{restoringDir, "lost+found", room.ReserveFile}, top)
}

func (r *Restore) unpack(in io.Reader) (*manifest.Manifest, error) {
	if err := errors.Join(r.discard(), durable.MkdirAll(string(r.unpacked), 0o700)); err != nil {
		return nil, err
	}
	prepared := map[string]bool{}
	return backup.Unpack(in, func(name string) (string, error) {
		within, isRestored := restoredAs(name)
		if !isRestored {
			return "", nil
		}
		// A store that has a disk of its own is unpacked there.
		if top, _, _ := strings.Cut(within, "/"); slices.Contains(datadir.Stores, top) && !prepared[top] {
			prepared[top] = true
			if err := r.data.Place(top).Prepare(r.unpacked.Path(top)); err != nil {
				return "", err
			}
		}
		return r.unpacked.Path(within), nil
	})
}

func (r *Restore) discard() (err error) {
	for _, store := range datadir.Stores {
		err = errors.Join(err, r.data.Place(store).Discard(r.unpacked.Path(store)))
	}
	return errors.Join(err, os.RemoveAll(string(r.unpacked)))
}

// Close deletes what is left of the unpacked backup. If that fails, the next restore does it.
func (r *Restore) Close() {
	if r.discard() == nil {
		_ = os.RemoveAll(r.data.Path(restoringDir))
	}
	if r.madeData {
		_ = os.Remove(string(r.data)) // It stays unless it is empty. It would belong to whoever ran this, and not to the node's user.
	}
	_ = r.lock.Close()
}

// Install returns the folders that are kept until the operator removes them. Unless the scope is OnlyPast, it fails with
// datadir.ErrRunning if the node is running. One write of the manifest decides it, and after that a start finishes it.
func (r *Restore) Install() (kept []string, err error) {
	if r.Scope != OnlyPast {
		unlock, err := r.data.Lock()
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	brought, err := r.unpacked.Manifest()
	if err != nil {
		return nil, err
	}
	why := map[Scope]manifest.Why{Whole: manifest.Lent, OnlyLedger: manifest.Restored, OnlyPast: manifest.Lent}[r.Scope]
	name := r.data.NewName(why)
	err = r.data.Update(func(m *manifest.Manifest) error {
		if r.Scope == Whole {
			kept = r.planWhole(m, brought, name)
		} else if kept, err = r.planCopy(m, name, why); err != nil {
			return err
		}
		return cmp.Or(r.giveToOwnerOfHome(string(r.unpacked)), durable.Rename(string(r.unpacked), r.data.Path(name)))
	})
	if err != nil {
		return nil, err
	}
	kept = slices.DeleteFunc(kept, func(name string) bool { return name == "" })
	for i := range kept {
		kept[i] = r.data.Path(kept[i])
	}
	return kept, r.giveToOwnerOfHome(kept...)
}

// planWhole has the stores of a folder take the places of the node's own.
func (r *Restore) planWhole(m, brought *manifest.Manifest, from string) (kept []string) {
	m.Supersede()
	for _, c := range brought.Copies { // A plain tar has its node's.
		m.List(path.Join(from, c.Folder), manifest.Lent)
	}
	brought.Copies, brought.Graft = m.Copies, ""
	*m = *brought
	kept = []string{r.data.PlanMoveOut(m, manifest.Replaced, datadir.Stores...)}
	m.Move.In, m.Move.From = datadir.Stores, from
	return kept
}

// planCopy keeps only the stores that lend blocks, and perhaps the book.
func (r *Restore) planCopy(m *manifest.Manifest, name string, why manifest.Why) (kept []string, err error) {
	var leaving []string
	if r.SetsBlocksAside {
		leaving = append(leaving, engineDir, archiveDir)
	}
	if r.TakesBook {
		leaving = append(leaving, bookDir)
	}
	kept = []string{r.data.PlanMoveOut(m, manifest.Replaced, leaving...), name}
	if m.List(name, why); r.TakesBook {
		m.Move.In, m.Move.From = []string{bookDir}, name
	}
	if r.Scope == OnlyLedger {
		m.Graft = name
	}
	for _, store := range datadir.Stores {
		if store != archiveDir && store != engineDir && !slices.Contains(m.Move.In, store) {
			err = errors.Join(err, r.data.Place(store).Discard(r.unpacked.Path(store)))
		}
	}
	return kept, err
}

// giveToOwnerOfHome lets the node's own user use the data folder, and all that root has written in some folders.
func (r *Restore) giveToOwnerOfHome(folders ...string) error {
	info, err := os.Stat(filepath.Dir(filepath.Clean(string(r.data))))
	if err != nil {
		return err
	}
	owner, isKnown := info.Sys().(*syscall.Stat_t)
	if !isKnown || os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	err = os.Chown(string(r.data), int(owner.Uid), int(owner.Gid))
	for _, folder := range folders {
		for _, name := range append([]string{""}, datadir.Stores...) {
			root, openErr := os.OpenRoot(filepath.Join(folder, name)) // It follows a link to a store. No link within can then lead out.
			if openErr != nil {
				continue
			}
			err = errors.Join(err, fs.WalkDir(root.FS(), ".", func(file string, _ fs.DirEntry, err error) error {
				return errors.Join(err, root.Lchown(file, int(owner.Uid), int(owner.Gid)))
			}), root.Close())
		}
	}
	return err
}
