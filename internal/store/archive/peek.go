package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// SavedHeight is the Height that the archive in dir would have if it were opened, or 0 if there is none.
// It changes nothing on disk, and fails while the archive is open.
func SavedHeight(dir string) (unit.Height, error) {
	dir = filepath.Join(dir, "ledger")
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	s, err := openStore(dir, kv.Options{ReadOnly: true})
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	height, err := (&Archive{ledgerStore: s}).savedHeight()
	return height, errors.Join(err, s.close())
}
