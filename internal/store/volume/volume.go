package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

var (
	// ErrDamaged is wrapped by an error that shows the bytes on the node's own disk to be wrong or missing.
	ErrDamaged = errors.New("a volume is damaged")
	// ErrOtherVersion says that a volume was written by a release that lays them out differently.
	ErrOtherVersion = errors.New("other_format")
)

// Options say how a Set is opened.
type Options struct {
	FS vfs.FS // nil means the real disk
	// Store, if it is set, is where volumes may move to. They have Name before their own names there.
	Store *coldstore.Store
	Name  string
	// Newest is the highest position to which the owner has any reference. A volume that a crash has left unsealed
	// is taken to span all up to that.
	Newest uint64
}

// A Set is the volumes of one folder. It is safe for concurrent use. Its owner must see to it that no other has it open.
type Set struct {
	Options
	dir     string
	closed  context.Context
	close   context.CancelFunc
	decoder func() *zstd.Decoder
	written atomic.Uint64
	downAt  atomic.Pointer[time.Time] // when the store was last found to be down: see lost.go
	walks   walks

	writer

	mu      sync.Mutex
	volumes map[id]*volume
}

// A volume's fields belong to the lock of its Set. Its size and span are fixed once it is sealed.
type volume struct {
	id         id
	size       int64
	span       Span
	isPinned   bool   // It must stay as it is: it is open, or was found damaged.
	isStored   bool   // and no longer here
	isReplaced bool   // see replaced.go
	hash       uint64 // the start of its SHA-256, if it is stored
	loss       loss
	doubt      doubt
}

// Open changes nothing on disk. The folder is made for the first value.
func Open(dir string, options Options) (*Set, error) {
	s := &Set{Options: options, dir: dir, volumes: map[id]*volume{}}
	s.FS = cmp.Or(s.FS, vfs.Default)
	s.decoder = sync.OnceValue(newDecoder)
	s.encoder = sync.OnceValue(newEncoder)
	names, err := s.FS.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names) // A marker comes before its volume, which a crash may have left, and which then moves again.
	for _, name := range names {
		if v, ok := parseMarker(name); ok {
			s.volumes[v.id] = v
		} else if v, ok := parseID(strings.TrimSuffix(name, localSuffix)); ok && strings.HasSuffix(name, localSuffix) {
			if s.volumes[v], err = s.describe(v); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range names {
		if r, ok := parseBadPart(name); ok {
			s.changeLoss(r.volume, func(l *loss) { l.badPart = r })
		}
	}
	s.recallReplaced(names)
	s.closed, s.close = context.WithCancel(context.Background())
	return s, nil
}

func newDecoder() *zstd.Decoder {
	const atOnce = 4
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(atOnce), zstd.WithDecodeAllCapLimit(true)) // fails only for a bad option
	return decoder
}

func (s *Set) path(v id) string { return s.FS.PathJoin(s.dir, v.String()+localSuffix) }

// describe reads the two ends of a volume that is here.
func (s *Set) describe(name id) (*volume, error) {
	file, err := s.FS.Open(s.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	v := &volume{id: name, size: info.Size(), span: Span{0, s.Newest}}
	if v.size < headerBytes+trailerBytes {
		return v, nil
	}
	header := make([]byte, headerBytes)
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	}
	span, _, isSealed, err := trailerOf(file, v.size)
	if !isSealed {
		return v, err
	}
	v.span = span
	// A version is believed only with a checksum. Otherwise the reads, which have hashes, show whether the volume is of use.
	if found := header[len(magic)]; string(header[:len(magic)]) == magic && found != version {
		if _, err := checkedHash(file, v.size); !errors.Is(err, ErrDamaged) {
			return nil, cmp.Or(err, fmt.Errorf("%w: %s has version %d, and this release reads version %d", ErrOtherVersion, s.path(name), found, version))
		}
	}
	return v, nil
}

func trailerOf(file io.ReaderAt, size int64) (span Span, crc uint32, isSealed bool, err error) {
	if size < headerBytes+trailerBytes {
		return span, 0, false, nil
	}
	trailer := make([]byte, trailerBytes)
	if n, err := file.ReadAt(trailer, size-trailerBytes); n < trailerBytes {
		return span, 0, false, err
	}
	span, crc, isSealed = readTrailer(trailer)
	return span, crc, isSealed, nil
}

// Close seals the open volume, and ends the reads that are waiting for the store.
func (s *Set) Close() error {
	s.close()
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.seal()
	s.failure = fs.ErrClosed
	return err
}

// lookUp returns a copy of what is known of a volume.
func (s *Set) lookUp(name id) (v volume, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.volumes[name]; known != nil {
		return *known, true
	}
	return v, false
}

// Read returns the value of a reference that Append gave. Its error may wrap ErrDamaged, or be coldstore.ErrUnavailable.
func (s *Set) Read(reference []byte) ([]byte, error) {
	r, ok := decodeRef(reference)
	v, found := s.lookUp(r.volume)
	if !ok || !found || r.offset > v.size-int64(r.length) {
		return nil, fmt.Errorf("%w: %s is missing or too short", ErrDamaged, s.path(r.volume))
	}
	compressed, err := s.readCompressed(v, r)
	if err != nil {
		return nil, err
	}
	value, err := s.decoder().DecodeAll(compressed, make([]byte, 0, r.rawLength))
	if err != nil || len(value) != int(r.rawLength) {
		return nil, fmt.Errorf("%w: the value at %d of %s does not decompress", ErrDamaged, r.offset, s.path(r.volume))
	}
	return value, nil
}

func (s *Set) readCompressed(v volume, r ref) ([]byte, error) {
	if !v.isStored {
		compressed, err := s.readHere(r)
		if v, _ = s.lookUp(r.volume); err == nil || !v.isStored { // or else it has moved meanwhile
			return compressed, err
		}
	}
	if s.Store == nil {
		return nil, coldstore.ErrUnavailable
	}
	compressed, err := s.readStored(v, r)
	if isBusy(err) {
		s.noteDoubt(r)
		return nil, coldstore.ErrUnavailable
	}
	return compressed, err
}

func (s *Set) readHere(r ref) ([]byte, error) {
	path := s.path(r.volume)
	file, err := s.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	compressed := make([]byte, r.length)
	if _, err := file.ReadAt(compressed, r.offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if digestOf(compressed) != r.digest {
		return nil, fmt.Errorf("%w: the value at %d of %s fails its hash", ErrDamaged, r.offset, path)
	}
	return compressed, nil
}

// Usage is where the bytes of some volumes are.
type Usage struct {
	Local, Stored uint64
	Written       uint64 // since they were opened
	Lost          int    // how many the store has been found to have lost, in whole or in part
}

// Plus adds two usages.
func (u Usage) Plus(v Usage) Usage {
	return Usage{u.Local + v.Local, u.Stored + v.Stored, u.Written + v.Written, u.Lost + v.Lost}
}

// Usage never waits for the disk.
func (s *Set) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := Usage{Written: s.written.Load()}
	for _, v := range s.volumes {
		if v.isLost() {
			u.Lost++
		}
		if v.isStored {
			u.Stored += uint64(v.size)
		} else {
			u.Local += uint64(v.size)
		}
	}
	return u
}
