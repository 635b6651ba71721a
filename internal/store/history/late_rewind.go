package history

// This file finishes a salvage whose rewind was put off, since the cold store was down or the node was killed.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lostBlocksPause is the wait before the cold store is asked for the blocks of a damaged time, and asked again.
const lostBlocksPause = time.Second

// errRewindIsDue ends follow, since no stream may run while it is rewound.
var errRewindIsDue = errors.New("the blocks of a damaged time can be read")

func (s *stream) lostSinceKey() []byte { return metaKey("lost/" + s.name) }

// putLostSince keeps an earlier time, if the last salvage is unfinished too.
func (s *stream) putLostSince(b *kv.Batch, since unit.Time) error {
	earliest := max(min(int64(since), cmp.Or(s.lostSince.Load(), int64(since))), 1)
	return b.Set(s.lostSinceKey(), binary.AppendVarint(nil, earliest), nil)
}

func (s *stream) loadLostSince() error {
	value, err := s.index.get(s.lostSinceKey())
	since, _ := binary.Varint(value)
	s.lostSince.Store(since)
	return err
}

func (s *stream) forgetLostSince() error {
	if s.lostSince.Swap(0) == 0 {
		return nil
	}
	return s.index.db.Delete(s.lostSinceKey(), pebble.Sync)
}

func (s *stream) awaitsRewind() bool { return s.lostSince.Load() != 0 }

func (x *Index) awaitsRewind() bool { return slices.ContainsFunc(x.streams(), (*stream).awaitsRewind) }

// awaitLostBlocks returns errRewindIsDue once the cold store has given every block that rewindLost will need. The streams run meanwhile.
func (x *Index) awaitLostBlocks(ctx context.Context) error {
	if err := watch.Sleep(ctx, lostBlocksPause); err != nil {
		return err
	}
	for _, s := range x.streams() {
		if err := s.awaitLostBlocks(ctx); err != nil {
			return err
		}
	}
	return errRewindIsDue
}

func (s *stream) awaitLostBlocks(ctx context.Context) error {
	since := max(unit.Time(s.lostSince.Load()), s.index.floors.Load().lasting)
	for h := s.index.archive.StoredUpTo(); s.awaitsRewind() && h > 0 && ctx.Err() == nil; {
		r, _, err := s.fetch(h)
		s.index.needsLostFile.Store(errors.Is(err, coldstore.ErrLost))
		switch {
		case errors.Is(err, coldstore.ErrUnavailable):
			_ = watch.Sleep(ctx, lostBlocksPause) // The loop sees whether ctx has ended.
		case r == nil || !r.Empty() && r.Time < since:
			return nil
		default:
			h--
		}
	}
	return ctx.Err()
}

// rewindLost follows awaitLostBlocks. A stream for which the store fails again waits again.
func (x *Index) rewindLost() error {
	for _, s := range x.streams() {
		if !s.awaitsRewind() {
			continue
		}
		p, cut, err := s.turningPoint(unit.Time(s.lostSince.Load()))
		if err == nil {
			x.mu.Lock() // No query may see the old progress beside the deletion.
			err = s.rewindTo(p, cut)
			x.mu.Unlock()
		}
		if unlessUnavailable(err) != nil {
			return err
		}
	}
	return nil
}
