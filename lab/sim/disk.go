package main

import "github.com/cockroachdb/pebble/v2/vfs"

// A processDisk stops a process that is paused or has crashed before a write, and never within one. The disk in memory
// looks at the clock while it holds a lock, and a process that stopped there would keep the next crash waiting for ever.
type processDisk struct {
	vfs.FS
	process *process
}

func (d processDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

func (d processDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.OpenReadWrite(name, category, options...))
}

func (d processDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(old, name, category))
}

func (d processDisk) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return processFile{file, d.process}, nil
}

type processFile struct {
	vfs.File
	process *process
}

func (f processFile) Write(b []byte) (int, error) {
	f.process.yield()
	own := swapClock(nil)
	defer func() { swapClock(own) }()
	return f.File.Write(b)
}

func (f processFile) WriteAt(b []byte, offset int64) (int, error) {
	f.process.yield()
	own := swapClock(nil)
	defer func() { swapClock(own) }()
	return f.File.WriteAt(b, offset)
}
