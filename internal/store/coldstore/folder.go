package coldstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// A Folder is a Backend on a file system. The operator must have made it.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// Put syncs the file and its name.
func (f Folder) Put(_ context.Context, name string, content *io.SectionReader) error {
	if _, err := os.Stat(string(f)); err != nil {
		return fmt.Errorf("the store's folder: %w", err)
	}
	path := f.path(name)
	if err := durable.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return durable.Replace(path, 0o640, func(file io.Writer) error {
		_, err := io.Copy(file, io.NewSectionReader(content, 0, content.Size()))
		return err
	})
}

// Sync makes a file and its names durable. A Put that was cut short, or an operator's copy, may have left them otherwise.
func (f Folder) Sync(name string) error {
	file, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(f.path(name))), durable.SyncDir(string(f)))
}

// Get opens a range of a file.
func (f Folder) Get(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, nil
}
