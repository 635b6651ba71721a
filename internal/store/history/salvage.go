package history

// This file replaces an index that is unfit. Much of an index may be older than the archive, and no peer
// can prove that part. So all that can be read is carried over, and the old index is never deleted.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The index's folder has these suffixes while it is replaced. Each step is a rename, so
// a crash leaves a whole index under each name but the draft's, and Open goes on from there.
const (
	unfitSuffix = ".unfit" // the old index, until the new one is in place
	draftSuffix = ".draft" // the new one, until it has all that could be read
	// AsideSuffix, and a number, end the name of an old index that has been replaced.
	AsideSuffix = "-aside-"
)

// errOtherChain says that nothing in an unfit index is of use.
var errOtherChain = fmt.Errorf("%w: it is of another chain", errUnfit)

// retire closes an unfit index and moves it away. Queries are refused until replace has ended.
func (x *Index) retire(why error) error {
	x.options.Logger.Warn("replacing the history index", "why", why)
	x.replacing.Store(true)
	x.mu.Lock()
	defer x.mu.Unlock()
	_ = x.closeStore() // a damaged store may well fail to close
	if errors.Is(why, errOtherChain) {
		return x.place().MoveTo(x.nextAside())
	}
	return x.place().MoveTo(x.dir + unfitSuffix)
}

// replace opens a new index in place of one that has been retired.
func (x *Index) replace(ctx context.Context) error {
	if x.exists(x.dir + unfitSuffix) {
		err := x.salvage(ctx)
		if ctx.Err() != nil || durable.IsFull(err) { // The next start tries again.
			return cmp.Or(ctx.Err(), err)
		} else if err != nil {
			x.options.Logger.Error("nothing of the old history index was carried over", "why", err)
		}
		if err := errors.Join(x.place().Discard(x.dir+draftSuffix), x.setAside(x.dir+unfitSuffix)); err != nil {
			return err
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.open(); err != nil {
		return err
	}
	for _, s := range x.streams() {
		if since := s.lostSince.Load(); since != 0 {
			if err := unlessUnavailable(s.rewind(unit.Time(since))); err != nil { // It is then left to awaitLostBlocks.
				return err
			}
		}
		s.owed.Store(max(s.owed.Load(), uint64(x.archive.Height())))
	}
	x.replacing.Store(false)
	return nil
}

// salvage puts in the index's place a copy of all that can be read of the unfit one. What cannot becomes a gap.
func (x *Index) salvage(ctx context.Context) error {
	disk := x.options.FS
	old := newIndex(x.dir+unfitSuffix, x.genesis, x.archive, x.options)
	old.readOnly = true
	draft := newIndex(x.dir+draftSuffix, x.genesis, x.archive, x.options)
	defer func() { _, _ = old.closeStore(), draft.closeStore() }()
	if err := old.open(); err != nil {
		return err
	}
	needed := old.db.Metrics().DiskSpaceUsage()
	if err := x.place().Prepare(draft.dir); err != nil {
		return err
	}
	if room, err := disk.GetDiskUsage(old.dir); err == nil && room.AvailBytes < needed+needed/4 {
		return fmt.Errorf("a copy takes %d bytes, and the disk has only %d free", needed, room.AvailBytes)
	}
	if err := draft.open(); err != nil {
		return err
	}
	if err := draft.db.Delete(judgedKey, pebble.NoSync); err != nil { // It was judged while it was empty.
		return err
	}
	if err := copyKeys(ctx, old.db, draft.db, []byte{metaSpace}, []byte{metaSpace + 1}); err != nil {
		return err
	}
	for _, s := range old.streams() {
		if err := s.copyTo(ctx, draft.db); err != nil {
			return err
		}
	}
	for _, g := range valueGrains { // Valuations are samples, so those that are lost leave no gap.
		if _, err := old.fills.copyKind(ctx, draft.db, g.kind); err != nil {
			return err
		}
	}
	if err := errors.Join(draft.db.Sync(), draft.closeStore()); err != nil {
		return err
	}
	return x.place().ReplaceWith(draft.dir)
}

// copyTo copies a stream's entries and its progress. It adds a gap for what cannot be read, and notes when the first begins.
func (s *stream) copyTo(ctx context.Context, to *kv.DB) error {
	var lost []hole
	for _, k := range s.kinds {
		unread, err := s.copyKind(ctx, to, k)
		if err != nil {
			return err
		}
		lost = append(lost, unread...)
	}
	slices.SortStableFunc(lost, byStart)
	b := to.NewBatch()
	defer b.Close()
	if err := s.putProgress(b, s.damagedIn(lost)); err != nil {
		return err
	}
	if len(lost) > 0 {
		if err := s.putLostSince(b, lost[0].From); err != nil {
			return err
		}
	}
	return b.Commit(pebble.NoSync)
}

func byStart(a, b hole) int { return cmp.Compare(a.From, b.From) }

// damagedIn is the stream's progress with some more holes, which are oldest first.
func (s *stream) damagedIn(lost []hole) progress {
	holes := slices.Concat(slices.Compact(slices.Clone(lost)), s.holes)
	slices.SortStableFunc(holes, byStart)
	p := s.progress
	p.holes = nil
	for _, h := range holes {
		p.note(h)
	}
	p.restored = slices.DeleteFunc(slices.Clone(p.restored), func(l loan) bool {
		return slices.ContainsFunc(lost, func(h hole) bool { return l.overlaps(h.From, h.To) })
	})
	return p
}

// copyKind copies the entries of one kind, and returns a gap for each epoch that could not be read to its end.
func (s *stream) copyKind(ctx context.Context, to *kv.DB, k kind) (unread []hole, err error) {
	for epoch := range s.epochs(k, 0) {
		start, end := k.keysOf(epoch)
		err := copyKeys(ctx, s.index.db, to, start, end)
		if errors.Is(err, errUnfit) {
			unread = append(unread, hole{Gap: Gap{epoch, min(epoch+k.table().epoch-1, s.time), Missed}})
		} else if err != nil {
			return nil, err
		}
	}
	return unread, nil
}

// copyKeys copies a range of keys as far as it can be read. If to is nil, it only reads them.
func copyKeys(ctx context.Context, from, to *kv.DB, start, end []byte) error {
	keys, err := from.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nameDamage(err)
	}
	var readErr, writeErr error
	for found := keys.First(); found && cmp.Or(readErr, writeErr, ctx.Err()) == nil; found = keys.Next() {
		var value []byte
		value, readErr = keys.ValueAndErr()
		if readErr == nil && to != nil {
			writeErr = to.Set(keys.Key(), value, pebble.NoSync)
		}
	}
	readErr = nameDamage(errors.Join(readErr, keys.Close()))
	return cmp.Or(ctx.Err(), writeErr, readErr)
}

func (x *Index) setAside(dir string) error { return durable.RenameOn(x.options.FS, dir, x.nextAside()) }

// nextAside is the first name with AsideSuffix that is free.
func (x *Index) nextAside() string {
	for number := 1; ; number++ {
		if aside := fmt.Sprint(x.dir, AsideSuffix, number); !x.exists(aside) {
			x.options.Logger.Warn("the old history index is kept until an operator removes it", "in", aside)
			return aside
		}
	}
}

func (x *Index) exists(dir string) bool {
	_, err := x.options.FS.Stat(dir)
	return !errors.Is(err, fs.ErrNotExist)
}

func (x *Index) place() durable.Place { return durable.Place{FS: x.options.FS, Path: x.dir} }
