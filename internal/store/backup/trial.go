package backup

// This file lays a backup out in a scratch folder, so that it can be read as a restored node would read it.

import (
	"io"
	"os"
	"path"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

// A Trial is the disk through which such a folder must be read. Its reads give way to other users of the disk.
//
// Nearly all of a backup is tables and volumes. If the backup can be read at any offset, each of those is only an empty
// file of the right length in the folder, and its bytes come from the backup itself. So a trial needs little room.
type Trial struct {
	vfs.FS
	// Unlaid says why some files are not in the folder, as for want of room. The trial then shows nothing.
	Unlaid error

	whole   io.ReaderAt
	members map[string]*io.SectionReader // by the path of the empty file

	pacing sync.Mutex
	pace   background.Reader
}

// IsBulk reports whether a file is a table or a volume. Those never change, and are read only through a vfs.FS.
func IsBulk(name string) bool { return path.Ext(name) == ".sst" || path.Ext(name) == ".vol" }

// Try is Unpack for a trial. If whole is not nil, it must give the same bytes as r, for as long as the Trial is used.
func Try(r io.Reader, whole io.ReaderAt, place Placer) (*Trial, *manifest.Manifest, error) {
	t := &Trial{FS: vfs.Default, whole: whole, members: map[string]*io.SectionReader{}}
	m, err := unpack(r, place, t)
	return t, m, err
}

// lay returns the writer for a file's contents. A negative offset says that they do not lie in the backup as they are.
// It and its writer never fail, so that the rest of the backup is still read.
func (t *Trial) lay(to string, offset, size int64) io.WriteCloser {
	isLent := t.whole != nil && offset >= 0 && IsBulk(to)
	needed := size
	if isLent {
		t.members[to], needed = io.NewSectionReader(t.whole, offset, size), 0
	}
	out := &trialFile{trial: t}
	if t.Unlaid == nil {
		t.Unlaid = makeRoom(to, needed)
	}
	if t.Unlaid == nil && isLent {
		if t.Unlaid = os.WriteFile(to, nil, private); t.Unlaid == nil {
			t.Unlaid = os.Truncate(to, size)
		}
	} else if t.Unlaid == nil {
		out.file, t.Unlaid = create(to)
	}
	return out
}

type trialFile struct {
	trial *Trial
	file  vfs.File // nil if the contents are not needed
}

func (f *trialFile) Write(p []byte) (int, error) {
	if f.file != nil && f.trial.Unlaid == nil {
		_, f.trial.Unlaid = f.file.Write(p)
	}
	return len(p), nil
}

func (f *trialFile) Close() error {
	if f.file != nil {
		_ = f.file.Close() // It need not outlive a crash.
	}
	return nil
}

// Open opens a file of the folder for reading.
func (t *Trial) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	opened := &pacedFile{File: file, trial: t, contents: file}
	if member := t.members[name]; member != nil {
		opened.contents = member
	}
	return opened, nil
}

type pacedFile struct {
	vfs.File
	trial    *Trial
	contents io.ReaderAt
	position int64 // of the next Read
}

func (f *pacedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	if f.position += int64(n); n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

func (f *pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.trial.pacing.Lock()
	defer f.trial.pacing.Unlock()
	f.trial.pace.From = readerFrom{f.contents, offset}
	return f.trial.pace.Read(p)
}

type readerFrom struct {
	contents io.ReaderAt
	offset   int64
}

func (r readerFrom) Read(p []byte) (int, error) { return r.contents.ReadAt(p, r.offset) }
