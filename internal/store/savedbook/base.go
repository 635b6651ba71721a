package savedbook

// This file keeps the base of a checkpoint whose book is a delta. A validator writes a whole book every few minutes
// anyway, as its snapshot. The base is a hard link to that file, so it costs no write, and outlives the snapshot if need be.

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

const basePrefix = "base-"

// A Base names a whole book in a file of its own. The zero Base is none.
type Base struct {
	Arrivals uint64 // of the book
	Checksum uint32 // of the file, by NewChecksum
}

// A BaseFile is where a base is. The file must be synced, and never change. It may have been deleted.
type BaseFile struct {
	Base
	Path string
}

func (b Base) name() string { return fmt.Sprintf("%s%d-%08x", basePrefix, b.Arrivals, b.Checksum) }

// FileOf is where a base is while the checkpoint has it.
func (s *Store) FileOf(b Base) BaseFile { return BaseFile{b, s.path(b.name())} }

// link holds on to a base for the draft. If its file has gone, or the disk has no hard links, the draft has no base.
func (d *Draft) link(base BaseFile) {
	name := durable.DraftName(d.store.path(checkpointName))
	if base.Arrivals > 0 && d.store.disk.Link(base.Path, name) == nil {
		d.label.Base, d.baseLink = base.Base, name
	}
}

// Base is what the book that is written to the draft may leave out.
func (d *Draft) Base() Base { return d.label.Base }

// commitBase must come before the checkpoint takes its place.
func (d *Draft) commitBase() error {
	if d.baseLink == "" {
		return nil
	}
	return durable.RenameOn(d.store.disk, d.baseLink, d.store.FileOf(d.label.Base).Path)
}

// removeBasesBut deletes the bases of earlier checkpoints. If that fails, the next checkpoint tries again.
func (s *Store) removeBasesBut(kept Base) {
	_ = s.remove(func(name string) bool { return strings.HasPrefix(name, basePrefix) && name != kept.name() })
}

// readBase lends use the bytes of a base, or nil if there is none. Damage to them overrides any error of use.
func (s *Store) readBase(b Base, use func(io.Reader) error) error {
	if b == (Base{}) {
		return use(nil)
	}
	file, err := s.disk.Open(s.FileOf(b).Path)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	defer file.Close()
	checksum := NewChecksum()
	useErr := use(io.TeeReader(file, checksum))
	if _, err := io.Copy(checksum, file); err != nil || checksum.Sum32() != b.Checksum {
		return errors.Join(fmt.Errorf("%w: the checksum of its base is wrong", ErrDamaged), err)
	}
	return useErr
}
