package node

// This file puts a backup in the place of a node's data. It unpacks and checks all of it first, and deletes nothing.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/internal/store/backup"
)

const (
	// restoringDir has the backup while it is checked. It lies in a folder within that, where no node looks for copies.
	restoringDir = "restoring"
	// unfinishedFile exists while the stores are being replaced, and so may be of two ages.
	unfinishedFile = "restore-unfinished"
)

func (d dataFolder) checkRestored() error {
	if d.has(unfinishedFile) {
		return fmt.Errorf("a restore of %s was cut short: run halyard restore again", d)
	}
	return nil
}

// A Restore is a backup that has been unpacked beside a node's data, and checked. The caller must close it.
type Restore struct {
	Outlook
	// IsWhole says that all the stores will be replaced. Otherwise the archive will, and the book if TakesBook is set.
	IsWhole, TakesBook bool

	data, unpacked dataFolder
	madeData       bool
	lock           *os.File
}

// PrepareRestore unpacks and checks a backup, a plain tar of data/, or a copy of that folder. The node may be running.
// With onlyArchive, or if one of the two nodes is an observer, the node keeps its own engine.
func PrepareRestore(ctx context.Context, cfg Config, source string, onlyArchive bool) (_ *Restore, err error) {
	in, err := cfg.openBackup(source)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	data := dataFolder(cfg.Dir)
	r := &Restore{data: data, unpacked: dataFolder(data.path(restoringDir, dataMember)), madeData: !data.has("")}
	if r.lock, err = durable.TryLock(data.path(restoringDir, "lock")); errors.Is(err, durable.ErrLocked) {
		return nil, errors.New("another restore is under way")
	} else if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	manifest, err := r.unpack(transfer.UntilDone(ctx, in))
	if err != nil {
		return nil, err
	}
	if r.Outlook, err = cfg.inspect(r.unpacked, manifest); err != nil {
		return nil, err
	}
	r.OwnHeight = data.newestHeight()
	r.IsWhole = !onlyArchive && r.unpacked.has(engineDir) != cfg.Settings.IsObserver()
	if !r.IsWhole && r.LedgerFault != nil {
		return nil, fmt.Errorf("%w: its archive: %w", backup.ErrBad, r.LedgerFault)
	}
	r.TakesBook = r.IsWhole || r.BookFault == nil && r.OwnHeight < r.LedgerHeight
	return r, nil
}

// openBackup reads a folder as if it were a backup that has no stores' heads.
func (c *Config) openBackup(source string) (io.ReadCloser, error) {
	if source == "-" {
		return io.NopCloser(os.Stdin), nil
	}
	if info, err := os.Stat(source); err != nil || !info.IsDir() {
		return os.Open(source)
	}
	folder := dataFolder(source)
	if folder.has(dataMember) {
		folder = dataFolder(folder.path(dataMember))
	}
	return folder.asBackup(&backup.Manifest{})
}

func (r *Restore) unpack(in io.Reader) (*backup.Manifest, error) {
	if err := errors.Join(r.discard(), durable.MkdirAll(string(r.unpacked), 0o700)); err != nil {
		return nil, err
	}
	prepared := map[string]bool{}
	return backup.Unpack(in, func(name string) (string, error) {
		within, isData := strings.CutPrefix(name, dataMember+"/")
		top, _, _ := strings.Cut(within, "/")
		if !isData || isRecord(path.Base(name)) || staysInPlace(top) {
			return "", nil
		}
		if slices.Contains(stores, top) && !prepared[top] { // A store that has a disk of its own is unpacked there.
			prepared[top] = true
			if err := r.data.place(top).Prepare(r.unpacked.path(top)); err != nil {
				return "", err
			}
		}
		return r.unpacked.path(within), nil
	})
}

// staysInPlace reports whether a restore neither moves nor brings the entry of a data folder that has that name.
func staysInPlace(name string) bool {
	return strings.HasPrefix(name, earlierPrefix) || slices.Contains([]string{restoringDir, unfinishedFile, "lost+found", room.ReserveFile}, name)
}

