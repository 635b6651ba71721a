package node

// This file looks after a write-ahead log that an operator has moved into the home folder, and linked from the data.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

// lostLogFolder returns the target of that link if the home has been replaced since, and so lacks it. A link to nothing
// elsewhere is an error, since it may be to a disk that is not mounted.
func (c *Config) lostLogFolder() (string, error) {
	link := c.data().Path(engineDir, "wal")
	target, notLink := os.Readlink(link)
	if _, err := os.Stat(link); notLink != nil || !errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if !filepath.IsAbs(target) {
		target = filepath.Dir(link) + "/" + target // To clean it would go wrong if the data is a link too.
	}
	folder, _ := filepath.Split(target)
	parent, parentErr := os.Stat(folder)
	home, homeErr := os.Stat(filepath.Dir(c.RecordPath()))
	if parentErr != nil || homeErr != nil || !os.SameFile(parent, home) {
		return "", fmt.Errorf("%w: %s is a link to %s, which is not there: mount that, or remove the link", config.ErrInvalid, link, target)
	}
	return target, nil
}

// replaceLostLog lets a validator start without its log, as it does after any loss of its data.
func (c *Config) replaceLostLog() error {
	folder, err := c.lostLogFolder()
	if folder == "" {
		return err
	}
	return errors.Join(os.Mkdir(folder, 0o700), durable.SyncDir(filepath.Dir(c.RecordPath())))
}
