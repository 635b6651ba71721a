package background

// This file keeps bulk writes from delaying the syncs that a vote waits for.
//
// A disk serves its requests in turn, and the kernel hands it all of a file's dirty pages at once. So a sync of a few
// bytes can wait for hundreds of megabytes. A bulk file is therefore written out a step at a time, and its writer then
// leaves the disk alone for as long as that took. No setting names the disk's speed: a fast one is hardly waited for.
//
// journal/decisions/storage/votes-and-bulk-writes.md has the measurements.

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// StepBytes is the most that a bulk file has dirty. An ordinary cloud volume writes it in 4 ms.
	StepBytes = 512 << 10
	// A step that took long has mostly waited for something else, so it earns no more than longestDiskRest.
	longestDiskRest = 50 * time.Millisecond
)

// steppers counts the files that are in a step, or in the rest after one.
var steppers atomic.Int64

// restAfter leaves the disk alone after a use that took so long, beside so many others. Together they take about half of its time.
func restAfter(took time.Duration, others int64) {
	time.Sleep(min(took*time.Duration(2*others+1), longestDiskRest))
}

// A Reader reads files in bulk, one after another. It belongs to one goroutine at a time.
type Reader struct {
	From io.Reader

	took time.Duration // since the last rest
}

func (r *Reader) Read(p []byte) (int, error) {
	began := time.Now()
	n, err := r.From.Read(p)
	if r.took += time.Since(began); r.took >= nap {
		restAfter(r.took, steppers.Load())
		r.took = 0
	}
	return n, err
}

// File returns f as a bulk file: each StepBytes that are written to it go to the disk before any more are taken.
// That does not make them durable. Only one goroutine at a time may write or sync it.
func File(f vfs.File) vfs.File { return &bulkFile{File: f} }

// WriteUrgently is Write for bytes that a vote waits for. If f is a bulk file they still go a step at a time, but with no rests.
func WriteUrgently(f vfs.File, p []byte) (int, error) {
	if bulk, ok := f.(*bulkFile); ok {
		bulk.isUrgent = true
		defer func() { bulk.isUrgent = false }()
	}
	return f.Write(p)
}

type bulkFile struct {
	vfs.File
	isUrgent bool
	dirty    int   // bytes since the last step or sync
	position int64 // of the next Write
	end      int64 // of all that has been written
}

func (f *bulkFile) Write(p []byte) (int, error) {
	n, err := f.writeInSteps(p, f.position, func(part []byte, _ int64) (int, error) { return f.File.Write(part) })
	f.position += int64(n)
	return n, err
}

func (f *bulkFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.writeInSteps(p, offset, f.File.WriteAt)
}

func (f *bulkFile) writeInSteps(p []byte, offset int64, write func([]byte, int64) (int, error)) (written int, err error) {
	for written < len(p) && err == nil {
		if f.dirty == StepBytes {
			if err := f.step(); err != nil {
				return written, err
			}
		}
		var n int
		n, err = write(p[written:min(len(p), written+StepBytes-f.dirty)], offset+int64(written))
		written += n
		f.dirty += n
		f.end = max(f.end, offset+int64(written))
	}
	return written, err
}

// step writes out what is dirty, and rests.
func (f *bulkFile) step() error {
	others, began := steppers.Add(1)-1, time.Now()
	defer steppers.Add(-1)
	// Where it can, SyncTo spares the file system's journal. It then only begins the writing, and the next call waits for that.
	isDone, err := f.SyncTo(f.end)
	if err == nil && !isDone {
		_, err = f.SyncTo(f.end)
	}
	f.dirty = 0
	if !f.isUrgent {
		restAfter(time.Since(began), others)
	}
	return err
}

func (f *bulkFile) Sync() error {
	f.dirty = 0
	return f.File.Sync()
}

func (f *bulkFile) SyncData() error {
	f.dirty = 0
	return f.File.SyncData()
}