func (r *Restore) discard() (err error) {
	for _, store := range stores {
		err = errors.Join(err, r.data.place(store).Discard(r.unpacked.path(store)))
	}
	return errors.Join(err, os.RemoveAll(string(r.unpacked)))
}

// Close deletes what is left of the unpacked backup. If that fails, the next restore does it.
func (r *Restore) Close() {
	if r.discard() == nil {
		_ = os.RemoveAll(r.data.path(restoringDir))
	}
	if r.madeData {
		_ = os.Remove(string(r.data)) // It stays unless it is empty. It would belong to whoever ran this, and not to the node's user.
	}
	_ = r.lock.Close()
}

// Install replaces the node's stores, and returns the folder that keeps what it had. It fails with ErrRunning unless
// the node is stopped. After a crash in the middle, the node does not start until a restore has been finished.
func (r *Restore) Install() (kept string, err error) {
	unlock, err := r.data.lock()
	if err != nil {
		return "", err
	}
	defer unlock()
	leaving, coming, prefix := []string{archiveDir}, []string{archiveDir}, replacedPrefix
	if r.IsWhole {
		leaving, coming, prefix = r.data.movable(), r.unpacked.movable(), earlierPrefix
	} else if r.TakesBook {
		leaving, coming = append(leaving, bookDir), append(coming, bookDir)
	}
	if kept, err = os.MkdirTemp(string(r.data), prefix); err != nil {
		return "", err
	}
	if err := durable.WriteFile(r.data.path(unfinishedFile), nil, 0o600); err != nil {
		return "", err
	}
	for _, name := range leaving {
		if err := r.moveOut(name, dataFolder(kept)); err != nil {
			return "", err
		}
	}
	if !r.IsWhole { // This is how the next start knows that the archive is another node's.
		if err := durable.MkdirAll(filepath.Join(kept, archiveDir), 0o700); err != nil {
			return "", err
		}
	}
	for _, name := range coming {
		if err := r.moveIn(name); err != nil {
			return "", err
		}
	}
	if os.Remove(kept) == nil { // It was empty.
		kept = ""
	}
	if err := r.data.giveToOwnerOfHome(); err != nil {
		return "", err
	}
	return kept, errors.Join(os.Remove(r.data.path(unfinishedFile)), durable.SyncDir(string(r.data)))
}

func (d dataFolder) movable() (names []string) {
	entries, _ := os.ReadDir(string(d)) // Both folders have just been written to.
	for _, entry := range entries {
		if !staysInPlace(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names
}

func (r *Restore) moveOut(name string, kept dataFolder) error {
	if !slices.Contains(stores, name) {
		return durable.Rename(r.data.path(name), kept.path(name))
	}
	place := r.data.place(name)
	if err := place.Settle(); err != nil || place.IsEmpty() {
		return err
	}
	return place.MoveTo(kept.path(name))
}

func (r *Restore) moveIn(name string) error {
	if slices.Contains(stores, name) {
		return r.data.place(name).ReplaceWith(r.unpacked.path(name))
	}
	return durable.Rename(r.unpacked.path(name), r.data.path(name))
}

// giveToOwnerOfHome lets the node's own user use what root has written.
func (d dataFolder) giveToOwnerOfHome() error {
	info, err := os.Stat(filepath.Dir(filepath.Clean(string(d))))
	if err != nil {
		return err
	}
	owner, isKnown := info.Sys().(*syscall.Stat_t)
	if !isKnown || os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	for _, name := range append([]string{""}, stores...) {
		root, err := os.OpenRoot(d.path(name)) // It follows a link to a store. No link within can then lead out.
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		err = fs.WalkDir(root.FS(), ".", func(file string, _ fs.DirEntry, err error) error {
			return errors.Join(err, root.Lchown(file, int(owner.Uid), int(owner.Gid)))
		})
		if err := errors.Join(err, root.Close()); err != nil {
			return err
		}
	}
	return nil
}
