package archive

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// uncheckedKey is in an archive that an earlier release took from another node. It checked each item as it read it.
var uncheckedKey = []byte{metaSpace, 'u'}

// A Head says whose chain an archive holds, and how far. It is zero if there is no archive.
type Head struct {
	Genesis     string      // its hash
	Height      unit.Height // as it would be if the archive were opened
	IsUnchecked bool        // It may have false items.
}

// Peek changes nothing on disk, and fails while the archive is open.
func Peek(dir string) (Head, error) {
	dir = filepath.Join(dir, "ledger")
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return Head{}, nil
	}
	s, err := openStore(dir, kv.Options{ReadOnly: true})
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return Head{}, nil
	} else if err != nil {
		return Head{}, err
	}
	height, err := (&Archive{ledgerStore: s}).savedHeight()
	genesis, genesisErr := s.get(genesisKey)
	unchecked, uncheckedErr := s.get(uncheckedKey)
	return Head{hex.EncodeToString(genesis), height, unchecked != nil}, errors.Join(err, genesisErr, uncheckedErr, s.close())
}
