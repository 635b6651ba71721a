package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// A stream more than nearBlocks behind is catching up. It then rests for as
	// long as it works, in turns of restAfter, so as to leave the cores to consensus.
	nearBlocks = 8
	restAfter  = 20 * time.Millisecond
)

// tableBytes is the size from which a segment is stored as tables of its own, and not through the log.
var tableBytes = 1 << 20

// A source fetches what a stream needs of a block that is not empty, and
// returns how to add it to a segment. Its errors are the archive's.
type source func(*archive.Record) (add func(*segment), err error)

// A stream indexes the blocks in order. One goroutine at a time changes it.
//
// A segment and the progress that it brings are stored in one write. So after
// a crash the stream is as it was at some earlier block, and goes on from there.
type stream struct {
	index   *Index
	name    string
	ready   func(context.Context, unit.Height) error // waits for the source
	source  source
	kinds   []kind // of its entries
	mending mending
	reached *watch.Value[unit.Height]
	owed    atomic.Uint64 // the height up to which it has yet to make good a rewind or a replacement, or 0
	// lostSince is the time from which it has yet to be rewound after a salvage, or 0.
	lostSince atomic.Int64

	working sync.Mutex // held for each step of follow, and by takeLoan

	mu sync.RWMutex
	progress
	tail *segment // not yet stored

	storedAt     unit.Height // that of the progress on disk
	filteredFrom unit.Time   // see filteredFromKey
	unfilledFrom unit.Time   // Before it, a rewind has left the unfilled orders in place. So only endings are read.
}

func newStream(x *Index, name string, ready func(context.Context, unit.Height) error, source source, kinds ...kind) *stream {
	return &stream{index: x, name: name, ready: ready, source: source, kinds: kinds, reached: watch.New[unit.Height](0)}
}

func (s *stream) load() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progress, s.tail = progress{}, newSegment()
	s.mending.reopen()
	value, err := s.index.get(metaKey(s.name))
	if value != nil {
		r := wire.NewReader(value)
		if s.progress.Read(r); r.Close() != nil {
			return fmt.Errorf("%w: the progress of its %s is %w", errUnfit, s.name, r.Err())
		}
	}
	s.storedAt = s.height
	s.reached.Store(s.height)
	return cmp.Or(err, s.loadOwed(), s.loadLostSince(), s.loadFilteredFrom(), s.loadUnfilledFrom(), s.loadBorrowed())
}

// epochs yields the start of each epoch, from that of a time on, in which the stream may have entries of a kind.
func (s *stream) epochs(k kind, from unit.Time) iter.Seq[unit.Time] {
	return func(yield func(unit.Time) bool) {
		t := k.table()
		last := max(s.time, s.index.values.time)
		epoch := truncate(max(from, s.first, s.index.floors.Load().of(t)), t.epoch)
		for s.first != 0 && epoch <= last && yield(epoch) {
			epoch += t.epoch
		}
	}
}

func (s *stream) await(ctx context.Context, h unit.Height) error {
	_, err := s.reached.Await(ctx, func(reached unit.Height) bool { return reached >= h })
	return err
}

// follow returns only an error.
func (s *stream) follow(ctx context.Context) error {
	for worked := time.Duration(0); ; {
		s.working.Lock()
		next, wait := s.height+1, s.untilMending()
		s.working.Unlock()
		hasCome, err := awaitWithin(ctx, wait, func(ctx context.Context) error { return s.ready(ctx, next) })
		if err != nil && !notKept(err) && unlessUnavailable(err) != nil {
			return err
		}
		step, began := s.mend, time.Now()
		if hasCome {
			step = s.advanceOrPassOver
		}
		s.working.Lock()
		err = contain.Panics(step)
		hasOwnRest := !hasCome && s.mending.isSlow // in which new blocks are taken
		s.working.Unlock()
		if err != nil {
			return err
		}
		if hasOwnRest || hasCome && next+s.index.genesis.Rules.Blocks(nearBlocks) >= s.index.archive.Height() {
			worked = 0
		} else if worked += time.Since(began); worked > restAfter {
			_, worked = watch.Sleep(ctx, worked), 0 // if ctx ends, ready says so
		}
	}
}

// advanceOrPassOver leaves what the cold store does not give as a hole, so that newer blocks need not wait for it.
func (s *stream) advanceOrPassOver() error {
	switch err := s.advance(); {
	case coldstore.IsDown(err):
		return s.skipTo(max(s.height+1, s.index.archive.StoredUpTo()))
	case errors.Is(err, coldstore.ErrLost):
		return s.skipTo(s.height + 1)
	default:
		return err
	}
}

