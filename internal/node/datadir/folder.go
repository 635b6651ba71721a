// Package datadir keeps a node's data folder as package manifest says: it reads the manifest and the stores' labels, and
// moves stores so that no crash can tear the move.
package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

const (
	// ManifestFile is in the data folder, and LabelFile in each of the labelled stores.
	ManifestFile = "MANIFEST"
	LabelFile    = "LABEL"
)

// Stores are the folders that are in use.
var Stores = []string{manifest.Archive, manifest.Engine, manifest.Book, manifest.History, manifest.History + history.VolumesSuffix, "evidence"}

// ErrRunning says that a node has its data open.
var ErrRunning = errors.New("the node is running")

// A Folder is a node's data, or a copy of some. It need not exist.
type Folder string

// Path is that of something within d.
func (d Folder) Path(names ...string) string {
	return filepath.Join(append([]string{string(d)}, names...)...)
}

// Has reports false only if there is surely nothing of that name.
func (d Folder) Has(name string) bool {
	_, err := os.Stat(d.Path(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (d Folder) isUnmounted(store string) bool {
	_, err := os.Lstat(d.Path(store))
	return err == nil && !d.Has(store)
}

// HasOnlyOtherStores reports whether a copy has some store, and neither of those that hold blocks. A restore that takes
// only the book's place leaves such a one.
func (d Folder) HasOnlyOtherStores() bool {
	has := func(store string) bool { return d.Has(store) || d.isUnmounted(store) }
	return !has(manifest.Archive) && !has(manifest.Engine) && slices.ContainsFunc(Stores, has)
}

// Place is that of a store, which may be a link or a mount.
func (d Folder) Place(store string) durable.Place {
	return durable.Place{FS: vfs.Default, Path: d.Path(store)}
}

// Manifest is made from what the folder holds if there is none that is sound. It lacks the copies that an operator has removed.
func (d Folder) Manifest() (*manifest.Manifest, error) {
	encoded, err := os.ReadFile(d.Path(ManifestFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	m, err := manifest.Decode[manifest.Manifest](encoded)
	if err != nil || d.hasRunEarlierRelease() {
		d.readMarkers(&m)
	}
	if marked := d.withMarkers(m.Label).Format; m.Format == 0 || marked > manifest.Format { // A later release writes its marker first.
		m.Format = marked
	}
	if m.Move == nil {
		m.Copies = slices.DeleteFunc(m.Copies, func(c manifest.Copy) bool { return !d.Has(c.Folder) })
	}
	return &m, nil
}

// Copies lists the folders that the manifest names. It has none if that cannot be read.
func (d Folder) Copies() (folders []Folder) {
	if m, err := d.Manifest(); err == nil {
		for _, c := range m.Copies {
			folders = append(folders, Folder(d.Path(c.Folder)))
		}
	}
	return folders
}

// Searchable is Copies, and any other folder beside the stores that has blocks. One that was moved away and back may have left the manifest.
func (d Folder) Searchable() []Folder {
	folders := d.Copies()
	for _, store := range slices.Concat(d.glob("*/"+manifest.Archive), d.glob("*/"+manifest.Engine)) {
		if folder := Folder(d.Path(filepath.Dir(store))); !slices.Contains(folders, folder) {
			folders = append(folders, folder)
		}
	}
	return folders
}

// Update changes the manifest, and makes any move that it then names. The node may be running, unless there is a move.
func (d Folder) Update(change func(*manifest.Manifest) error) error {
	if err := durable.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	lock, err := os.OpenFile(d.Path("LOCK"), os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer lock.Close()
	_ = lock.Chmod(0o644) // So root leaves none that the node's user cannot take, whatever its umask. Only an owner may do this.
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return &fs.PathError{Op: "lock", Path: string(d), Err: err}
	}
	m, err := d.Manifest()
	if err == nil && m.Version <= manifest.Version {
		err = d.finishMove(m)
	}
	if err == nil {
		err = change(m)
	}
	if err == nil {
		err = d.write(m)
	}
	if err != nil {
		return err
	}
	return d.finishMove(m)
}

func (d Folder) write(m *manifest.Manifest) error {
	m.Version = manifest.Version
	return writeIfOther(d.Path(ManifestFile), manifest.Encode(m))
}

// writeIfOther lets a node start on a disk that is nearly full. It syncs a file that a killed process may only have renamed.
func writeIfOther(path string, contents []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, contents) {
		return durable.SyncDir(filepath.Dir(path))
	}
	return durable.WriteFile(path, contents, 0o644)
}

// finishMove makes the move that the manifest names, if there is one, from wherever a crash has left it.
func (d Folder) finishMove(m *manifest.Manifest) error {
	move := m.Move
	if move == nil {
		return nil
	}
	if err := d.write(m); err != nil { // It may have been made from markers.
		return err
	}
	for _, store := range slices.Concat(move.Out, move.In) {
		if err := d.Place(store).Settle(); err != nil {
			return err
		}
	}
	for _, store := range move.Out {
		to := Folder(d.Path(move.To))
		err := durable.MkdirAll(string(to), 0o700)
		if err == nil {
			err = durable.ShareOwner(string(d), string(to))
		}
		if err == nil && !to.Has(store) {
			err = d.Place(store).MoveTo(to.Path(store))
		}
		if err != nil {
			return err
		}
	}
	from := Folder(d.Path(move.From))
	for _, store := range move.In {
		if from.Has(store) {
			if err := d.Place(store).ReplaceWith(from.Path(store)); err != nil {
				return err
			}
		}
	}
	isKept := func(c manifest.Copy) bool { return c.Folder == move.From || filepath.Dir(c.Folder) == move.From }
	if move.From != "" && !slices.ContainsFunc(m.Copies, isKept) {
		if err := os.RemoveAll(string(from)); err != nil {
			return err
		}
	}
	m.Move = nil
	return d.write(m)
}

// NewName is a free one for a copy. Nothing depends on it: it is for the operator.
func (d Folder) NewName(why manifest.Why) string {
	for at := time.Now().UTC(); ; at = at.Add(time.Millisecond) {
		if name := fmt.Sprint(why, "-", at.Format("20060102-150405.000")); !d.Has(name) {
			return name
		}
	}
}

// PlanMoveOut adds to m a move that makes a copy of those of some stores that exist. It returns that copy's name, if any does.
func (d Folder) PlanMoveOut(m *manifest.Manifest, why manifest.Why, stores ...string) (name string) {
	m.Move = &manifest.Move{Out: slices.DeleteFunc(slices.Clone(stores), func(store string) bool { return d.Place(store).IsEmpty() })}
	if len(m.Move.Out) > 0 {
		m.Move.To = d.NewName(why)
		m.List(m.Move.To, why)
	}
	return m.Move.To
}

// Lock keeps a node from opening the data. It fails with ErrRunning if one has.
func (d Folder) Lock() (unlock func(), err error) {
	path := d.Path(manifest.Archive, "ledger", "LOCK")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	}
	held, err := vfs.Default.Lock(path)
	if _, cannotOpen := errors.AsType[*fs.PathError](err); cannotOpen {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRunning, err)
	}
	return func() { _ = held.Close() }, nil // The lock ends with the process anyway.
}

// CheckStopped fails with ErrRunning if a node has the data open.
func (d Folder) CheckStopped() error {
	unlock, err := d.Lock()
	if err == nil {
		unlock()
	}
	return err
}

// CheckOwner keeps a command from leaving files that the node's own user cannot use.
func (d Folder) CheckOwner() error {
	info, err := os.Stat(d.Path(manifest.Archive))
	if err != nil {
		return nil
	}
	if stat, known := info.Sys().(*syscall.Stat_t); known && int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, who could not use the files that this would write: run it as that user", d, stat.Uid)
	}
	return nil
}

// KeptAside counts the folders with damage, which are kept until an operator removes them. It only serves a warning.
func (d Folder) KeptAside() (count int) {
	if m, err := d.Manifest(); err == nil {
		count = len(m.Damaged())
	}
	return count + len(d.glob(manifest.History+history.AsideSuffix+"*"))
}
