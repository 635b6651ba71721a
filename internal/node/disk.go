package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
)

// The folders in a validator's data folder.
const (
	archiveDir    = "archive"
	engineDir     = "engine"
	anchorDir     = "anchor"    // within bookDir
	twinDir       = "witnessed" // within each of the first two, if an earlier release wrote them
	bookDir       = "book"
	historyDir    = "history"
	damagedPrefix = "damaged-"  // and a time; it holds the first two as they were
	returningDir  = "returning" // such a folder, once it has been decided to put its stores back
)

// maxSetAside is how often a disk is given another chance. Beyond that it is
// failing, or the fault is not the disk's, and an operator must look.
const maxSetAside = 3

// damaged reports whether err shows that stored bytes are wrong, or have been given up. A full disk, a
// wrong genesis, a permission or a root that differs from the chain's does not.
func damaged(err error) bool {
	return errors.Is(err, archive.ErrDamaged) || errors.Is(err, engine.ErrDamaged) || errors.Is(err, engine.ErrGivenUp)
}

// A dataFolder is all that a validator stores, handled while nothing in it is open.
//
// A damaged one is set aside, and the validator starts empty. A bug could make
// every validator do that at once, so three rules keep it from costing the
// chain: nothing is deleted; a validator that has set anything aside never helps
// to begin a chain (engine.Config.LostChain); and if it has got no block since,
// its next process tries the old data again.
type dataFolder string

func (d dataFolder) path(names ...string) string {
	return filepath.Join(append([]string{string(d)}, names...)...)
}

// asides lists what has been set aside, oldest first.
func (d dataFolder) asides() []string {
	names, _ := fs.Glob(os.DirFS(string(d)), damagedPrefix+"*") // fails only for a bad pattern
	return names
}

// setAside leaves the disk empty, and returns where its contents went.
func (d dataFolder) setAside(now time.Time) (string, error) {
	if len(d.asides()) >= maxSetAside {
		return "", fmt.Errorf("it has been damaged %d times before: check the disk, then remove %s", maxSetAside, d.path(damagedPrefix+"*"))
	}
	aside := d.path(damagedPrefix + now.UTC().Format("20060102-150405.000"))
	if err := durable.MkdirAll(aside, 0o700); err != nil {
		return "", err
	}
	return aside, d.moveStores(d, dataFolder(aside), durable.Place.MoveTo)
}

// reconsider finishes any move that a crash has cut short. It then puts back what was last set aside, if nothing has replaced it.
func (d dataFolder) reconsider() error {
	if err := errors.Join(d.place(engineDir).Settle(), d.place(archiveDir).Settle()); err != nil {
		return err
	}
	if d.has(returningDir) {
		return d.putBack()
	}
	asides := d.asides()
	if len(asides) == 0 {
		return nil
	}
	aside := dataFolder(d.path(asides[len(asides)-1]))
	engineHasLeft := aside.has(engineDir) && d.place(engineDir).IsEmpty()
	archiveHasStayed := !d.place(archiveDir).IsEmpty() && !aside.has(archiveDir)
	if engineHasLeft && archiveHasStayed {
		if err := d.place(archiveDir).MoveTo(aside.path(archiveDir)); err != nil {
			return err
		}
	}
	if !d.holdsNoBlock() {
		return nil
	}
	if err := durable.Rename(string(aside), d.path(returningDir)); err != nil {
		return err
	}
	return d.putBack()
}

func (d dataFolder) putBack() error {
	returning := dataFolder(d.path(returningDir))
	if err := d.moveStores(returning, returning, durable.Place.ReplaceWith); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(string(returning)), durable.SyncDir(string(d)))
}

func (d dataFolder) has(name string) bool {
	_, err := os.Stat(d.path(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// keptAside counts the folders that are kept until an operator removes them.
func (d dataFolder) keptAside() int {
	indexes, _ := fs.Glob(os.DirFS(string(d)), historyDir+history.AsideSuffix+"*") // fails only for a bad pattern
	within, _ := fs.Glob(os.DirFS(string(d)), "*/"+durable.AsidePrefix+"*")        // The others may be only links to these.
	return max(len(d.asides())+len(indexes), len(within))
}

// holdsNoBlock asks both stores, since putBack replaces both, and an operator may have moved only the archive away.
func (d dataFolder) holdsNoBlock() bool {
	if !d.place(engineDir).IsEmpty() && !engine.HoldsNoBlock(d.path(engineDir)) {
		return false
	}
	a, err := archive.Open(d.path(archiveDir), archive.Options{})
	if err != nil {
		return false
	}
	defer a.Close()
	return a.Height() == 0
}

// place is that of a store, which may be a link or a mount.
func (d dataFolder) place(store string) durable.Place {
	return durable.Place{FS: vfs.Default, Path: d.path(store)}
}

// moveStores moves each store that the source has between its place and another folder. The
// archive goes last, which is how reconsider knows a move that a crash has cut short.
func (d dataFolder) moveStores(source, other dataFolder, move func(durable.Place, string) error) error {
	for _, store := range []string{engineDir, archiveDir} {
		if !source.has(store) {
			continue
		}
		if err := move(d.place(store), other.path(store)); err != nil {
			return err
		}
	}
	return nil
}