func notKept(err error) bool {
	_, is := errors.AsType[*archive.NotKeptError](err)
	return is
}

// unlessUnavailable is for work on old blocks that is tried again after each new one, which must not wait for a cold store.
func unlessUnavailable(err error) error {
	if errors.Is(err, coldstore.ErrUnavailable) {
		return nil
	}
	return err
}

// advance indexes the next block, or skips those that the archive lacks.
func (s *stream) advance() error {
	record, add, err := s.fetch(s.height + 1)
	if missing, is := errors.AsType[*archive.NotKeptError](err); is {
		err = s.skipTo(missing.KeptFrom - 1)
	} else if err == nil {
		err = s.take(record, add)
	}
	if err == nil {
		err = cmp.Or(s.settleOwed(), s.sealBeforePruning())
	}
	if err != nil {
		return err
	}
	s.reached.Store(max(s.height, s.reached.Load()))
	if err := s.mendBetweenBlocks(); err != nil || s != s.index.fills {
		return err
	}
	if s.inHole() {
		// The stream's time is from before the blocks that it skipped. The next block sets the clock, as after a restart.
		s.index.pruningClock = pruningClock{}
		return nil
	}
	return s.index.pruneAfter(s.time)
}

func (s *stream) fetch(h unit.Height) (record *archive.Record, add func(*segment), err error) {
	if record, err = s.index.archive.Block(h); err == nil && !record.Empty() {
		add, err = s.source(record)
	}
	return record, add, err
}

func (s *stream) skipTo(h unit.Height) error {
	if s.tail.start != 0 { // no segment spans a hole, so that one can be put in it
		if err := s.seal(); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.skip(h)
	s.mending.reopen()
	return nil
}

func (s *stream) take(r *archive.Record, add func(*segment)) error {
	switch {
	case r.Empty():
	case s.root != unit.Hash{} && s.root != r.Header.Parent:
		return fmt.Errorf("%w: block %d does not follow from those that it has", errOtherChain, r.Height)
	case !s.tail.takes(r.Time), s.time < s.unfilledFrom && s.unfilledFrom <= r.Time: // The tail's keys may be taken.
		if err := s.seal(); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.height = r.Height; r.Empty() {
		return nil
	}
	s.pass(&r.Header)
	if !r.Header.Reset {
		s.tail.start = cmp.Or(s.tail.start, r.Time)
		add(s.tail)
	} else if s == s.index.orders {
		s.note(hole{Gap: Gap{r.Time, r.Time, BookReset}})
	}
	return nil
}

func (s *stream) putProgress(b *kv.Batch, p progress) error {
	if s == s.index.fills {
		if err := b.Set(borrowedKey, p.encodeLoans(), nil); err != nil {
			return err
		}
	}
	return b.Set(metaKey(s.name), p.Append(nil), nil)
}

// sealBeforePruning stores the tail well before the archive drops the blocks from which it would be made again after a crash.
func (s *stream) sealBeforePruning() error {
	if keep := s.index.archive.KeepBlocks(); keep == 0 || s.height <= s.storedAt+keep/2 {
		return nil
	}
	return s.seal()
}

// seal stores the tail.
func (s *stream) seal() error { return s.store(s.progress, s.tail) }

// store writes a segment, which is the tail unless that is empty, and moves on to p.
func (s *stream) store(p progress, g *segment) error {
	const keyBytes = 48
	if err := s.index.saveArchive(p.height); err != nil {
		return err
	}
	db := s.index.db
	b := db.NewBatchWithSize(g.bytes + keyBytes*len(g.chunks))
	defer b.Close()
	if err := cmp.Or(s.index.put(b, g), s.putProgress(b, p)); err != nil {
		return err
	}
	if s == s.index.orders {
		if err := b.Set(s.filteredFromKey(), wire.AppendInt(nil, s.filteredFrom), nil); err != nil {
			return err
		}
	}
	commit := func() error { return b.Commit(pebble.NoSync) }
	if g.bytes >= tableBytes {
		tables, err := db.WriteTables(s.name, b)
		if err != nil {
			return err
		}
		commit = tables.Commit
	}
	// A query must find each entry either in the store or in the tail.
	s.mu.Lock()
	err := commit()
	if err == nil {
		s.progress, s.tail, s.storedAt = p, newSegment(), p.height
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	s.index.noteStored(g.start)
	return db.Sync()
}
