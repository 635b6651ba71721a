package savedbook

// This file keeps the bases of a checkpoint whose book is a delta. The first is a whole book, which a validator writes
// every few minutes anyway, as its snapshot. The others are some of its checkpoints since. Each is a hard link to that file, so
// it costs no write, and outlives the file's own name.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/book"
)

const basePrefix = "base-"

// A Base names an earlier book in a file of its own.
type Base struct {
	Arrivals uint64 // of the book
	Checksum uint32 // of a whole book's file, by NewChecksum, or the one that ends a checkpoint's
}

// A BaseFile is where a base is. The file must be synced, and never change. It may have been deleted.
type BaseFile struct {
	Base
	Path string
}

func (b Base) name() string { return fmt.Sprintf("%s%d-%08x", basePrefix, b.Arrivals, b.Checksum) }

// FilesOf is where bases are while the checkpoint has them.
func (f Folder) FilesOf(bases []Base) (files []BaseFile) {
	for _, b := range bases {
		files = append(files, BaseFile{b, f.path(b.name())})
	}
	return files
}

// link holds on to the draft's bases, up to the first whose file has gone. On a disk with no hard links it has none.
func (d *Draft) link(bases []BaseFile) {
	for _, base := range bases {
		name := durable.DraftName(d.store.path(checkpointName))
		if base.Arrivals == 0 || d.store.Disk.Link(base.Path, name) != nil {
			return
		}
		d.label.Bases, d.baseLinks = append(d.label.Bases, base.Base), append(d.baseLinks, name)
	}
}

// BaseArrivals says what the book that is written to the draft may leave out.
func (d *Draft) BaseArrivals() (arrivals []uint64) {
	for _, b := range d.label.Bases {
		arrivals = append(arrivals, b.Arrivals)
	}
	return arrivals
}

// commitBases must come before the checkpoint takes its place.
func (d *Draft) commitBases() error {
	for i, file := range d.store.FilesOf(d.label.Bases) {
		if err := d.store.Disk.Rename(d.baseLinks[i], file.Path); err != nil {
			return err
		}
	}
	return durable.SyncDirOn(d.store.Disk, d.store.Dir)
}

// NextBases is for the checkpoint after a draft that has been committed, whose book had so many arrivals and orders.
// They are the draft's own, and the draft too once as many orders have arrived since the last base as the book holds.
//
// A start reads each base whole, though the next checkpoint needs only the few orders in it that have lasted.
// So it is cheaper to write those again a few times.
func (d *Draft) NextBases(arrivals, orders uint64) []BaseFile {
	s, own := d.store, Base{arrivals, d.out.checksum.Sum32()}
	s.replacing.Lock()
	defer s.replacing.Unlock()
	files := s.FilesOf(d.label.Bases)
	hasRoom := len(files) > 0 && len(files) < book.MaxBases
	isOfUse := s.Label() == d.label && hasRoom && arrivals > files[len(files)-1].Arrivals+orders
	if isOfUse && s.Disk.Link(s.path(checkpointName), s.path(own.name())) == nil {
		return append(files, BaseFile{own, s.path(own.name())})
	}
	return files
}

// removeBasesBut deletes the bases of earlier checkpoints. If that fails, the next checkpoint tries again.
func (s *Store) removeBasesBut(kept []Base) {
	_ = s.remove(func(name string) bool {
		return strings.HasPrefix(name, basePrefix) && !slices.ContainsFunc(kept, func(b Base) bool { return b.name() == name })
	})
}

// readBases lends use the books of some bases. Damage to them overrides any error of use.
func (f Folder) readBases(bases []Base, use func([]io.Reader) error) error {
	var readers []*reader
	var books []io.Reader
	for i, base := range f.FilesOf(bases) {
		r, err := f.openFile(base.Path, i > 0)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		defer r.close()
		if i > 0 {
			r.skipToBook()
		}
		readers, books = append(readers, r), append(books, r.Reader)
	}
	useErr := use(books)
	for i, r := range readers {
		if sum, err := r.sum(); err != nil || sum != bases[i].Checksum {
			return errors.Join(fmt.Errorf("%w: the checksum of its base %d is wrong", ErrDamaged, i), err)
		}
	}
	return useErr
}

// skipToBook passes over a checkpoint's label and ledger. The checksum shows if they are damaged.
func (r *reader) skipToBook() {
	for key := true; r.err == nil; key = !key {
		length, err := binary.ReadUvarint(r)
		if key && length == 0 {
			return
		}
		_, skipErr := r.Discard(int(min(length, uint64(r.size))))
		r.err = cmp.Or(err, skipErr)
	}
}
