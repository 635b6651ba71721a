package savedbook

// A checkpoint's file is a series of frames, each a length and so many bytes: the label, the label's hash, a key and
// a value for each record of the ledger, and an empty one. Then comes the book, and last the CRC-32C of all before.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	version = 1

	bufferBytes = 256 << 10
)

// ErrDamaged says that a checkpoint's bytes are not those that were written.
var ErrDamaged = errors.New("the saved book is damaged")

// ErrOtherVersion says that a checkpoint is as it was written, by a release that lays it out differently.
var ErrOtherVersion = errors.New("other_format")

// NewChecksum begins the checksum of a checkpoint or of a base.
func NewChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

func (l *Label) encode() []byte {
	b := wire.AppendUint(wire.AppendUint(nil, uint8(version)), l.Height)
	b = wire.AppendInt(append(b, l.Ledger[:]...), l.Time)
	b = wire.AppendList(b, l.Cut)
	for _, base := range l.Bases {
		b = wire.AppendUint(wire.AppendUint(b, base.Arrivals), base.Checksum)
	}
	return b
}

func decodeLabel(encoded []byte) (*Label, error) {
	l, r := new(Label), wire.NewReader(encoded)
	if v := wire.Uint[uint8](r); v != version {
		return nil, fmt.Errorf("%w: it has version %d, and this release reads version %d; run the release that wrote it", ErrOtherVersion, v, version)
	}
	l.Height = wire.Uint[unit.Height](r)
	r.Fill(l.Ledger[:])
	l.Time = wire.Int[unit.Time](r)
	l.Cut = wire.List[block.Tip](r, genesis.MaxValidators)
	for len(r.Rest()) > 0 && r.Err() == nil {
		l.Bases = append(l.Bases, Base{Arrivals: wire.Uint[uint64](r), Checksum: wire.Uint[uint32](r)})
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return l, nil
}

// A Draft is a checkpoint that is being written. The caller writes the book to it, may then call Commit, and must call Close.
// It belongs to one goroutine at a time.
type Draft struct {
	*bufio.Writer // keeps its first error, which Commit returns

	store     *Store
	label     *Label
	state     *ledger.State
	out       *draftFile
	baseLinks []string
}

// A draftFile sums what goes to the disk.
type draftFile struct {
	ctx      context.Context
	file     *durable.Draft
	checksum hash.Hash32
	copied   []byte // The file may change what it is given.
}

func (f *draftFile) Write(b []byte) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	f.checksum.Write(b)
	f.copied = append(f.copied[:0], b...)
	return f.file.Write(f.copied)
}

// Begin starts the checkpoint of a height, at which the ledger is state. Writes to it fail once ctx has ended.
// The draft has those bases if it can.
func (s *Store) Begin(ctx context.Context, height unit.Height, state *ledger.State, bases []BaseFile) (*Draft, error) {
	return s.begin(ctx, height, state, bases, func(w io.Writer) io.Writer { return w })
}

// BeginInBackground is Begin for a checkpoint that nobody waits for yet. Its writing gives way to all other work,
// except while isUrgent, which may be nil, reports true.
func (s *Store) BeginInBackground(ctx context.Context, height unit.Height, state *ledger.State, bases []BaseFile, isUrgent func() bool) (*Draft, error) {
	return s.begin(ctx, height, state, bases, func(w io.Writer) io.Writer { return background.FileWriter(w, isUrgent) })
}

func (s *Store) begin(ctx context.Context, height unit.Height, state *ledger.State, bases []BaseFile, paced func(io.Writer) io.Writer) (*Draft, error) {
	file, err := durable.NewDraftOn(s.disk, s.path(checkpointName))
	if err != nil {
		return nil, err
	}
	out := &draftFile{ctx: ctx, file: file, checksum: NewChecksum()}
	label := &Label{Height: height, Ledger: state.Root(), Time: state.Time(), Cut: state.Cut()}
	d := &Draft{Writer: bufio.NewWriterSize(paced(out), bufferBytes), store: s, label: label, state: state, out: out}
	d.link(bases)

	labelHash := unit.Sum(label.encode())
	d.frame(label.encode())
	d.frame(labelHash[:])
	state.Changes(nil, func(key, value []byte) {
		d.frame(key)
		d.frame(value)
	})
	d.frame(nil)
	return d, nil
}

func (d *Draft) frame(b []byte) {
	_, _ = d.Write(wire.AppendBytes(d.AvailableBuffer(), b))
}

// Commit makes the draft the checkpoint, unless there is a later one, and so frees the cuts up to its height.
// When it returns, a loss of power cannot undo that.
func (d *Draft) Commit() error {
	if err := d.Flush(); err != nil {
		return err
	}
	if _, err := d.out.file.Write(d.out.checksum.Sum(nil)); err != nil {
		return err
	}
	s := d.store
	if s.AwaitBlock != nil {
		if err := s.AwaitBlock(d.out.ctx, d.label.Height, d.state); err != nil {
			return err
		}
	}
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if current := s.Label(); current != nil && current.Height > d.label.Height {
		return nil
	}
	if err := d.commitBases(); err != nil {
		return err
	}
	if err := d.out.file.Commit(); err != nil {
		return err
	}
	s.setCurrent(d.label)
	s.removeBasesBut(d.label.Bases)
	return nil
}

