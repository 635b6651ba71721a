package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// formatMarker is an empty file that names the format of all that a data folder holds. Its number rises with any change
// after which an older or a newer binary would misread that. It has no contents, so it cannot be garbled.
// The archive's folder has a second, so that the loss of one file does not make the data look older than it is.
const (
	formatPrefix = "format-"
	formatMarker = formatPrefix + "4"
	// priorMarker names a format that this binary reads as it is. A start marks such a folder anew.
	priorMarker = formatPrefix + "3"
)

// ErrOtherFormat says that a data folder was written by a binary that stores things differently.
var ErrOtherFormat = errors.New("other_format")

// CheckFormat returns ErrOtherFormat unless this binary can use a data folder, which need not exist. It changes nothing.
// Without it, such a folder would be taken for a damaged one.
func CheckFormat(dir string) error {
	markers, _ := fs.Glob(os.DirFS(dir), formatPrefix+"*") // fails only for a bad pattern
	if len(markers) == 0 {
		markers, _ = fs.Glob(os.DirFS(dataFolder(dir).path(archiveDir)), formatPrefix+"*")
	}
	if len(markers) == 0 && dataFolder(dir).has(archiveDir) {
		markers = []string{formatPrefix + "1"} // That format had no marker.
	}
	markers = slices.DeleteFunc(markers, func(marker string) bool { return marker == formatMarker || marker == priorMarker })
	if len(markers) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s is of %s, and this binary needs %s; it has been left as it is, so run the binary that wrote it",
		ErrOtherFormat, dir, markers[0], formatMarker)
}

// genesisPrefix, and a hash, name an empty file in the archive's folder. It tells of which network the archive is
// without opening it, which only one process can do.
const genesisPrefix = "genesis-"

// CheckGenesis returns archive.ErrOtherGenesis if a data folder is marked as another network's. It changes nothing.
func CheckGenesis(dir string, g *genesis.Genesis) error {
	markers, _ := fs.Glob(os.DirFS(dataFolder(dir).path(archiveDir)), genesisPrefix+"*") // fails only for a bad pattern
	if len(markers) == 0 || slices.Contains(markers, genesisPrefix+g.Hash().String()) {
		return nil
	}
	return fmt.Errorf("%w: %s is of %s, and genesis.json has the hash %v", archive.ErrOtherGenesis, dir, markers[0], g.Hash())
}

// markGenesis follows the archive's own check of the genesis. A mark that a power cut loses is made again.
func (d dataFolder) markGenesis(g *genesis.Genesis) error {
	marker := genesisPrefix + g.Hash().String()
	if dataFolder(d.path(archiveDir)).has(marker) {
		return nil
	}
	return os.WriteFile(d.path(archiveDir, marker), nil, 0o644)
}

// create makes the folder and marks its format, before anything else is put in it.
func (d dataFolder) create() error {
	if err := d.mark(); err != nil {
		return err
	}
	return dataFolder(d.path(archiveDir)).mark()
}

func (d dataFolder) mark() error {
	if d.has(formatMarker) {
		return nil
	}
	if err := durable.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	// An empty file cannot be torn, and a draft of it would look like the marker of another format.
	marker, err := os.Create(d.path(formatMarker))
	if err != nil {
		return err
	}
	return errors.Join(marker.Sync(), marker.Close(), os.RemoveAll(d.path(priorMarker)), durable.SyncDir(string(d)))
}
