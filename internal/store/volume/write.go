package volume

// This file appends to the one volume of a Set that is open.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// fullBytes is the size at which a volume is sealed. It goes to a store in one request.
const fullBytes = 256 << 20

type writer struct {
	encoder func() *zstd.Encoder

	writing  sync.Mutex // is taken before the Set's other lock
	open     *volume    // or nil
	file     vfs.File
	crc      uint32 // of the file so far
	frame    []byte // what is yet to be written of the values in hand
	room     []byte // see compress
	unsynced bool
	failure  error // After one, nothing more is written: what a failed sync has dropped, a later one would not report.
}

// Append adds a value and returns the reference to it, which must not be made durable before Sync has returned.
func (s *Set) Append(key []byte, position uint64, value []byte) (reference []byte, err error) {
	references, err := s.appendBy(vfs.File.Write, key, position, value)
	if err != nil {
		return nil, err
	}
	return references[0], nil
}

// AppendUrgently is Append for some values that a vote waits for. It leaves the disk no time for others.
func (s *Set) AppendUrgently(key []byte, position uint64, values ...[]byte) (references [][]byte, err error) {
	return s.appendBy(background.WriteUrgently, key, position, values...)
}

type writeFunc func(vfs.File, []byte) (int, error)

func (s *Set) appendBy(write writeFunc, key []byte, position uint64, values ...[]byte) (references [][]byte, err error) {
	for _, value := range values {
		if len(value) > MaxValueBytes {
			return nil, fmt.Errorf("a value of %d bytes is too large for a volume", len(value))
		}
	}
	err = s.write(func() error {
		if s.open == nil {
			if err := s.begin(position); err != nil {
				return err
			}
		}
		span := Span{min(s.open.span.Low, position), max(s.open.span.High, position)}
		s.frame = s.frame[:0]
		for i, pieces := range s.compress(values) { // After a failure the room is never used again.
			r, err := s.writeValue(write, key, pieces, span)
			if err != nil {
				return err
			}
			r.rawLength = uint32(len(values[i]))
			references = append(references, r.encode())
		}
		if err := s.extend(write, s.frame, span); err != nil || s.open.size < fullBytes {
			return err
		}
		return s.seal()
	})
	return references, err
}

// writeValue writes each step's worth of pieces as soon as it has them, and leaves the rest in the frame.
func (s *Set) writeValue(write writeFunc, key []byte, pieces []*piece, span Span) (ref, error) {
	s.frame = wire.AppendBytes(s.frame, key)
	r, hash := ref{volume: s.open.id, offset: s.open.size + int64(len(s.frame))}, sha256.New()
	for _, p := range pieces {
		if len(s.frame) > background.StepBytes {
			if err := s.extend(write, s.frame, span); err != nil {
				return r, err
			}
			s.frame = s.frame[:0]
		}
		compressed := p.await()
		hash.Write(compressed)
		s.frame, r.length = append(s.frame, compressed...), r.length+uint32(len(compressed))
	}
	r.digest = digest(hash.Sum(nil))
	return r, nil
}

// Sync makes all that has been appended durable.
func (s *Set) Sync() error {
	return s.write(func() error {
		if !s.unsynced {
			return nil
		}
		s.unsynced = false
		return s.file.SyncData()
	})
}

// SealBelow seals the open volume if it has any value below a position.
func (s *Set) SealBelow(position uint64) error {
	return s.write(func() error {
		if s.open == nil || s.open.span.Low >= position {
			return nil
		}
		return s.seal()
	})
}

func (s *Set) write(change func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.failure == nil {
		s.failure = change()
	}
	return s.failure
}

func (s *Set) begin(position uint64) (err error) {
	if err := s.makeFolder(s.dir); err != nil {
		return err
	}
	v := &volume{id: newID(), span: Span{position, position}, isPinned: true}
	if s.file, err = s.FS.Create(s.path(v.id), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	s.open, s.file, s.crc = v, background.File(s.file), 0
	s.mu.Lock()
	s.volumes[v.id] = v
	s.mu.Unlock()
	return errors.Join(s.extend(vfs.File.Write, append([]byte(magic), version), v.span), durable.SyncDirOn(s.FS, s.dir))
}

// makeFolder syncs the two names that may be new: the folder's own, and its parent's.
func (s *Set) makeFolder(dir string) error {
	parent := s.FS.PathDir(dir)
	if err := s.FS.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(durable.SyncDirOn(s.FS, parent), durable.SyncDirOn(s.FS, s.FS.PathDir(parent)))
}

// extend writes to the open volume, which then has that span.
func (s *Set) extend(write writeFunc, b []byte, span Span) error {
	s.crc = crc32.Update(s.crc, castagnoli, b) // first, since a file may change what it is given
	s.unsynced = true
	if _, err := write(s.file, b); err != nil {
		return err
	}
	s.written.Add(uint64(len(b)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open.size += int64(len(b))
	s.open.span = span
	return nil
}

// seal needs the lock of writing. After a failure it only closes the file, which is left as a crash would leave it.
func (s *Set) seal() (err error) {
	v := s.open
	if v == nil {
		return nil
	}
	if s.failure == nil {
		err = errors.Join(s.extend(vfs.File.Write, appendTrailer(nil, v.span, s.crc), v.span), s.file.Sync())
	}
	err = errors.Join(err, s.file.Close())
	s.open, s.file, s.unsynced = nil, nil, false
	s.mu.Lock()
	defer s.mu.Unlock()
	v.isPinned = err != nil || s.failure != nil // Its size is then not known, so it must not move before the next start.
	return err
}
