package coldstore

// This file puts a file in the store, and proves that it is there.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/background"
)

const (
	// A file has leastTransferTime to go either way, and as much more as it needs at slowestRate bytes a second.
	leastTransferTime = time.Minute
	slowestRate       = 256 << 10
	// A file that the store has taken twice, and does not give back, waits so long before each further upload.
	// The wait doubles, since a bucket may keep every upload as a version that nobody can delete.
	leastUploadWait = 10 * time.Second
	mostUploadWait  = 6 * time.Hour
)

// A syncer is a Backend that can give back a file which would not yet survive a loss of power.
type syncer interface{ Sync(name string) error }

// An upload is the record of a file that the store has taken and not yet given back.
type upload struct {
	notBefore time.Time
	nextWait  time.Duration
}

// Save returns nil once the expected store has given back the very bytes of content under that name, whose SHA-256 is hash.
// Otherwise it returns ErrUnavailable. One name must never stand for two contents. Once Save has returned, content is not read.
func (s *Store) Save(ctx context.Context, name string, content *io.SectionReader, hash []byte) error {
	return s.save(ctx, name, content, hash, s.identify)
}

// save calls identify before and after it touches the file, since a mount can come or go at any time.
func (s *Store) save(ctx context.Context, name string, content *io.SectionReader, hash []byte, identify func(context.Context) error) error {
	allowed := leastTransferTime + time.Duration(content.Size()/slowestRate)*time.Second
	lent := &loan{file: content}
	defer lent.end()
	err := within(ctx, 3*allowed, s.saving, func(ctx context.Context) error {
		if err := identify(ctx); err != nil {
			return err
		}
		if err := s.putIfLacking(ctx, name, io.NewSectionReader(lent, 0, content.Size()), hash); err != nil {
			return err
		}
		if backend, ok := s.backend.(syncer); ok {
			if err := backend.Sync(name); err != nil {
				return err
			}
		}
		return identify(ctx)
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return s.note("save", name, err, &s.status.SaveError, &s.status.SavedBytes, content.Size())
}

// putIfLacking reads first: the file may be there from before a crash, and a bucket may forbid writing a name twice.
// Its caller must hold the place in s.saving.
func (s *Store) putIfLacking(ctx context.Context, name string, content *io.SectionReader, hash []byte) error {
	err := s.readBack(ctx, name, content.Size(), hash)
	if last := s.uploads[name]; err != nil && ctx.Err() == nil && !time.Now().Before(last.notBefore) {
		if err := s.backend.Put(ctx, name, content); err != nil {
			return err
		}
		s.uploads[name] = upload{time.Now().Add(last.nextWait), min(max(2*last.nextWait, leastUploadWait), mostUploadWait)}
		err = s.readBack(ctx, name, content.Size(), hash)
	}
	if err == nil {
		delete(s.uploads, name)
	}
	return err
}

// A loan lets a backend read a file until the loan ends. A Put that was given up may still be running when its caller closes the file.
type loan struct {
	mu   sync.RWMutex
	file io.ReaderAt
}

func (l *loan) ReadAt(p []byte, offset int64) (int, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.file == nil {
		return 0, fs.ErrClosed
	}
	return l.file.ReadAt(p, offset)
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file = nil
}

var errWrongBytes = errors.New("it gives other bytes than it was given")

func (s *Store) readBack(ctx context.Context, name string, size int64, hash []byte) error {
	stored, err := s.backend.Get(ctx, name, 0, size)
	if err != nil {
		return err
	}
	defer stored.Close()
	sum := sha256.New()
	if _, err := io.CopyN(background.Writer(sum), stored, size); err != nil {
		return err
	}
	if !bytes.Equal(sum.Sum(nil), hash) {
		return errWrongBytes
	}
	return nil
}
