package kv

// This file tells damage to a log or a manifest from the torn end that a crash leaves.
//
// Nothing within such a file can do that for its last records. So after each sync, a note beside the file says how many
// bytes are durable, and gives their checksum. The note is not synced, which would double the wait. After a power cut
// it may be old or torn, but it never claims too much. Pebble's own check covers the bytes that an old note leaves
// out, except for the log's last block of 32 KiB and its last write.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// There is a note for the newest log, and one for the manifest. Pebble itself is strict with older logs.
const (
	logNote      = "synced-log"
	manifestNote = "synced-manifest"
)

var (
	errSyncedBytes = errors.New("bytes that had been synced are wrong or missing")
	castagnoli     = crc32.MakeTable(crc32.Castagnoli)
)

// A syncNote is stored as it is laid out here, with its own checksum after it.
type syncNote struct {
	Name   [32]byte // of the file, padded with zeros
	Length int64
	CRC    uint32 // of so many of the file's first bytes
	// Inodes are those of the note and its folder. A copy of a running database may have a note that is newer than its
	// log, so a note that has been copied counts only if it is Sealed.
	Inodes [2]uint64
	Sealed bool // the database had been closed
}

func (n syncNote) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, n) // It fails only for a type of no fixed size.
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// inodesOf gives zeros on a simulated disk.
func inodesOf(files vfs.FS, note string) (inodes [2]uint64) {
	for i, path := range []string{note, files.PathDir(note)} {
		info, err := files.Stat(path)
		if err != nil {
			continue
		}
		if stat, isReal := info.Sys().(*syscall.Stat_t); isReal {
			inodes[i] = stat.Ino
		}
	}
	return inodes
}

// A notedFile is a log or a manifest. Pebble writes and syncs each from one goroutine at a time.
type notedFile struct {
	*file
	written  syncNote
	notePath string
	note     vfs.File // nil until the first sync
}

// noteSyncs returns f as it is, unless it is a log or a manifest.
func noteSyncs(f *file, path string) vfs.File {
	name, noteName := f.disk.PathBase(path), logNote
	if strings.HasPrefix(name, "MANIFEST-") {
		noteName = manifestNote
	} else if !strings.HasSuffix(name, ".log") {
		return f
	}
	noted := &notedFile{file: f, notePath: f.disk.PathJoin(f.disk.PathDir(path), noteName)}
	copy(noted.written.Name[:], name)
	return noted
}

func (f *notedFile) Write(b []byte) (int, error) {
	f.written.Length += int64(len(b))
	f.written.CRC = crc32.Update(f.written.CRC, castagnoli, b)
	return f.file.Write(b)
}

func (f *notedFile) Sync() error     { return f.noteAfter(f.file.Sync) }
func (f *notedFile) SyncData() error { return f.noteAfter(f.file.SyncData) }

func (f *notedFile) noteAfter(sync func() error) error {
	if err := sync(); err != nil {
		return err
	}
	return f.disk.change(f.writeNote)
}

func (f *notedFile) writeNote() (err error) {
	if f.note == nil {
		f.note, err = f.disk.FS.OpenReadWrite(f.notePath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.written.Inodes = inodesOf(f.disk.FS, f.notePath)
	}
	f.disk.mu.Lock()
	f.disk.notes[f.notePath] = f.written
	f.disk.mu.Unlock()
	_, err = f.note.WriteAt(f.written.encode(), 0)
	return err
}

func (f *notedFile) Close() error {
	if f.note != nil {
		_ = f.note.Close() // A note that is lost only checks less.
	}
	return f.file.Close()
}

// sealNotes makes the notes of a closed database durable, and valid in a copy.
func (d *disk) sealNotes() error {
	d.mu.Lock()
	notes := maps.Clone(d.notes)
	d.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(notes)) {
		note := notes[path]
		note.Sealed = true
		out, err := d.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = out.WriteAt(note.encode(), 0)
		if err := errors.Join(err, out.Sync(), out.Close(), durable.SyncDirOn(d.FS, d.PathDir(path))); err != nil {
			return err
		}
	}
	return nil
}

// checkSynced holds a database's files to its notes. It then removes the notes, since Pebble may use a name again.
func checkSynced(files vfs.FS, dir string) error {
	checked, err := checkNotes(files, dir)
	if err != nil || len(checked) == 0 {
		return err
	}
	for _, path := range checked {
		if err := files.Remove(path); err != nil {
			return err
		}
	}
	return durable.SyncDirOn(files, dir)
}

// checkNotes is the part of checkSynced that only reads. It returns the paths of the notes.
func checkNotes(files vfs.FS, dir string) (checked []string, err error) {
	for _, name := range []string{logNote, manifestNote} {
		path := files.PathJoin(dir, name)
		note, counts, err := readNote(files, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if counts {
			err = note.check(files, dir)
		}
		if err != nil {
			return nil, err
		}
		checked = append(checked, path)
	}
	return checked, nil
}

// readNote reports false for a note that is torn, or was copied from a running database.
func readNote(files vfs.FS, path string) (note syncNote, counts bool, err error) {
	in, err := files.Open(path)
	if err != nil {
		return note, false, err
	}
	defer in.Close()
	stored, err := io.ReadAll(in)
	if err != nil {
		return note, false, err
	}
	_, err = binary.Decode(stored, binary.BigEndian, &note)
	isWhole := err == nil && bytes.Equal(stored, note.encode())
	return note, isWhole && (note.Sealed || note.Inodes == inodesOf(files, path)), nil
}

func (n syncNote) check(files vfs.FS, dir string) error {
	name := string(bytes.TrimRight(n.Name[:], "\x00"))
	in, err := files.Open(files.PathJoin(dir, name))
	if errors.Is(err, fs.ErrNotExist) && !isLostLog(files, dir, name) {
		return nil
	} else if err != nil {
		return err
	}
	defer in.Close()
	sum := crc32.New(castagnoli)
	length, err := io.Copy(sum, io.LimitReader(in, n.Length))
	if err == nil && (length < n.Length || sum.Sum32() != n.CRC) {
		return fmt.Errorf("%s: %w", name, errSyncedBytes)
	}
	return err
}

// isLostLog reports whether a file that is absent was the newest log, whose loss Pebble would not notice.
//
// Pebble itself misses the one manifest that it needs, which its marker names. A note may name another: one that has
// since been deleted, or a new one whose name a power cut took before the marker had moved.
func isLostLog(files vfs.FS, dir, name string) bool {
	number, _, isLog := wal.ParseLogFilename(name)
	logs, _ := wal.Scan(wal.Dir{FS: files, Dirname: dir}) // If it fails, there are none.
	hasLater := len(logs) > 0 && logs[len(logs)-1].Num > number
	return isLog && !hasLater
}
