package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/textfile"
)

const (
	// UpgradeFile is beside the genesis, in every home folder. Package upgrade describes it.
	UpgradeFile = "upgrade.json"
	// OperatorKeyFile ends the name of a file with the key that signs decrees. Earlier releases left one in the home folder.
	OperatorKeyFile = "operator.key"
	// OperatorKeysFolder is where Found leaves them, outside the home folders that are copied to the hosts.
	OperatorKeysFolder = "operator-keys"
)

// ErrNotUpgraded says that a home folder is of the first release, and its operator has not agreed to the upgrade.
var ErrNotUpgraded = manifest.ErrNotMigrated

// OperatorKeyBeside is where Enrol leaves an operator key, for the operator to take offline. No copy of the home folder dir has it.
func OperatorKeyBeside(dir string) string {
	if whole, err := filepath.Abs(dir); err == nil {
		dir = whole
	}
	return dir + "-" + OperatorKeyFile
}

// OperatorKeyOf is the file of a validator's operator key, in a folder written by Found.
func OperatorKeyOf(dir string, validator int) string {
	return HomeOf(filepath.Join(dir, OperatorKeysFolder), validator) + ".key"
}

// LoadUpgrade verifies the upgrade file in dir, and sets g.Upgrade by it.
func LoadUpgrade(dir string, g *genesis.Genesis) (*upgrade.File, error) {
	path := filepath.Join(dir, UpgradeFile)
	f, err := ReadUpgrade(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: there is no %s. Any node of the network has one, to give to halyard migrate. "+
			"If none has, see halyard upgrade --help", ErrNotUpgraded, path)
	}
	if err != nil {
		return nil, err
	}
	terms, err := f.Verify(g)
	if err != nil {
		return nil, fmt.Errorf("%w (in %s)", err, path)
	}
	g.Upgrade = terms
	return f, nil
}

// ReadUpgrade reads an upgrade file at any stage, and does not verify it.
func ReadUpgrade(path string) (*upgrade.File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", upgrade.ErrInvalid, err)
	}
	f := new(upgrade.File)
	if err = checkVersion(text, upgrade.Version); err == nil {
		err = textfile.UnmarshalJSON(text, f, textfile.Complete)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", upgrade.ErrInvalid, path, err)
	}
	return f, nil
}

// checkVersion comes before a JSON file is read, so that a later layout is not reported as a mistake.
func checkVersion(text []byte, newest int) error {
	var file struct{ Version int }
	if err := textfile.UnmarshalJSON(text, &file, textfile.IgnoreUnknown); err != nil {
		return err
	}
	if file.Version < 1 || file.Version > newest {
		return fmt.Errorf("it has version %d, and this release reads versions 1 to %d", file.Version, newest)
	}
	return nil
}

// WriteUpgrade writes an upgrade file.
func WriteUpgrade(path string, f *upgrade.File) error { return writeJSON(path, f) }

// writeNetwork puts into dir the two files that every node needs. The genesis comes last.
func writeNetwork(dir string, g *genesis.Genesis, f *upgrade.File) error {
	if err := WriteUpgrade(filepath.Join(dir, UpgradeFile), f); err != nil {
		return err
	}
	return WriteGenesis(filepath.Join(dir, GenesisFile), g)
}
