package node

// This file finds out whether a backup restores, and writes nothing in the node's home.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/backup"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

// CheckRestore makes every check of PrepareRestore, and also reads all of the past. The node may be running.
func CheckRestore(ctx context.Context, cfg Config, source string, scope Scope) (Plan, error) {
	in, err := cfg.openBackup(source)
	if err != nil {
		return Plan{}, err
	}
	defer in.Close()
	t, err := tryBackup(ctx, in, in.whole, in.folder)
	if err != nil {
		return Plan{}, err
	}
	defer t.close()
	if t.Unlaid != nil {
		return Plan{}, t.Unlaid
	}
	return cfg.plan(ctx, t.unpacked, scope, true)
}

// A trial is a backup that has been laid out in a scratch folder.
type trial struct {
	*backup.Trial
	unpacked
	scratch string
}

// tryBackup reads a backup to its end. It copies no table or volume that it can read in whole, or in the folder of which
// the backup was just made. Either may be missing.
func tryBackup(ctx context.Context, in io.Reader, whole io.ReaderAt, folder datadir.Folder) (*trial, error) {
	t := new(trial)
	var noScratch error
	t.scratch, noScratch = os.MkdirTemp(scratchParent(), "halyard-check-")
	t.folder = datadir.Folder(filepath.Join(t.scratch, dataMember))
	var listed *manifest.Manifest
	var err error
	t.Trial, listed, err = backup.Try(transfer.UntilDone(ctx, in), whole, func(name string) (string, error) {
		within, isRestored := restoredAs(name)
		switch {
		case !isRestored || noScratch != nil:
			return "", nil
		case folder != "" && backup.IsBulk(name):
			return "", linkTo(folder.Path(within), t.folder.Path(within))
		}
		return t.folder.Path(within), nil
	})
	if err != nil {
		t.close()
		return nil, err
	}
	if unlaid := cmp.Or(noScratch, t.Unlaid); unlaid != nil {
		t.Unlaid = fmt.Errorf("%w: set TMPDIR to a folder with room", unlaid)
	}
	t.disk, t.manifest = t.Trial, listed
	return t, nil
}

func (t *trial) close() { _ = os.RemoveAll(t.scratch) } // It is in a folder that the system clears.

// scratchParent prefers /var/tmp to /tmp, which is often in memory.
func scratchParent() string {
	const onDisk = "/var/tmp"
	if _, err := os.Stat(onDisk); err == nil && os.Getenv("TMPDIR") == "" {
		return onDisk
	}
	return os.TempDir()
}

func linkTo(file, name string) error {
	file, err := filepath.Abs(file)
	if err != nil {
		return err
	}
	return cmp.Or(os.MkdirAll(path.Dir(name), 0o700), os.Symlink(file, name))
}
