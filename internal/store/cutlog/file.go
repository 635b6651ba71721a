package cutlog

// A file is a head and then the batches. Whatever follows is left over from a longer cut.
// The head is the length and the hash of a table, and then the table: a label, and each batch's hash and length.
// So a start reads only the heads, and one damaged batch costs no other.

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// bufferBytes is how much goes to the disk in one system call.
	bufferBytes = 256 << 10

	lengthBytes   = 4
	preambleBytes = lengthBytes + len(unit.Hash{}) // of a head, before its table
)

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
	return errors.Join(durable.SyncDirOn(disk, dir), durable.SyncDirOn(disk, disk.PathDir(dir)))
}

// newCutFile lays out a file for the batches, and returns it with its head.
func newCutFile(label label, batches []*lane.Batch) (f *cutFile, head []byte) {
	f = &cutFile{label: label, entries: make([]entry, len(batches))}
	table := wire.AppendUint(label.encode(), uint64(len(batches)))
	for i, b := range batches {
		f.entries[i] = entry{hash: b.Hash, length: len(b.Raw)}
		table = wire.AppendUint(append(table, b.Hash[:]...), uint64(len(b.Raw)))
	}
	f.setOffsets(len(table))
	checksum := unit.Sum(table)
	head = binary.BigEndian.AppendUint32(nil, uint32(len(table)))
	head = append(head, checksum[:]...)
	return f, append(head, table...)
}

func (f *cutFile) setOffsets(tableBytes int) {
	offset := preambleBytes + tableBytes
	for i := range f.entries {
		f.entries[i].offset = offset
		offset += f.entries[i].length
	}
}

// bytes is how much of the file the cut takes.
func (f *cutFile) bytes() int {
	last := f.entries[len(f.entries)-1]
	return last.offset + last.length
}

// write puts the head and the batches at the start of f, and syncs it.
func (l *Log) write(f *cutFile, head []byte, batches []*lane.Batch) error {
	if l.isTwin { // Its folder is made after the stores beside it, since cp tends to read folders in that order.
		if err := l.disk.MkdirAll(l.dir, 0o700); err != nil {
			return err
		}
	}
	out, err := l.disk.OpenReadWrite(l.disk.PathJoin(l.dir, f.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.buffer.Reset(io.NewOffsetWriter(out, 0))
	_, _ = l.buffer.Write(head) // Flush returns the first error.
	for _, b := range batches {
		_, _ = l.buffer.Write(b.Raw)
	}
	err = errors.Join(l.buffer.Flush(), l.sync(out), out.Close())
	if err == nil && !f.listed && !l.isTwin {
		err = durable.SyncDirOn(l.disk, l.dir)
		f.listed = err == nil
	}
	f.size = max(f.size, f.bytes())
	return err
}

// restore reads a file's head. If that is damaged, the file is not marked as restored.
//
// It also syncs the file. A process that was killed may have written it and no more, and this one will rely on it.
func (l *Log) restore(name string) (*cutFile, error) {
	in, err := l.disk.OpenReadWrite(l.disk.PathJoin(l.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return nil, err
	}
	f := &cutFile{file: file{name: name, size: int(info.Size()), listed: true}} // Open syncs the folder.
	table := readTable(in, f.size)
	r := wire.NewReader(table)
	f.height = wire.Uint[unit.Height](r)
	r.Fill(f.cut[:])
	f.entries = make([]entry, r.Count(math.MaxInt32))
	for i := range f.entries {
		r.Fill(f.entries[i].hash[:])
		f.entries[i].length = int(wire.UpTo(r, uint32(math.MaxInt32)))
	}
	f.setOffsets(len(table))
	f.restored = r.Close() == nil && len(f.entries) > 0
	return f, l.sync(in)
}

func (l *Log) sync(f vfs.File) error {
	if l.isTwin {
		return nil
	}
	return f.Sync()
}

// readTable returns nil if the head of a file of that size is unreadable or damaged.
func readTable(in io.ReaderAt, size int) []byte {
	var preamble [preambleBytes]byte
	if _, err := in.ReadAt(preamble[:], 0); err != nil {
		return nil
	}
	length := int(binary.BigEndian.Uint32(preamble[:]))
	if length > size {
		return nil
	}
	table := make([]byte, length)
	if _, err := in.ReadAt(table, int64(preambleBytes)); err != nil {
		return nil
	}
	if unit.Sum(table) != unit.Hash(preamble[lengthBytes:]) {
		return nil
	}
	return table
}

// read returns those batches of a file that have the hashes which the entries give.
// The others are damaged or unreadable, or the file has been written over meanwhile.
func (l *Log) read(name string, entries []entry) (batches []*lane.Batch) {
	in, err := l.disk.Open(l.disk.PathJoin(l.dir, name))
	if err != nil {
		return nil
	}
	defer in.Close()
	for _, e := range entries {
		raw := make([]byte, e.length)
		if n, _ := in.ReadAt(raw, int64(e.offset)); n < len(raw) {
			continue
		}
		if b, err := lane.Parse(raw); err == nil && b.Hash == e.hash {
			batches = append(batches, b)
		}
	}
	return batches
}

// remove deletes f, unless it is nil.
func (l *Log) remove(f *file) error {
	if f == nil {
		return nil
	}
	err := l.disk.Remove(l.disk.PathJoin(l.dir, f.name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // its write failed before it was made
	}
	return err
}
