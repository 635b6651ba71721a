package kv

// This file stands between Pebble and the disk, so that Pebble never sees a write fail.
//
// Pebble cannot recover from that. It panics in whichever goroutine next touches its log, often with a lock held. So
// the call that fails never returns, and nor does any later one that would change a file. Those who wait for Pebble
// are given the error instead. The stopped goroutines stay until the process ends, which it is about to.

import (
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// A disk is one database's view of its file system.
type disk struct {
	vfs.FS
	check func() error // looks for damage, once no other process can be writing

	written atomic.Uint64 // bytes

	failOnce sync.Once
	failed   chan struct{}
	failure  error // set before failed is closed

	mu    sync.Mutex
	lock  io.Closer           // of the database's folder, while it is held
	notes map[string]syncNote // the last that was written, by its path
}

func newDisk(files vfs.FS, check func() error) *disk {
	return &disk{FS: files, check: check, failed: make(chan struct{}), notes: map[string]syncNote{}}
}

func (d *disk) fail(err error) {
	d.failOnce.Do(func() {
		d.failure = err
		close(d.failed)
	})
}

func (d *disk) err() error {
	select {
	case <-d.failed:
		return d.failure
	default:
		return nil
	}
}

// await makes a call into Pebble, and gives it up if the disk fails.
func (d *disk) await(call func() error) error {
	if err := d.err(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-d.failed:
		return d.failure
	}
}

// change makes a change for Pebble. It returns nil, or never.
func (d *disk) change(do func() error) error {
	if d.err() == nil {
		err := do()
		if err == nil {
			return nil
		}
		d.fail(err)
	}
	select {}
}

// Create syncs the folder before it makes a marker there. Pebble syncs only afterwards, so a power cut could keep a
// marker and lose the manifest that it names, which leaves a database that cannot be opened.
func (d *disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.isOfCheckpoint(path) {
		f, err := d.FS.Create(path, category)
		return background.File(f), err
	}
	if strings.HasPrefix(d.PathBase(path), "marker.") {
		if err := durable.SyncDirOn(d, d.PathDir(path)); err != nil {
			return nil, err
		}
	}
	f, err := d.begin(path, func() (vfs.File, error) { return d.FS.Create(path, category) })
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return f, err
	}
	if f = background.File(f); category != compaction {
		return f, nil
	}
	return compactedFile{f, background.Writer(f)}, nil
}

// compaction is Pebble's name for the writes of a compaction.
const compaction vfs.DiskWriteCategory = "pebble-compaction"

// A compactedFile is a table that a compaction writes. No write waits for that, unless compactions fall far behind.
type compactedFile struct {
	vfs.File
	paced io.Writer
}

func (f compactedFile) Write(b []byte) (int, error) { return f.paced.Write(b) }

func (d *disk) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.begin(path, func() (vfs.File, error) { return d.FS.ReuseForWrite(old, path, category) })
}

// begin opens a file that will be written from its start.
func (d *disk) begin(path string, open func() (vfs.File, error)) (vfs.File, error) {
	f := &file{disk: d}
	var err error
	_ = d.change(func() error {
		f.File, err = open()
		lacksDescriptors := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
		if lacksDescriptors && strings.HasSuffix(path, ".sst") {
			return nil // That may pass, and Pebble tries a table again.
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return noteSyncs(f, path), nil
}

// Open shows Pebble the options of its last run as an empty file. That file has no checksum, and a wrong bit
// in it could keep a sound database from ever opening. Pebble reads it only to compare options that never change here.
func (d *disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, options...)
	if err != nil || !strings.HasPrefix(d.PathBase(path), "OPTIONS-") {
		return f, err
	}
	return shortenedFile{File: f, start: io.LimitReader(f, 0)}, nil
}

func (d *disk) OpenDir(path string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &file{File: dir, disk: d}, nil
}

func (d *disk) Rename(from, to string) error {
	return d.change(func() error { return d.FS.Rename(from, to) })
}

// Remove may fail, since a file that stays does no harm.
func (d *disk) Remove(path string) (err error) {
	_ = d.change(func() error {
		err = d.FS.Remove(path)
		return nil
	})
	return err
}

// Lock keeps the lock for unlock to release, since a Pebble that has been stopped never would.
func (d *disk) Lock(path string) (io.Closer, error) {
	lock, err := d.FS.Lock(path)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lock = lock
	return io.NopCloser(nil), d.check()
}

func (d *disk) unlock() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	lock := d.lock
	if lock == nil {
		return nil
	}
	d.lock = nil
	return lock.Close()
}

// A file is one that Pebble writes, or a folder that it syncs.
type file struct {
	vfs.File
	disk *disk
}

func (f *file) Write(b []byte) (int, error) {
	f.disk.written.Add(uint64(len(b)))
	return len(b), f.disk.change(func() error {
		_, err := f.File.Write(b)
		return err
	})
}

func (f *file) Sync() error     { return f.disk.change(f.File.Sync) }
func (f *file) SyncData() error { return f.disk.change(f.File.SyncData) }
func (f *file) Close() error    { return f.disk.change(f.File.Close) }

func (f *file) SyncTo(length int64) (isFull bool, err error) {
	err = f.disk.change(func() (err error) {
		isFull, err = f.File.SyncTo(length)
		return err
	})
	return isFull, err
}

// Preallocate does nothing, so that a file takes only the room that it fills. Pebble would reserve a whole memtable's
// for each of several logs, however little they came to hold.
func (*file) Preallocate(offset, length int64) error { return nil }
