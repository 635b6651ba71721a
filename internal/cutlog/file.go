package cutlog

// A file is a label, the label's hash, a count, and that many batches, each after its length.
// Whatever follows is left over from a longer cut.

import (
	"errors"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// bufferBytes is how much goes to the disk in one system call.
const bufferBytes = 256 << 10

// A label says which cut a file holds.
type label struct {
	height unit.Height
	cut    unit.Hash
}

func labelOf(height unit.Height, cut block.Cut) label {
	return label{height: height, cut: unit.Sum(wire.AppendList(nil, cut))}
}

func (l label) encode() []byte { return append(wire.AppendUint(nil, l.height), l.cut[:]...) }

func makeDir(disk vfs.FS, dir string) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(disk, disk.PathDir(dir))
}

func syncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// write puts the batches at the start of f, and syncs it.
func (l *Log) write(f *file, batches []*lane.Batch) error {
	out, err := l.disk.OpenReadWrite(l.disk.PathJoin(l.dir, f.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.buffer.Reset(io.NewOffsetWriter(out, 0))
	size := 0
	put := func(b []byte) {
		written, _ := l.buffer.Write(b) // Flush returns the first error.
		size += written
	}
	checksum := unit.Sum(f.encode())
	put(f.encode())
	put(checksum[:])
	put(wire.AppendUint(nil, uint64(len(batches))))
	for _, b := range batches {
		put(wire.AppendUint(l.buffer.AvailableBuffer(), uint64(len(b.Raw))))
		put(b.Raw)
	}
	err = errors.Join(l.buffer.Flush(), out.Sync(), out.Close())
	if err == nil && !f.listed {
		err = syncDir(l.disk, l.dir)
		f.listed = err == nil
	}
	f.size = max(f.size, size)
	return err
}

// read restores a file. If its label is damaged, it restores no batches.
func (l *Log) read(name string) (*file, error) {
	in, err := l.disk.Open(l.disk.PathJoin(l.dir, name))
	if err != nil {
		return nil, err
	}
	defer in.Close()
	contents, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	}
	f := &file{name: name, size: len(contents)}
	r := wire.NewReader(contents)
	f.height = wire.Uint[unit.Height](r)
	r.Fill(f.cut[:])
	var checksum unit.Hash
	r.Fill(checksum[:])
	if checksum != unit.Sum(f.encode()) {
		return f, nil
	}
	f.restored = map[block.Tip]*lane.Batch{}
	for range r.Count(math.MaxInt32) {
		if b, err := lane.Parse(r.Bytes(math.MaxInt32)); err == nil {
			f.restored[b.Tip()] = b
		}
	}
	return f, nil
}

func (l *Log) remove(files []*file) (err error) {
	for _, f := range files {
		err = errors.Join(err, l.disk.Remove(l.disk.PathJoin(l.dir, f.name)))
	}
	return err
}
