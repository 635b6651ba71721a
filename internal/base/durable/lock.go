package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked is the cause of TryLock's error when another holds the lock.
const ErrLocked = syscall.EWOULDBLOCK

// Lock waits for an exclusive lock on a file, which it makes if need be, with its folder.
// The lock lasts until the file is closed or this process ends.
func Lock(path string) (*os.File, error) { return flock(path, syscall.LOCK_EX) }

// TryLock is Lock, but does not wait.
func TryLock(path string) (*os.File, error) { return flock(path, syscall.LOCK_EX|syscall.LOCK_NB) }

func flock(path string, how int) (*os.File, error) {
	if err := MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		file.Close()
		return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	return file, nil
}
