package volume

// This file tells a store that is down from one that has lost something. Its errors cannot: a folder that is not mounted
// has no files, and a bucket may say "access denied" of one that is missing. So a store has lost what it does not give
// while it gives its ID, unless it was only too busy to answer: see doubt.go.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

const (
	// lostFor is how long the reads of a volume that the store has lost whole are refused untried.
	lostFor = time.Second
	// downFor is how long a store that has given nothing is taken to be down, if a read fails.
	downFor = 10 * time.Second
	// probeTries is how often a busy store is asked for one end of a volume. A survey must outlast a few failures in thousands.
	probeTries = 3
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
	if compressed := s.readAhead(v, r); compressed != nil {
		return compressed, nil
	}
	compressed, err := s.readPart(v, r)
	if downAt := s.downAt.Load(); v.doubt.excuses(err) || err != nil && downAt != nil && time.Since(*downAt) < downFor {
		return nil, err
	}
	if err != nil {
		failedAt, startErr := time.Now(), s.readStart(v)
		if v.doubt.excuses(startErr) {
			return nil, startErr
		}
		isThere := startErr == nil
		if !isThere && s.Store.Identify(s.closed) != nil {
			s.downAt.Store(new(time.Now()))
			return nil, err
		}
		if compressed, err = s.readPart(v, r); v.doubt.excuses(err) { // The store may have come back just now.
			return nil, err
		} else if err != nil {
			if isThere {
				s.noteBadPart(r)
			} else {
				s.changeLoss(v.id, func(l *loss) { l.goneAt = failedAt })
			}
			return nil, coldstore.ErrLost
		}
	}
	if !v.loss.goneAt.IsZero() {
		_ = s.noteThere(v) // If the store is busy, the next read or survey does it.
	}
	if v.loss.badPart == r {
		s.forgetBadPart(r)
	}
	return compressed, nil
}

func isBusy(err error) bool { return errors.Is(err, coldstore.ErrBusy) }

func (s *Set) readPart(v volume, r ref) ([]byte, error) {
	return s.Store.Try(s.closed, s.nameInStore(v), r.offset, int64(r.length), func(b []byte) bool { return digestOf(b) == r.digest })
}

// noteThere follows a read of some of a volume, and looks whether the store has it to its end.
// It fails if the store is too busy to tell.
func (s *Set) noteThere(v volume) error {
	err := s.readEnd(v)
	if v.doubt.excuses(err) {
		return err
	}
	s.changeLoss(v.id, func(l *loss) { l.goneAt, l.isCut = time.Time{}, err != nil })
	return nil
}

// surveyReads is how many files a survey asks for at once. It leaves most of the store's turns to clients.
const surveyReads = 4

// Survey asks the store for both ends of every volume that has moved there, so that Usage counts those that are lost
// though nobody reads them. It fails with coldstore.ErrUnavailable if the store is down.
func (s *Set) Survey(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(surveyReads)
	for _, v := range s.sorted(func(v *volume) bool { return v.isStored && !v.isReplaced && s.Store != nil }) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			err := s.survey(v)
			s.weighDoubt(v, err)
			return err
		})
	}
	return group.Wait()
}

func (s *Set) survey(v volume) error {
	err := s.readStart(v)
	if err != nil && s.Store.Identify(s.closed) != nil {
		return coldstore.ErrUnavailable
	}
	if err != nil {
		err = s.readStart(v) // The store may have come back just now.
	}
	if v.doubt.excuses(err) {
		return err
	} else if err != nil {
		s.changeLoss(v.id, func(l *loss) { l.goneAt = time.Now() })
		return nil
	}
	if err := s.noteThere(v); err != nil {
		return err
	}
	if bad := v.loss.badPart; bad != (ref{}) {
		if _, err := s.readPart(v, bad); err == nil {
			s.forgetBadPart(bad)
		}
	}
	if r := v.doubt.part; r != (ref{}) {
		err := s.probe(v, r.offset, int64(r.length), func(b []byte) bool { return digestOf(b) == r.digest })
		if v.doubt.excuses(err) {
			return err
		} else if err != nil {
			s.noteBadPart(r)
		}
	}
	return nil
}

// readEnd fails unless the store gives the last bytes of a volume. A copy that was cut short may have its full
// length, so those must be the trailer. Only a volume whose span is not known, and so begins at 0, may have none.
func (s *Set) readEnd(v volume) error {
	length := min(v.size, trailerBytes)
	return s.probe(v, v.size-length, length, func(end []byte) bool {
		if v.span.Low == 0 || length < trailerBytes {
			return true
		}
		_, _, isTrailer := readTrailer(end)
		return isTrailer
	})
}

func (s *Set) readStart(v volume) error {
	return s.probe(v, 0, int64(len(magic)), func(b []byte) bool { return string(b) == magic })
}

func (s *Set) probe(v volume, offset, length int64, isTrue func([]byte) bool) (err error) {
	for range probeTries {
		if _, err = s.Store.Try(s.closed, s.nameInStore(v), offset, length, isTrue); !v.doubt.excuses(err) {
			break
		}
	}
	return err
}

func (s *Set) changeLoss(name id, change func(*loss)) {
	s.change(name, func(v *volume) { change(&v.loss) })
}

func (s *Set) change(name id, change func(*volume)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.volumes[name]; v != nil {
		change(v)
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
