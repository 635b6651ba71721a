package backup

// This file reads a backup, or a plain tar.

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

// linkedLog may be a link into the home folder. A node does without the engine's write-ahead log, as after a lost disk.
const linkedLog = "data/engine/wal"

// Verify reads a backup to its end, and returns its manifest if every file is as that says.
func Verify(r io.Reader) (*manifest.Manifest, error) {
	m, err := Unpack(r, func(string) (string, error) { return "", nil })
	if m == nil && err == nil {
		err = fmt.Errorf("%w: it has no manifest", ErrBad)
	}
	return m, err
}

// A Placer gives the path to which a member is written, or none. The names are clean, and never lead out of a folder.
type Placer func(name string) (path string, err error)

// Unpack is Verify, and also writes each file durably to its place. Nothing that it has written may be used after an error.
//
// It also unpacks a plain tar, compressed by gzip or not. The manifest is then nil.
func Unpack(r io.Reader, place Placer) (*manifest.Manifest, error) { return unpack(r, place, nil) }

func unpack(r io.Reader, place Placer, trial *Trial) (*manifest.Manifest, error) {
	in, err := uncompressed(r)
	if err != nil {
		return nil, err
	}
	u := unpacker{place: place, trial: trial, in: in, found: map[string]manifest.File{}, folders: map[string]bool{}}
	members := tar.NewReader(in)
	for {
		header, err := members.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%w: it is no whole tar file: %w", ErrBad, err)
		}
		if err := u.take(header, members); errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%w: it ends in the middle of %s", ErrBad, header.Name)
		} else if err != nil {
			return nil, err
		}
	}
	if _, err := io.Copy(io.Discard, in); err != nil { // The checksum of gzip comes last.
		return nil, fmt.Errorf("%w: %w", ErrBad, err)
	}
	if err := u.check(); err != nil {
		return nil, err
	}
	for folder := range u.folders {
		if err := durable.SyncDir(folder); err != nil {
			return nil, err
		}
	}
	return u.manifest, nil
}

// A stream is the bytes of a tar file.
type stream struct {
	from         io.Reader
	isCompressed bool
	offset       int64 // of the next byte
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.from.Read(p)
	s.offset += int64(n)
	return n, err
}

func uncompressed(r io.Reader) (*stream, error) {
	buffered := bufio.NewReaderSize(r, 256<<10)
	if start, _ := buffered.Peek(2); !bytes.Equal(start, []byte{0x1f, 0x8b}) { // An error comes again with the next read.
		return &stream{from: buffered}, nil
	}
	unzipped, err := gzip.NewReader(buffered)
	return &stream{from: unzipped, isCompressed: true}, err
}

type unpacker struct {
	place    Placer
	trial    *Trial // nil in a restore
	in       *stream
	found    map[string]manifest.File
	folders  map[string]bool // that have new names
	isBackup bool
	manifest *manifest.Manifest
}

func (u *unpacker) take(header *tar.Header, contents io.Reader) error {
	name := path.Clean(header.Name)
	switch {
	case header.Typeflag == tar.TypeDir, header.Typeflag == tar.TypeXGlobalHeader:
		return nil
	case !filepath.IsLocal(name):
		return fmt.Errorf("%w: its member %q leads out of the folder", ErrBad, header.Name)
	case header.Typeflag == tar.TypeSymlink && name == linkedLog:
		return nil
	case name == firstName:
		u.isBackup = true
		return nil
	case name == manifestName:
		const maxManifestBytes = 256 << 20
		u.manifest = new(manifest.Manifest)
		if err := json.NewDecoder(io.LimitReader(contents, maxManifestBytes)).Decode(u.manifest); err != nil {
			return fmt.Errorf("%w: its manifest: %w", ErrBad, err)
		}
		return nil
	}
	to, err := u.place(name)
	if err != nil {
		return err
	}
	offset := int64(-1)
	if isSparse := len(header.PAXRecords["GNU.sparse.major"]+header.PAXRecords["GNU.sparse.size"]) > 0; header.Typeflag == tar.TypeReg && !isSparse && !u.in.isCompressed {
		offset = u.in.offset
	}
	switch {
	case header.Typeflag == tar.TypeLink && to != "":
		return u.copyEarlier(name, to, path.Clean(header.Linkname))
	case header.Typeflag == tar.TypeReg, header.Typeflag == tar.TypeGNUSparse:
		return u.write(name, to, contents, offset, header.Size)
	case to != "":
		return fmt.Errorf("%w: its member %s is a link or a device, and not a file (tar -h follows links)", ErrBad, name)
	}
	return nil
}

