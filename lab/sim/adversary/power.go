package main

// This file follows how much of each file has been synced, so that a power cut can take the rest.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// An inode names a file whatever it is renamed to. A file system in memory gives none out twice.
type inode uint64

func inodeOf(info fs.FileInfo) inode { return inode(info.Sys().(*syscall.Stat_t).Ino) }

// sync is File.Sync. It takes time, so that a crash can come between two writes, or before the sync has had its effect.
func (w *world) sync(file *os.File) {
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		defer w.syncFolder(file.Name())()
	}
	time.Sleep(dice.Between(500*time.Microsecond, 2*time.Millisecond))
	if w.syncTime > 0 {
		time.Sleep(dice.Between(w.syncTime*3/4, w.syncTime*5/4))
	}
	if err == nil { // The caller is told if the file is closed.
		w.synced[inodeOf(info)] = info.Size()
	}
}

// eachFile calls visit for each file under a folder, with its path from there.
func (m *machine) eachFile(folder string, visit func(path string, info fs.FileInfo) error) {
	err := fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visit(path, info)
	})
	if err != nil && !os.IsNotExist(err) {
		m.fail("going through %v's disk: %v", m, err)
	}
}

// copyDisk returns a copy of a folder as it is at this instant. What was not synced in the folder is not in the copy
// either, so a power cut can still take what a process wrote before it was killed.
func (m *machine) copyDisk(folder string) string {
	copied := m.newFolder()
	if err := os.CopyFS(copied, os.DirFS(folder)); err != nil && !os.IsNotExist(err) {
		m.fail("copying %v's disk: %v", m, err)
	}
	m.eachFile(copied, func(path string, info fs.FileInfo) error {
		original, err := os.Stat(filepath.Join(folder, path))
		if err != nil {
			return err
		}
		m.synced[inodeOf(info)] = m.synced[inodeOf(original)]
		return nil
	})
	return copied
}

// backUp returns a copy of the disk that is synced throughout.
func (m *machine) backUp() string {
	backup := m.copyDisk(m.disk)
	m.eachFile(backup, func(_ string, info fs.FileInfo) error {
		m.synced[inodeOf(info)] = info.Size()
		return nil
	})
	return backup
}

// cutPower crashes a machine without a word to its peers. Each file loses some or all of what was added to it since
// its last sync, and may have zeros in its place. A rename may be undone unless its folder has been synced.
func (m *machine) cutPower() {
	if m.process != nil {
		m.unplugged = m.process.host
		m.unplugged.Unplug()
	}
	m.crash()
	m.undoRenames()
	losesAll, keepsSizes := dice.Chance(0.5), dice.Chance(0.3)
	m.eachFile(m.disk, func(path string, info fs.FileInfo) error {
		kept := min(m.synced[inodeOf(info)], info.Size())
		if !losesAll {
			kept = dice.OneOf(kept, dice.Between(kept, info.Size()), info.Size())
		}
		m.counts["bytes lost in power cuts"] += int(info.Size() - kept)
		size := kept
		if keepsSizes {
			size = info.Size()
		}
		m.synced[inodeOf(info)] = size
		path = filepath.Join(m.disk, path)
		return errors.Join(os.Truncate(path, kept), os.Truncate(path, size))
	})
}

// fullSyncs is a disk for Pebble and the log of batches, whose files would otherwise be synced by a system call that the world does not see.
type fullSyncs struct{ vfs.FS }

func (d fullSyncs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withFullSyncs(d.FS.Create(name, category))
}

func (d fullSyncs) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return withFullSyncs(d.FS.OpenReadWrite(name, category, options...))
}

// ReuseForWrite begins the file anew, since the world cannot undo a write over older bytes.
func (d fullSyncs) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Remove(old); err != nil {
		return nil, err
	}
	return d.Create(name, category)
}

type fullySynced struct{ vfs.File }

func withFullSyncs(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return fullySynced{file}, nil
}

func (f fullySynced) SyncData() error { return f.Sync() }

// SyncTo only asks for the writing to begin, and promises nothing.
func (f fullySynced) SyncTo(int64) (fullSync bool, err error) { return false, nil }
