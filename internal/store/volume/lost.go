package volume

// This file tells a store that is down from one that has lost something. Its errors cannot: a folder that is not mounted
// has no files, and a bucket may say "access denied" of one that is missing. So a store has lost what it does not give
// while it gives something else.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

const (
	// lostFor is how long the reads of a volume that the store has lost whole are refused untried.
	lostFor = time.Second
	// downFor is how long a store that has given nothing is taken to be down, if a read fails.
	downFor = 10 * time.Second
)

// A loss is what the store is known to lack of a volume. It is zero if that is nothing.
type loss struct {
	goneAt  time.Time // when it last gave none of it
	isCut   bool      // It did not give the end when it was last asked for.
	badPart ref       // A value that it has not given since it failed to. A file keeps this over a restart: see badPartName.
}

func (s *Set) readStored(v volume, r ref) ([]byte, error) {
	if time.Since(v.loss.goneAt) < lostFor {
		return nil, coldstore.ErrLost
	}
	compressed, err := s.readPart(v, r)
	if downAt := s.downAt.Load(); err != nil && downAt != nil && time.Since(*downAt) < downFor {
		return nil, err
	}
	if err != nil {
		failedAt, isThere := time.Now(), s.storeHas(v)
		if !isThere && !slices.ContainsFunc(s.othersStored(v.id), s.storeHas) {
			s.downAt.Store(new(time.Now()))
			return nil, err
		}
		if compressed, err = s.readPart(v, r); err != nil { // The store may have come back just now.
			if isThere {
				s.noteBadPart(r)
			} else {
				s.changeLoss(v.id, func(l *loss) { l.goneAt = failedAt })
			}
			return nil, coldstore.ErrLost
		}
	}
	if !v.loss.goneAt.IsZero() {
		s.noteThere(v)
	}
	if v.loss.badPart == r {
		s.forgetBadPart(r)
	}
	return compressed, nil
}

func (s *Set) readPart(v volume, r ref) ([]byte, error) {
	return s.Store.Read(s.closed, s.nameInStore(v), r.offset, int64(r.length), func(b []byte) bool { return digestOf(b) == r.digest })
}

// noteThere follows a read of some of a volume, and looks whether the store has it to its end.
func (s *Set) noteThere(v volume) {
	isCut := !s.storeHasEnd(v)
	s.changeLoss(v.id, func(l *loss) { l.goneAt, l.isCut = time.Time{}, isCut })
}

// surveyReads is how many files a survey asks for at once. It leaves most of the store's turns to clients.
const surveyReads = 4

// Survey asks the store for both ends of every volume that has moved there, so that Usage counts those that are lost
// though nobody reads them. It fails with coldstore.ErrUnavailable if the store is down.
func (s *Set) Survey(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(surveyReads)
	for _, v := range s.sorted(func(v *volume) bool { return v.isStored && s.Store != nil }) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return s.survey(v)
		})
	}
	return group.Wait()
}

func (s *Set) survey(v volume) error {
	isThere := s.storeHas(v)
	if !isThere && !slices.ContainsFunc(s.othersStored(v.id), s.storeHas) {
		return coldstore.ErrUnavailable
	}
	if !isThere && !s.storeHas(v) { // The store may have come back just now.
		s.changeLoss(v.id, func(l *loss) { l.goneAt = time.Now() })
		return nil
	}
	s.noteThere(v)
	if bad := v.loss.badPart; bad != (ref{}) {
		if _, err := s.readPart(v, bad); err == nil {
			s.forgetBadPart(bad)
		}
	}
	return nil
}

// storeHasEnd reports whether the store gives the last bytes of a volume. A copy that was cut short may have its full
// length, so those must be the trailer. Only a volume whose span is not known, and so begins at 0, may have none.
func (s *Set) storeHasEnd(v volume) bool {
	length := min(v.size, trailerBytes)
	_, err := s.Store.Read(s.closed, s.nameInStore(v), v.size-length, length, func(end []byte) bool {
		if v.span.Low == 0 || length < trailerBytes {
			return true
		}
		_, _, isTrailer := readTrailer(end)
		return isTrailer
	})
	return err == nil
}

// storeHas reports whether the store gives the beginning of a volume.
func (s *Set) storeHas(v volume) bool {
	_, err := s.Store.Read(s.closed, s.nameInStore(v), 0, int64(len(magic)), func(b []byte) bool { return string(b) == magic })
	return err == nil
}

// othersStored has the newest and the oldest of the other stored volumes that are not known to be lost.
func (s *Set) othersStored(except id) []volume {
	all := s.sorted(func(v *volume) bool { return v.isStored && v.id != except && v.loss.goneAt.IsZero() })
	if len(all) < 2 {
		return all
	}
	return []volume{all[len(all)-1], all[0]}
}

func (s *Set) changeLoss(name id, change func(*loss)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.volumes[name]; v != nil {
		change(&v.loss)
	}
}

// noteBadPart keeps one for each volume, which is enough to tell whether a sound copy has been put in its place.
func (s *Set) noteBadPart(r ref) {
	isFirst := false
	s.changeLoss(r.volume, func(l *loss) {
		if isFirst = l.badPart == (ref{}); isFirst {
			l.badPart = r
		}
	})
	if isFirst {
		_ = s.createEmpty(r.badPartName()) // If the disk takes nothing, the loss is still known until the next start.
	}
}

func (s *Set) forgetBadPart(r ref) {
	_ = s.FS.Remove(s.FS.PathJoin(s.dir, r.badPartName())) // One that stays costs the next start a read.
	s.changeLoss(r.volume, func(l *loss) {
		if l.badPart == r {
			l.badPart = ref{}
		}
	})
}
