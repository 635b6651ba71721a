package savedbook

// This file reads a checkpoint.

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A reader goes through the file of a checkpoint or a base, up to any checksum at its end.
type reader struct {
	*bufio.Reader
	file     vfs.File
	size     int64       // without the checksum
	checksum hash.Hash32 // of all that has been read ahead
	ahead    *aheadReader
	err      error // the first that frame met
}

func (f Folder) openFile(path string, endsInChecksum bool) (*reader, error) {
	file, err := f.Disk.Open(path, vfs.RandomReadsOption) // See ahead.go.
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
	r.ahead = readAhead(io.TeeReader(io.NewSectionReader(file, 0, r.size), r.checksum), r.size)
	r.Reader = bufio.NewReader(r.ahead)
	return r, nil
}

func (r *reader) close() {
	r.ahead.stop()
	_ = r.file.Close() // It was only read.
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

// sum passes over the rest of the file, and returns the checksum of all of it.
func (r *reader) sum() (uint32, error) {
	_, err := io.Copy(io.Discard, r)
	return r.checksum.Sum32(), err
}

// verify checks the checksum at the end of the file.
func (r *reader) verify() error {
	got, err := r.sum()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	want := make([]byte, crc32.Size)
	if n, err := r.file.ReadAt(want, r.size); n < len(want) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if got != binary.BigEndian.Uint32(want) {
		return fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	return nil
}

// ReadLabel returns nil if there is no checkpoint, or its label is damaged.
func (f Folder) ReadLabel() (*Label, error) {
	r, err := f.openFile(f.path(checkpointName), true)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer r.close()
	label, err := r.label()
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return label, err
}

// Read returns the ledger of the checkpoint, which must have that root. It gives restore the book's bytes, which it
// must read whole, and those of its bases. Nothing that restore makes of them may be used unless Read returns no error.
func (f Folder) Read(g *genesis.Genesis, root unit.Hash, restore func(bases []io.Reader, book io.Reader) error) (*ledger.State, error) {
	r, err := f.openFile(f.path(checkpointName), true)
	if err != nil {
		return nil, err
	}
	defer r.close()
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
	restoreErr := f.readBases(label.Bases, func(bases []io.Reader) error { return restore(bases, r) })
	if err := loading.Wait(); err != nil {
		return nil, err
	}
	if restoreErr != nil {
		// The checksum tells damage from what restore cannot read for another reason, such as a later version.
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
