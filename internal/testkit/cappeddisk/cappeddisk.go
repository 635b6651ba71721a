// Package cappeddisk makes a file system take the time of a rented volume under Linux. Tests use it in simulated time,
// and the lab on the real clock.
//
// Writes only make pages dirty. A sync hands all of its file's dirty pages to the volume, which serves requests in turn.
// So does the kernel, once they have been dirty for half a minute.
package cappeddisk

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The caps are those of an ordinary cloud volume.
const (
	bytesPerSecond = 125 << 20
	opsPerSecond   = 3000

	bytesPerOp = 256 << 10
	opsPerSync = 3
	dirtyFor   = 30 * time.Second
)

// A Disk is safe for concurrent use.
type Disk struct {
	vfs.FS

	mu          sync.Mutex
	busyUntil   time.Time
	dirty       map[*file]time.Time // since when
	dirtyBytes  int
	mostDirty   int
	longestWait time.Duration
}

// New caps a file system.
func New(files vfs.FS) *Disk { return &Disk{FS: files, dirty: map[*file]time.Time{}} }

// Worst returns the most bytes that have been dirty at once, and the longest that a sync has queued behind other writes.
func (d *Disk) Worst() (dirtyBytes int, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.mostDirty, d.longestWait
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.OpenReadWrite(name, category, options...))
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(old, name, category))
}

func (d *Disk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d}, nil
}

// enqueue hands a file's dirty pages to the volume. It needs the lock.
func (d *Disk) enqueue(f *file, ops int) {
	byBytes := time.Duration(f.dirty) * time.Second / bytesPerSecond
	byOps := time.Duration(ops+f.dirty/bytesPerOp) * time.Second / opsPerSecond
	d.busyUntil = time.Now().Add(d.queue() + max(byBytes, byOps))
	d.dirtyBytes -= f.dirty
	f.dirty = 0
	delete(d.dirty, f)
}

func (d *Disk) queue() time.Duration { return max(time.Until(d.busyUntil), 0) }

type file struct {
	vfs.File
	disk  *Disk
	dirty int
}

func (f *file) Write(p []byte) (int, error) {
	f.soil(len(p))
	return f.File.Write(p)
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.soil(len(p))
	return f.File.WriteAt(p, offset)
}

func (f *file) soil(bytes int) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.dirty == 0 {
		d.dirty[f] = time.Now()
	}
	f.dirty += bytes
	d.dirtyBytes += bytes
	d.mostDirty = max(d.mostDirty, d.dirtyBytes)
}

// flush waits until the file's dirty pages are written.
func (f *file) flush(ops int) {
	d := f.disk
	d.mu.Lock()
	if f.dirty == 0 && ops == 0 {
		d.mu.Unlock()
		return
	}
	for other, since := range d.dirty {
		if time.Since(since) >= dirtyFor {
			d.enqueue(other, 1)
		}
	}
	if ops == opsPerSync {
		d.longestWait = max(d.longestWait, d.queue())
	}
	d.enqueue(f, ops)
	wait := d.queue()
	d.mu.Unlock()
	time.Sleep(wait)
}

func (f *file) Sync() error {
	f.flush(opsPerSync)
	return f.File.Sync()
}

func (f *file) SyncData() error {
	f.flush(opsPerSync)
	return f.File.SyncData()
}

func (f *file) SyncTo(length int64) (bool, error) {
	f.flush(0)
	return f.File.SyncTo(length)
}
