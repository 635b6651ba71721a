package restart

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/store/seating"
)

// Forget removes what a stopped validator or signer remembers of blocks that are to be given up: its record of signatures
// with the votes beside it, its proof of later seats, and the engine's log. It is then in doubt, and so needs a go-ahead.
// It returns the paths that it has removed.
func Forget(record, engineDir string) (removed []string, err error) {
	release, err := signrecord.Claim(record)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, release()) }()
	home := filepath.Dir(record)
	// The record goes first. Until then a validator must keep the votes and the block behind its lock.
	for _, place := range [][2]string{{home, filepath.Base(record) + "*"}, {home, seating.FileName}, {engineDir, "wal*"}} {
		names, _ := fs.Glob(os.DirFS(place[0]), place[1]) // fails only for a bad pattern
		for _, name := range names {
			path := filepath.Join(place[0], name)
			if err := errors.Join(remove(path), durable.SyncDir(place[0])); err != nil {
				return removed, err
			}
			removed = append(removed, path)
		}
	}
	return removed, nil
}

// remove only empties a folder that an operator has put on a disk of its own.
func remove(path string) error {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return os.RemoveAll(path)
	}
	if err := (durable.Place{FS: vfs.Default, Path: path}).Empty(); err != nil {
		return err
	}
	if err := durable.SyncDir(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