// Close deletes the draft, unless it has become the checkpoint. If that fails, the next Open does it.
func (d *Draft) Close() {
	d.out.file.Close()
	for _, name := range d.baseLinks {
		_ = d.store.disk.Remove(name)
	}
}

// A reader goes through the file of a checkpoint or a base, up to any checksum at its end.
type reader struct {
	*bufio.Reader
	file     vfs.File
	size     int64 // without the checksum
	checksum hash.Hash32
	err      error // the first that frame met
}

func (s *Store) openFile(path string, endsInChecksum bool) (*reader, error) {
	file, err := s.disk.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := &reader{file: file, size: info.Size(), checksum: NewChecksum()}
	if endsInChecksum {
		r.size = max(r.size-crc32.Size, 0)
	}
	r.Reader = bufio.NewReaderSize(io.TeeReader(io.NewSectionReader(file, 0, r.size), r.checksum), bufferBytes)
	return r, nil
}

// frame returns the next frame, or nil once there has been an error.
func (r *reader) frame() []byte {
	if r.err != nil {
		return nil
	}
	length, err := binary.ReadUvarint(r)
	if err != nil || length > uint64(r.size) {
		r.err = errors.Join(fmt.Errorf("%w: a frame has no length that fits", ErrDamaged), err)
		return nil
	}
	frame := make([]byte, length)
	if _, err := io.ReadFull(r, frame); err != nil {
		r.err = fmt.Errorf("%w: %w", ErrDamaged, err)
		return nil
	}
	return frame
}

func (r *reader) label() (*Label, error) {
	encoded := r.frame()
	want := r.frame()
	if got := unit.Sum(encoded); r.err != nil || !bytes.Equal(got[:], want) {
		return nil, errors.Join(fmt.Errorf("%w: its label does not have its hash", ErrDamaged), r.err)
	}
	return decodeLabel(encoded)
}

// records yields the ledger's keys and values.
func (r *reader) records(yield func(key, value []byte) bool) {
	for key := r.frame(); len(key) > 0; key = r.frame() {
		if !yield(key, r.frame()) {
			return
		}
	}
}

// verify checks the checksum, once all has been read.
func (r *reader) verify() error {
	want := make([]byte, crc32.Size)
	if n, err := r.file.ReadAt(want, r.size); n < len(want) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if !bytes.Equal(r.checksum.Sum(nil), want) {
		return fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	return nil
}

func (s *Store) readLabel() (*Label, error) {
	r, err := s.openFile(s.path(checkpointName), true)
	if err != nil {
		return nil, err
	}
	defer r.file.Close()
	return r.label()
}

// Read returns the ledger of the checkpoint, which must have that root. It gives restore the book's bytes, which it
// must read whole, and those of its bases. Nothing that restore makes of them may be used unless Read returns no error.
func (s *Store) Read(g *genesis.Genesis, root unit.Hash, restore func(bases []io.Reader, book io.Reader) error) (*ledger.State, error) {
	r, err := s.openFile(s.path(checkpointName), true)
	if err != nil {
		return nil, err
	}
	defer r.file.Close()
	label, err := r.label()
	if err != nil {
		return nil, err
	}
	// With a million accounts the ledger takes seconds to build, so that runs beside the reading of the book.
	var records [][2][]byte
	for key, value := range r.records {
		records = append(records, [2][]byte{key, value})
	}
	if r.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, r.err)
	}
	var state *ledger.State
	var loading errgroup.Group
	loading.Go(func() (err error) {
		state, err = loadLedger(g, root, records)
		return err
	})
	restoreErr := s.readBases(label.Bases, func(bases []io.Reader) error { return restore(bases, r) })
	if err := loading.Wait(); err != nil {
		return nil, err
	}
	if restoreErr != nil {
		// The checksum tells damage from what restore cannot read for another reason, such as a later version.
		_, _ = io.Copy(io.Discard, r) // If this fails, so does the checksum.
		return nil, cmp.Or(r.verify(), restoreErr)
	}
	if err := r.verify(); err != nil {
		return nil, err
	}
	return state, nil
}

// loadLedger builds the ledger of some keys and values, which must have that root.
func loadLedger(g *genesis.Genesis, root unit.Hash, records [][2][]byte) (*ledger.State, error) {
	state, err := ledger.Load(g, func(yield func(key, value []byte) bool) {
		for _, record := range records {
			if !yield(record[0], record[1]) {
				return
			}
		}
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if state.Root() != root {
		return nil, fmt.Errorf("%w: its ledger has the root %v, and not %v", ErrDamaged, state.Root(), root)
	}
	return state, nil
}
