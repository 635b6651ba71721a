// Package durable changes files and folders so that a power cut cannot undo or tear the change once the call has returned.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile replaces a file's contents. After a crash the file has either all of its old contents or all of the new.
// A file that exists keeps its mode, and a link to one stays a link.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	if existing, err := os.Stat(path); err == nil {
		if !existing.Mode().IsRegular() { // A terminal or a pipe can be neither replaced nor synced.
			return os.WriteFile(path, data, mode)
		}
		mode = existing.Mode().Perm()
		path, err = filepath.EvalSymlinks(path)
		if err != nil {
			return err
		}
	}
	return Replace(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// Overwrite writes over bytes that a file already has. That changes no metadata which matters, so it does not wait for
// the file system's journal. A power cut before it returns may tear those bytes.
func Overwrite(path string, data []byte, offset int64) error {
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, offset); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// Rename moves a file or a folder, and syncs the folders that it left and entered.
func Rename(from, to string) error { return RenameOn(vfs.Default, from, to) }

// MkdirAll makes a folder and any parents that it lacks, and syncs the parent of each that is new.
func MkdirAll(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := MkdirAll(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a folder durable: those that were made, renamed or removed.
func SyncDir(path string) error { return SyncDirOn(vfs.Default, path) }
