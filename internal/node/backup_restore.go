package node

// This file puts a backup in the place of a node's data. It unpacks and checks all of it first, and deletes nothing.

import (
	"cmp"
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

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

// restoringDir has the backup while it is checked, and the lock of whoever is doing that.
const restoringDir = "restoring"

// A Scope is how much of a backup a node takes.
type Scope uint8

// The scopes.
const (
	Whole      Scope = iota // Every store is replaced.
	OnlyLedger              // The node keeps its own stores, goes on from the backup's ledger if that is later, and takes its blocks.
	OnlyPast                // It only takes the blocks that it lacks. It may be running.
)

// A Restore is a backup that has been unpacked beside a node's data, and checked. The caller must close it.
type Restore struct {
	Outlook
	Scope     Scope
	TakesBook bool

	data, unpacked datadir.Folder
	isObserver     bool
	madeData       bool
	lock           *os.File
}

// PrepareRestore unpacks and checks a backup, a plain tar of data/, or a copy of that folder. The node may be running.
// A validator takes no more than the ledger of an observer's, and the other way round.
func PrepareRestore(ctx context.Context, cfg Config, source string, scope Scope) (_ *Restore, err error) {
	in, err := cfg.openBackup(source)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	data := cfg.data()
	r := &Restore{Scope: scope, data: data, isObserver: cfg.Settings.IsObserver(), madeData: !data.Has("")}
	r.unpacked = datadir.Folder(data.Path(restoringDir, dataMember))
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
	listed, err := r.unpack(transfer.UntilDone(ctx, in))
	if err != nil {
		return nil, err
	}
	if r.Outlook, err = cfg.inspect(r.unpacked, listed); err != nil {
		return nil, err
	}
	var own, brought *cmt.Header
	if data.CheckStopped() == nil {
		r.OwnHeight, own = newestHeight(data), newestHeader(data, cfg.Genesis.ChainID)
	}
	if r.LedgerFault == nil && !r.NeedsUpgrade { // So its newest block is proved.
		brought = newestHeader(r.unpacked, cfg.Genesis.ChainID)
	}
	r.compareTimelines(brought, own)
	if scope == Whole && r.unpacked.Has(engineDir) == r.isObserver {
		r.Scope = OnlyLedger
	}
	if r.Scope == OnlyLedger && r.LedgerFault != nil {
		return nil, fmt.Errorf("%w: its archive: %w", backup.ErrBad, r.LedgerFault)
	}
	r.TakesBook = r.Scope == Whole || r.Scope == OnlyLedger && r.BookFault == nil && (r.OwnHeight < r.LedgerHeight || r.IsOwnGivenUp)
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
	folder := datadir.Folder(source)
	if folder.Has(dataMember) {
		folder = datadir.Folder(folder.Path(dataMember))
	}
	return asBackup(folder, &manifest.Manifest{})
}

func (r *Restore) unpack(in io.Reader) (*manifest.Manifest, error) {
	if err := errors.Join(r.discard(), durable.MkdirAll(string(r.unpacked), 0o700)); err != nil {
		return nil, err
	}
	prepared := map[string]bool{}
	return backup.Unpack(in, func(name string) (string, error) {
		within, isData := strings.CutPrefix(name, dataMember+"/")
		top, _, _ := strings.Cut(within, "/")
		if !isData || isRecord(path.Base(name)) || slices.Contains([]string{restoringDir, "lost+found", room.ReserveFile}, top) {
			return "", nil
		}
		if slices.Contains(datadir.Stores, top) && !prepared[top] { // A store that has a disk of its own is unpacked there.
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
	if r.Scope == OnlyLedger && r.isObserver { // No engine shows that its own blocks lead to that ledger.
		leaving = append(leaving, archiveDir)
	} else if r.Scope == OnlyLedger && r.IsOwnGivenUp {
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
