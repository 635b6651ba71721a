package node

// A data folder says what it holds by the names of empty files, which cannot be garbled or torn, and which
// can be read while the node runs.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// formatMarker names the format of all that a data folder holds. Its number rises with any change after which an older
// binary would misread that. The archive and the book, which operators may copy from another node, have one each too.
// So the loss of one file does not make the data look older than it is.
const (
	formatPrefix = "format-"
	formatMarker = formatPrefix + "5"
	// firstMarker is that of the first release. Agree replaces it, and each store then migrates itself as it opens.
	firstMarker = formatPrefix + "4"
)

// These markers are in the archive's folder.
const (
	genesisPrefix = "genesis-" // and the hash of the genesis
	upgradePrefix = "upgrade-" // and the height and hash of the upgrade
)

// ErrOtherFormat says that a data folder was written by a binary that stores things differently.
var ErrOtherFormat = errors.New("other_format")

// ErrOtherUpgrade says that a data folder holds a chain which an upgrade file does not describe.
var ErrOtherUpgrade = errors.New("wrong_upgrade")

// CheckFormat returns an error unless this binary can use a data folder, which need not exist. It changes nothing.
// Without it, such a folder would be taken for a damaged one.
func CheckFormat(dir string) error {
	d := dataFolder(dir)
	var all []string
	for _, folder := range d.marked() {
		all = append(all, folder.markers(formatPrefix)...)
	}
	if len(all) == 0 && !d.place(archiveDir).IsEmpty() {
		all = []string{"a format that has no marker"}
	}
	for _, marker := range all {
		if marker != formatMarker && marker != firstMarker {
			return fmt.Errorf("%w: %s is of %s, and this binary needs %s; it has been left as it is, so run the binary that wrote it",
				ErrOtherFormat, dir, marker, formatMarker)
		}
	}
	if slices.Contains(all, firstMarker) {
		return fmt.Errorf("%w: %s is of the first release, and has been left as it is: run halyard upgrade agree", config.ErrNotUpgraded, dir)
	}
	return nil
}

// CheckGenesis returns an error if a data folder is marked as that of another network, or of another upgrade. It changes nothing.
func CheckGenesis(dir string, g *genesis.Genesis) error {
	d := dataFolder(dir).archive()
	if markers := d.markers(genesisPrefix); len(markers) > 0 && !slices.Contains(markers, genesisMarker(g)) {
		return fmt.Errorf("%w: %s is of %s, and genesis.json has the hash %v; restore that genesis, or start from an empty data folder",
			archive.ErrOtherGenesis, dir, markers[0], g.Hash())
	}
	if markers := d.markers(upgradePrefix); len(markers) > 0 && !slices.Contains(markers, upgradeMarker(g.Upgrade)) {
		return fmt.Errorf("%w: %s is of %s, and %s is %s; restore that file, or start from an empty data folder",
			ErrOtherUpgrade, dir, markers[0], config.UpgradeFile, upgradeMarker(g.Upgrade))
	}
	return nil
}

func genesisMarker(g *genesis.Genesis) string { return genesisPrefix + g.Hash().String() }

func upgradeMarker(u genesis.Upgrade) string {
	return fmt.Sprintf("%s%d-%v", upgradePrefix, u.Height, u.Hash())
}

// markGenesis follows the archive's own check of the genesis.
func (d dataFolder) markGenesis(g *genesis.Genesis) error {
	return errors.Join(d.archive().mark(genesisPrefix, genesisMarker(g)), d.archive().mark(upgradePrefix, upgradeMarker(g.Upgrade)))
}

// create makes the folder and marks its format, before anything else is put in it.
func (d dataFolder) create() error {
	for _, folder := range d.marked() {
		if err := folder.mark(formatPrefix, formatMarker); err != nil {
			return err
		}
	}
	return nil
}

// marked lists the folders that have a format marker.
func (d dataFolder) marked() []dataFolder {
	return []dataFolder{d, d.archive(), dataFolder(d.path(bookDir))}
}

func (d dataFolder) archive() dataFolder { return dataFolder(d.path(archiveDir)) }

func (d dataFolder) markers(prefix string) []string {
	names, _ := fs.Glob(os.DirFS(string(d)), prefix+"*") // fails only for a bad pattern
	return names
}

// mark makes marker the only one with its prefix. The new one is durable before any other goes.
func (d dataFolder) mark(prefix, marker string) error {
	old := d.markers(prefix)
	if slices.Equal(old, []string{marker}) {
		return nil
	}
	if err := durable.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	// Not durable.WriteFile, whose draft would look like another marker.
	file, err := os.Create(d.path(marker))
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), durable.SyncDir(string(d))); err != nil {
		return err
	}
	for _, name := range old {
		if name != marker {
			err = errors.Join(err, os.Remove(d.path(name)), durable.SyncDir(string(d)))
		}
	}
	return err
}

// checkOwner keeps a command from leaving files that the node's own user cannot use.
func (d dataFolder) checkOwner() error {
	info, err := os.Stat(d.path(archiveDir))
	if err != nil {
		return nil
	}
	if stat, known := info.Sys().(*syscall.Stat_t); known && int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, who could not use the files that this would write: run it as that user", d, stat.Uid)
	}
	return nil
}
