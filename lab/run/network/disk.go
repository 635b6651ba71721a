package network

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A harm is what a fault does to the disk of a validator that it has killed.
type harm int

const (
	unharmed       harm = iota
	checkpointless      // without the checkpoint of its saved book
	bookless            // without its anchor and batches too, from which it would make the book again
	aged                // replaced by its backup
	garbled
	wiped
)

func (v *validator) backupDir() string { return filepath.Join(v.home.Dir, "backup") }

// backUp copies the disk as a snapshot would: at one instant, in mid-write.
func (v *validator) backUp() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.process == nil { // another machine runs it, or it is down already
		return nil
	}
	if !v.paused {
		v.process.signal(syscall.SIGSTOP)
		defer v.process.signal(syscall.SIGCONT)
	}
	return os.CopyFS(v.backupDir(), os.DirFS(v.home.DataDir()))
}

func (v *validator) inflict(h harm) error {
	data := v.home.DataDir()
	switch h {
	case checkpointless:
		return os.RemoveAll(filepath.Join(data, "book", "checkpoint"))
	case bookless:
		return os.RemoveAll(filepath.Join(data, "book"))
	case aged:
		return errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(v.backupDir())))
	case garbled:
		return filepath.WalkDir(data, garble)
	case wiped:
		return os.RemoveAll(data)
	}
	return nil
}

// garble overwrites up to a page in the middle of a file.
func garble(path string, entry fs.DirEntry, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A validator that was wiped may not have made its data folder yet.
	}
	if err != nil || entry.IsDir() {
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	middle := data[len(data)/2:]
	for i := range min(len(middle), 4096) {
		middle[i] = byte(i)
	}
	return os.WriteFile(path, data, 0o600)
}
