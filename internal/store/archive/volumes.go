package archive

// This file keeps the archive's large values in volumes. Their keys stay in the databases, with references for values.
// So whatever asks which heights are here never reads a volume, and never waits for a cold store.

import (
	"cmp"
	"errors"
	"math"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A class is the values of some key spaces, which are kept equally long and so share volumes.
type class struct {
	name   string
	spaces []byte // whose keys begin with a height
	// leastBytes is the size from which a value goes to a volume. That costs its write a second sync.
	leastBytes int
	lasts      bool // for as long as blocks do, and so moves to a cold store

	volumes *volume.Set
}

const blocksClass = "blocks"

var (
	// Receipts are left in the database, so that a withdrawal can be proved whatever becomes of a store.
	ledgerClasses = []class{{name: blocksClass, spaces: []byte{blockSpace, notesSpace, txsSpace}, leastBytes: 256, lasts: true}}
	bookClasses   = []class{
		{name: "outcomes", spaces: []byte{bookSpace, fetchedSpace, witnessedSpace}, leastBytes: 16 << 10},
		{name: "endings", spaces: []byte{endingsSpace}, leastBytes: 256, lasts: true},
	}
)

// openVolumes follows the opening of the database, whose lock is theirs too.
func (s *store) openVolumes(dir string, classes []class, options Options) error {
	for _, c := range classes {
		var newest unit.Height
		for _, space := range c.spaces {
			last, err := s.lastHeight(space)
			if err != nil {
				return err
			}
			newest = max(newest, last)
		}
		var err error
		c.volumes, err = volume.Open(filepath.Join(dir, "volumes", c.name), volume.Options{
			FS: cmp.Or(options.FS, vfs.Default), Store: options.Store, Name: c.name, Newest: uint64(newest),
		})
		if err != nil {
			return err
		}
		s.classes = append(s.classes, &c)
	}
	return nil
}

// classOf returns nil for a key whose value is always in the database.
func (s *store) classOf(key []byte) *class {
	for _, c := range s.classes {
		if slices.Contains(c.spaces, key[0]) {
			return c
		}
	}
	return nil
}

// takes reports whether a value belongs in a volume.
func (c *class) takes(value []byte) bool {
	return c != nil && (len(value) >= c.leastBytes || volume.IsRef(value))
}

// stow returns what the database is to hold for a value: the value itself, or a reference to it.
func (b *batch) stow(key, value []byte) []byte {
	c := b.store.classOf(key)
	if !c.takes(value) {
		if b.copiesSmall && c != nil && c.lasts && value != nil {
			b.appendTo(c, key, value)
		}
		return value
	}
	return b.appendTo(c, key, value)
}

// appendTo puts a value in a volume, and returns the reference to it.
func (b *batch) appendTo(c *class, key, value []byte) []byte {
	b.willSync(c)
	reference, err := c.volumes.Append(key, uint64(heightOf(key)), value)
	b.err = cmp.Or(b.err, err)
	return reference
}

// stowUrgently is stow for the parts of a Book that a vote waits for.
func (b *batch) stowUrgently(key []byte, parts ...[]byte) (stowed [][]byte) {
	c := b.store.classOf(key)
	large := slices.DeleteFunc(slices.Clone(parts), func(part []byte) bool { return !c.takes(part) })
	stowed = slices.Clone(parts)
	if len(large) == 0 {
		return stowed
	}
	b.willSync(c)
	references, err := c.volumes.AppendUrgently(key, uint64(heightOf(key)), large...)
	if b.err = cmp.Or(b.err, err); err != nil {
		return stowed
	}
	for i, part := range parts {
		if c.takes(part) {
			stowed[i], references = references[0], references[1:]
		}
	}
	return stowed
}

func (b *batch) willSync(c *class) {
	if !slices.Contains(b.appendedTo, c) {
		b.appendedTo = append(b.appendedTo, c)
	}
}

func (b *batch) syncVolumes() (err error) {
	for _, c := range b.appendedTo {
		err = cmp.Or(err, c.volumes.Sync())
	}
	return err
}

// resolve undoes stow. It may wait for the cold store, so the caller must hold no lock.
func (s *store) resolve(key, stowed []byte) ([]byte, error) {
	c := s.classOf(key)
	if c == nil || !volume.IsRef(stowed) {
		return stowed, nil
	}
	value, err := c.volumes.Read(stowed)
	if errors.Is(err, coldstore.ErrUnavailable) {
		if former := s.readFormer(c, key); former != nil {
			return former, nil
		}
	}
	if !errors.Is(err, volume.ErrDamaged) {
		return value, err
	}
	if still, getErr := s.getStowed(key); still == nil {
		return nil, getErr // It has been pruned meanwhile.
	}
	return nil, s.noteDamage(err)
}

// noteDamage has the node stop for an error that shows a volume to be damaged, as it would for a table.
func (s *store) noteDamage(err error) error {
	if !errors.Is(err, volume.ErrDamaged) {
		return err
	}
	s.found.Store(&err)
	return s.fault()
}

// sweep deletes the volumes of which no value is kept any more. It also seals any that has a value below a height,
// so that a later sweep can delete it.
func (s *store) sweep(c *class, sealBelow unit.Height) error {
	if err := c.volumes.SealBelow(uint64(sealBelow)); err != nil {
		return err
	}
	sealed := c.volumes.Sealed()
	s.awaitWrites() // A batch in hand may have references to them.
	var unused []volume.Sealed
	for _, v := range sealed {
		isUsed, err := s.hasAnyIn(c.spaces, v.Span)
		if err != nil {
			return err
		}
		if !isUsed {
			unused = append(unused, v)
		}
	}
	if len(unused) == 0 {
		return nil
	}
	err := s.use((*kv.DB).Sync) // Not every deletion of a key is synced.
	for _, v := range unused {
		if err == nil {
			err = c.volumes.Delete(v)
		}
	}
	return err
}

func (s *store) awaitWrites() {
	s.writes.Lock()
	defer s.writes.Unlock()
}

// hasAnyIn looks at all the spaces as they are at one moment, since a reference may pass from one to another.
func (s *store) hasAnyIn(spaces []byte, heights volume.Span) (found bool, err error) {
	err = s.use(func(db *kv.DB) error {
		it, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for i := 0; i < len(spaces) && !found && it.Error() == nil; i++ {
			it.SetBounds(numbered(spaces[i], heights.Low), []byte{spaces[i] + 1})
			found = it.First() && uint64(heightOf(it.Key())) <= heights.High
		}
		return it.Close()
	})
	return found, err
}

// sweepVolumes follows a pruning.
func (a *Archive) sweepVolumes() error {
	a.sweeping.Lock()
	defer a.sweeping.Unlock()
	for _, s := range []*store{a.ledgerStore, a.bookStore} {
		for _, c := range s.classes {
			var err error
			switch {
			case !c.lasts:
				err = s.sweep(c, math.MaxUint64)
			case a.keepBlocks != 0:
				err = s.sweep(c, a.Height()-min(a.keepBlocks/prunesPerKeep, a.Height()))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Usage says where the bytes of the archive's volumes are. Its Written counts the databases too.
func (a *Archive) Usage() (usage volume.Usage) {
	for _, s := range []*store{a.ledgerStore, a.bookStore} {
		usage.Written += s.db.WrittenBytes()
		for _, c := range s.classes {
			usage = usage.Plus(c.volumes.Usage())
		}
	}
	return usage
}
