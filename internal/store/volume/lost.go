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

// A loss is the last part of a volume that the store was found to have lost. It is zero if that has been read since.
type loss struct {
	foundAt time.Time
	offset  int64 // 0 stands for all of the volume
}

func (s *Set) readStored(v volume, r ref) ([]byte, error) {
	if v.loss.offset == 0 && time.Since(v.loss.foundAt) < lostFor {
		return nil, coldstore.ErrLost
	}
	read := func() ([]byte, error) {
		return s.Store.Read(s.closed, s.nameInStore(v), r.offset, int64(r.length), func(b []byte) bool { return digestOf(b) == r.digest })
	}
	compressed, err := read()
	if downAt := s.downAt.Load(); err != nil && downAt != nil && time.Since(*downAt) < downFor {
		return nil, err
	}
	if err != nil {
		suspected := loss{time.Now(), r.offset}
		if !s.storeHas(v) {
			if suspected.offset = 0; !slices.ContainsFunc(s.othersStored(v.id), s.storeHas) {
				s.downAt.Store(new(time.Now()))
				return nil, err
			}
		}
		if compressed, err = read(); err != nil { // The store may have come back just now.
			s.setLoss(v.id, suspected)
			return nil, coldstore.ErrLost
		}
	}
	if !v.loss.foundAt.IsZero() && (v.loss.offset == 0 || v.loss.offset == r.offset) {
		s.setLoss(v.id, loss{})
	}
	return compressed, nil
}

// surveyReads is how many files a survey asks for at once. It leaves most of the store's turns to clients.
const surveyReads = 4

// Survey asks the store for the beginning of every volume that has moved there, so that Usage counts those that are lost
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
		s.setLoss(v.id, loss{foundAt: time.Now()})
	} else if !v.loss.foundAt.IsZero() && v.loss.offset == 0 {
		s.setLoss(v.id, loss{})
	}
	return nil
}

// storeHas reports whether the store gives the beginning of a volume.
func (s *Set) storeHas(v volume) bool {
	_, err := s.Store.Read(s.closed, s.nameInStore(v), 0, int64(len(magic)), func(b []byte) bool { return string(b) == magic })
	return err == nil
}

// othersStored has the newest and the oldest of the other stored volumes that are not known to be lost.
func (s *Set) othersStored(except id) []volume {
	all := s.sorted(func(v *volume) bool { return v.isStored && v.id != except && v.loss.foundAt.IsZero() })
	if len(all) < 2 {
		return all
	}
	return []volume{all[len(all)-1], all[0]}
}

func (s *Set) setLoss(name id, l loss) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.volumes[name]; v != nil {
		v.loss = l
	}
}
