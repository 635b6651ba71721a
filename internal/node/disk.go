package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/internal/archive"
	"github.com/halyard-exchange/halyard/internal/engine"
)

// The folders in a validator's data folder.
const (
	archiveDir    = "archive"
	engineDir     = "engine"
	anchorDir     = "anchor" // within bookDir
	bookDir       = "book"
	historyDir    = "history"
	damagedPrefix = "damaged-" // and a time; it holds the first two as they were
)

// maxSetAside is how often a disk is given another chance. Beyond that it is
// failing, or the fault is not the disk's, and an operator must look.
const maxSetAside = 3

// damaged reports whether err shows that stored bytes are wrong. A full disk, a
// wrong genesis, a permission or a root that differs from the chain's does not.
func damaged(err error) bool {
	return errors.Is(err, archive.ErrDamaged) || errors.Is(err, engine.ErrDamaged)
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
	if err := os.Mkdir(aside, 0o700); err != nil {
		return "", err
	}
	return aside, moveStores(string(d), aside)
}

// reconsider puts back what was last set aside, if nothing has replaced it.
func (d dataFolder) reconsider() error {
	asides := d.asides()
	if len(asides) == 0 || !d.holdsNoBlock() {
		return nil
	}
	aside := d.path(asides[len(asides)-1])
	if err := moveStores(aside, string(d)); err != nil {
		return err
	}
	return os.Remove(aside)
}

func (d dataFolder) holdsNoBlock() bool {
	a, err := archive.Open(d.path(archiveDir), archive.Options{})
	if err != nil {
		return false
	}
	defer a.Close()
	return a.Height() == 0
}

// moveStores replaces the stores in one folder by those that another has. The
// archive goes last, so that a move cut short by a crash is taken up again.
func moveStores(from, to string) error {
	for _, name := range []string{engineDir, archiveDir} {
		if _, err := os.Stat(filepath.Join(from, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := os.RemoveAll(filepath.Join(to, name)); err != nil {
			return err
		}
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return nil
}
