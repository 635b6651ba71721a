package savedbook

// A checkpoint's file is a series of frames, each a length and so many bytes: the label, the label's hash, a key and
// a value for each record of the ledger, and an empty one. Then comes the book, and last the CRC-32C of all before.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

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
	file, err := durable.NewDraftOn(s.Disk, s.path(checkpointName))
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
		_ = d.store.Disk.Remove(name)
	}
}
