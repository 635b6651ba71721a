package volume

// This file takes sealed volumes off the disk: it deletes those that are no longer needed, and moves old ones to the store.
// Only one goroutine may be doing either to a Set.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// A Sealed is a volume that will get no more values.
type Sealed struct {
	Span
	id id
}

// Sealed lists them, oldest first, whether they are here or in the store.
func (s *Set) Sealed() (all []Sealed) {
	for _, v := range s.sorted(func(v *volume) bool { return !v.isPinned }) {
		all = append(all, Sealed{v.span, v.id})
	}
	return all
}

// Delete is for a volume to which no reference is left, nor could come back in a crash. A copy in the store stays there.
func (s *Set) Delete(sealed Sealed) error {
	v, found := s.lookUp(sealed.id)
	if !found {
		return nil
	}
	for _, name := range []string{v.id.String() + localSuffix, v.markerName(), v.loss.badPart.badPartName(), v.id.String() + replacedSuffix} {
		if err := s.FS.Remove(s.FS.PathJoin(s.dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.volumes, v.id)
	return nil
}

// nameInStore has the content's hash in it. A copy of a node's folder may hold a volume cut short or damaged, and must
// not put that in the place of the true one.
func (s *Set) nameInStore(v volume) string {
	return fmt.Sprintf("%s/%v-%016x%s", s.Name, v.id, v.hash, localSuffix)
}

// MoveBelow moves to the store every sealed volume whose values are all below a position.
// It drops each only after reading it back. It stops at the first that fails, which then stays here.
// One that is damaged is reported once, and is passed over until the next start.
func (s *Set) MoveBelow(ctx context.Context, position uint64) error {
	return s.MoveUntil(ctx, position, func() bool { return false })
}

// MoveUntil is MoveBelow, which ends as soon as that has made enough room.
func (s *Set) MoveUntil(ctx context.Context, position uint64, isEnough func() bool) error {
	for _, v := range s.movable(position) {
		if isEnough() {
			break
		}
		err := s.move(ctx, v)
		if errors.Is(err, ErrDamaged) {
			s.mu.Lock()
			s.volumes[v.id].isPinned = true
			s.mu.Unlock()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) movable(below uint64) []volume {
	return s.sorted(func(v *volume) bool { return !v.isPinned && !v.isStored && v.span.High < below })
}

// sorted has copies of the volumes that are wanted, oldest first.
func (s *Set) sorted(isWanted func(*volume) bool) (all []volume) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.volumes {
		if isWanted(v) {
			all = append(all, *v)
		}
	}
	slices.SortFunc(all, func(a, b volume) int { return bytes.Compare(a.id[:], b.id[:]) })
	return all
}

func (s *Set) move(ctx context.Context, v volume) error {
	if v.size <= headerBytes { // A crash came before its first value.
		return s.Delete(Sealed{id: v.id})
	}
	if err := s.save(ctx, &v); err != nil {
		return err
	}
	if err := s.markStored(v); err != nil {
		return err
	}
	return s.FS.Remove(s.path(v.id))
}

// createEmpty makes a file whose name is all that it says.
func (s *Set) createEmpty(name string) error {
	file, err := s.FS.Create(s.FS.PathJoin(s.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDirOn(s.FS, s.dir))
}

// markStored needs the hash of v.
func (s *Set) markStored(v volume) error {
	if err := s.createEmpty(v.markerName()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	v.isStored = true
	s.volumes[v.id] = &v
	return nil
}

// save sets the hash of v.
func (s *Set) save(ctx context.Context, v *volume) error {
	file, err := s.FS.Open(s.path(v.id))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	hash, err := checkedHash(file, v.size)
	if err != nil {
		return fmt.Errorf("%s: %w", s.path(v.id), err)
	}
	v.hash = binary.BigEndian.Uint64(hash)
	return s.Store.Save(ctx, s.nameInStore(*v), io.NewSectionReader(file, 0, v.size), hash)
}

// checkedHash is the SHA-256 of a volume, if that agrees with its trailer. Damage must show while peers can still mend it.
func checkedHash(file io.ReaderAt, size int64) ([]byte, error) {
	hash := sha256.New()
	err := copyChecked(background.Writer(hash), file, size)
	return hash.Sum(nil), err
}

// copyChecked fails if a volume is sealed, and does not agree with its trailer.
func copyChecked(to io.Writer, file io.ReaderAt, size int64) error {
	_, wanted, isSealed, err := trailerOf(file, size)
	if err != nil {
		return err
	}
	crc, content := crc32.New(castagnoli), io.TeeReader(io.NewSectionReader(file, 0, size), to)
	if _, err := io.CopyN(crc, content, max(size-trailerBytes, 0)); err != nil {
		return err
	}
	if isSealed && crc.Sum32() != wanted {
		return fmt.Errorf("%w: it fails its checksum", ErrDamaged)
	}
	_, err = io.Copy(io.Discard, content)
	return err
}

// Verify makes a move's check of every volume that is here. That covers the values to which no reference is left.
func (s *Set) Verify(ctx context.Context) error {
	for _, v := range s.sorted(func(v *volume) bool { return !v.isStored }) {
		file, err := s.FS.Open(s.path(v.id))
		if err != nil {
			return err
		}
		if err := errors.Join(copyChecked(io.Discard, file, v.size), file.Close(), ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", s.path(v.id), err)
		}
	}
	return nil
}

// StoredUpTo is the highest position of any value that has moved, or 0.
func (s *Set) StoredUpTo() (position uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.volumes {
		if v.isStored {
			position = max(position, v.span.High)
		}
	}
	return position
}

// StoredBelow gives the store's names for the volumes that have moved, and whose values are all below a position.
func (s *Set) StoredBelow(position uint64) (names []string) {
	for _, v := range s.sorted(func(v *volume) bool { return v.isStored && v.span.High < position }) {
		names = append(names, s.nameInStore(v))
	}
	return names
}