// makeRoom makes the folder for a file of that size. It refuses to fill the disk, on which a node may be running.
func makeRoom(path string, size int64) error {
	const smallBytes, mostLeftFree = 1 << 20, 2 << 30
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	disk, err := vfs.Default.GetDiskUsage(filepath.Dir(path))
	if err == nil && size > smallBytes && disk.AvailBytes < uint64(size)+min(disk.TotalBytes/20, mostLeftFree) {
		return fmt.Errorf("the disk of %s has too little room to unpack the backup: %d MiB are free", filepath.Dir(path), disk.AvailBytes>>20)
	}
	return err
}

// copyEarlier takes a hard link, which is how tar stores a file that it has met under another name.
func (u *unpacker) copyEarlier(name, to, earlier string) error {
	var from string
	if _, isFound := u.found[earlier]; isFound {
		from, _ = u.place(earlier) // It did not fail before.
	}
	var disk vfs.FS = vfs.Default
	if u.trial != nil {
		disk = u.trial
	}
	file, err := disk.Open(from)
	if err != nil {
		return fmt.Errorf("%w: its member %s is a link to %s, which has not been unpacked", ErrBad, name, earlier)
	}
	defer file.Close()
	return u.write(name, to, file, -1, u.found[earlier].Bytes)
}

func (u *unpacker) write(name, to string, contents io.Reader, offset, size int64) (err error) {
	sum := sha256.New()
	var out io.Writer = sum
	if to != "" && u.trial != nil {
		file := u.trial.lay(to, offset, size)
		defer file.Close()
		out = io.MultiWriter(sum, file)
	} else if to != "" {
		if err := makeRoom(to, size); err != nil {
			return err
		}
		var file vfs.File
		if file, err = create(to); err != nil {
			return err
		}
		u.folders[filepath.Dir(to)] = true
		defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
		out = io.MultiWriter(sum, file)
	}
	length, err := io.Copy(out, contents)
	u.found[name] = manifest.File{Name: name, Bytes: length, SHA256: hex.EncodeToString(sum.Sum(nil))}
	return err
}

const private fs.FileMode = 0o600

func create(path string) (vfs.File, error) {
	if err := os.WriteFile(path, nil, private); err != nil {
		return nil, err
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return background.File(file), nil
}

func (u *unpacker) check() error {
	m := u.manifest
	switch {
	case m == nil && u.isBackup:
		return fmt.Errorf("%w: it was cut short, and has no manifest", ErrBad)
	case len(u.found) == 0:
		return fmt.Errorf("%w: it has no files", ErrBad)
	case m == nil:
		return nil
	case m.Version != manifest.Version:
		return fmt.Errorf("other_format: the backup has version %d, and this release reads version %d; use the release that wrote it, %s", m.Version, manifest.Version, m.Release)
	}
	for _, want := range m.Files {
		if u.found[want.Name] != want {
			return fmt.Errorf("%w: %s is damaged or missing", ErrBad, want.Name)
		}
	}
	if len(u.found) != len(m.Files) {
		return fmt.Errorf("%w: it has %d files, and its manifest lists %d", ErrBad, len(u.found), len(m.Files))
	}
	return nil
}
