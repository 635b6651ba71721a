package kv

// This file shows Pebble a database whose logs end where their first damage begins.

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// unlocked is a file system whose locks exclude nobody.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// shortenedLogs is a file system on which one log is cut short, and no later one exists.
type shortenedLogs struct {
	vfs.FS
	last   wal.NumWAL
	length int64
}

// upToDamage returns a view of files that changes none of them.
func upToDamage(files vfs.FS, dir string) (vfs.FS, error) {
	logs, err := wal.Scan(wal.Dir{FS: files, Dirname: dir})
	for _, log := range logs {
		if length, isWhole := readableLength(log); !isWhole {
			return shortenedLogs{FS: files, last: log.Num, length: length}, nil
		}
	}
	return files, err
}

func readableLength(log wal.LogicalLog) (length int64, isWhole bool) {
	records := log.OpenForRead()
	defer records.Close()
	for {
		if _, offset, err := records.NextRecord(); err != nil {
			return offset.Physical, errors.Is(err, io.EOF)
		}
	}
}

func (s shortenedLogs) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		number, _, isLog := wal.ParseLogFilename(name)
		return isLog && number > s.last
	}), err
}

func (s shortenedLogs) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.Open(path, options...)
	number, _, isLog := wal.ParseLogFilename(s.PathBase(path))
	if err != nil || !isLog || number != s.last {
		return f, err
	}
	return shortenedFile{File: f, start: io.LimitReader(f, s.length)}, nil
}

type shortenedFile struct {
	vfs.File
	start io.Reader
}

func (f shortenedFile) Read(b []byte) (int, error) { return f.start.Read(b) }
