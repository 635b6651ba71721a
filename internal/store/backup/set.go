package backup

// This file gathers the files of a backup, and writes them.

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

// A Set is files as they were when each was added, by their names in a backup. It keeps them open, so their owners may
// go on to delete them, replace them or append to them, but not to write over them. It belongs to one goroutine.
type Set struct{ files map[string]openFile }

type openFile struct {
	*os.File
	info   fs.FileInfo
	length int64
}

// NewSet returns an empty Set, which the caller must close.
func NewSet() *Set { return &Set{files: map[string]openFile{}} }

// Close lets go of the files.
func (s *Set) Close() {
	for _, f := range s.files {
		_ = f.Close() // It was only read.
	}
	clear(s.files)
}

// Add adds the file at a path, in the place of any that has that name.
func (s *Set) Add(name, path string) error { return s.AddStart(name, path, -1) }

// AddStart is Add for so many of a file's first bytes, or for all if length is negative.
func (s *Set) AddStart(name, path string, length int64) error {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && uint64(len(s.files)) > limit.Cur/2 {
		return fmt.Errorf("there are over %d files, and a backup may open only half as many as the process may: raise LimitNOFILE", len(s.files))
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if length < 0 {
		length = info.Size()
	}
	s.put(name, openFile{file, info, length})
	return nil
}

func (s *Set) put(name string, f openFile) {
	if old, isThere := s.files[name]; isThere {
		_ = old.Close() // It was only read.
	}
	s.files[name] = f
}

// AddFolder adds the files in dir and below it, under that name. It follows links. It passes over the files and folders
// for whose names in the backup skip returns true, and any that are deleted meanwhile.
func (s *Set) AddFolder(name, dir string, skip func(name string) bool) error {
	entries, err := os.ReadDir(dir)
	if isGone(dir, err) {
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		name, file := path.Join(name, entry.Name()), filepath.Join(dir, entry.Name())
		if skip(name) {
			continue
		}
		info, err := os.Stat(file)
		if err == nil && info.IsDir() {
			err = s.AddFolder(name, file, skip)
		} else if err == nil && info.Mode().IsRegular() {
			err = s.Add(name, file)
		}
		if err != nil && !isGone(file, err) {
			return err
		}
	}
	return nil
}

// isGone tells a file that is absent from a link to one, such as a store on a disk that is not mounted.
func isGone(path string, err error) bool {
	if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	_, notLink := os.Readlink(path)
	return notLink != nil
}

// AddMoment is AddFolder for files that depend on one another. They are all as they were at one moment.
func (s *Set) AddMoment(name, dir string, skip func(name string) bool) error {
	const tries = 100
	last := NewSet()
	defer func() { last.Close() }()
	for try := range tries {
		next := NewSet()
		err := next.AddFolder(name, dir, skip)
		isStill := maps.EqualFunc(last.files, next.files, func(a, b openFile) bool { return os.SameFile(a.info, b.info) })
		last.Close()
		last = next
		if err != nil {
			return err
		}
		if try > 0 && isStill {
			for name, f := range last.files {
				s.put(name, f)
			}
			clear(last.files)
			return nil
		}
	}
	return fmt.Errorf("the files in %s never stay as they are", dir)
}

// Write writes the backup. It completes the manifest, and gives way to other users of the disk and the cores.
func (s *Set) Write(w io.Writer, m *manifest.Manifest) error {
	out := tar.NewWriter(w)
	begin := func(name string, size int64) error {
		return out.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600, ModTime: m.Taken})
	}
	if err := begin(firstName, 0); err != nil {
		return err
	}
	m.Version, m.Files = manifest.Version, nil
	sum := sha256.New()
	paced := background.Writer(io.MultiWriter(out, sum))
	var contents background.Reader
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		f := s.files[name]
		if err := begin(name, f.length); err != nil {
			return err
		}
		sum.Reset()
		contents.From = f
		if _, err := io.CopyN(paced, &contents, f.length); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		m.Files = append(m.Files, manifest.File{Name: name, Bytes: f.length, SHA256: hex.EncodeToString(sum.Sum(nil))})
		_ = f.Close() // If its owner has deleted it, this frees its room.
	}
	text, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	if err := begin(manifestName, int64(len(text))); err != nil {
		return err
	}
	_, err = out.Write(text)
	return errors.Join(err, out.Close())
}
