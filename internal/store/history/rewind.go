package history

// This file takes a stream back to an earlier block, so that it indexes the blocks since then anew.

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rewind deletes a stream's entries from about that time on, but none that the archive could not give again.
// It is one write, so a crash leaves the stream as it was or wholly rewound. The stream must not be running.
// The archive then prunes nothing until the stream has caught up, however many restarts that takes.
func (s *stream) rewind(since unit.Time) error {
	p, cut, err := s.turningPoint(since)
	if err != nil {
		return err
	}
	for h := min(s.height, s.index.archive.StoredUpTo()); h > p.height; h-- { // A reference does not show that the store gives it.
		if _, _, err := s.fetch(h); errors.Is(err, coldstore.ErrUnavailable) {
			return err
		}
	}
	return s.rewindTo(p, cut)
}

// rewindTo takes the stream back to a turning point whose later blocks have been seen to be readable.
func (s *stream) rewindTo(p progress, cut unit.Time) error {
	if p.height >= s.height {
		return s.forgetLostSince()
	}
	b := s.index.db.NewBatch()
	defer b.Close()
	for _, k := range s.kinds {
		if err := s.deleteFrom(b, k, cut); err != nil {
			return err
		}
	}
	if s == s.index.fills {
		p.borrowed, p.restored = s.borrowed.before(cut), s.restored.before(cut)
		if err := s.index.restartCandles(b, cut); err != nil {
			return err
		}
	}
	if s.unfilledFrom > cut {
		if err := s.putUnfilledFrom(b, cut); err != nil {
			return err
		}
	}
	return s.commitRewind(b, p)
}

// commitRewind stores a batch of deletions together with the progress that they leave.
func (s *stream) commitRewind(b *kv.Batch, p progress) error {
	owed := binary.AppendUvarint(nil, max(s.owed.Load(), uint64(s.height)))
	if err := errors.Join(s.putProgress(b, p), b.Set(s.owedKey(), owed, nil), b.Delete(s.lostSinceKey(), nil)); err != nil {
		return err
	}
	if err := b.Commit(pebble.Sync); err != nil {
		return err
	}
	return s.load()
}

// owedKey holds the height that a stream had reached before it was last rewound.
func (s *stream) owedKey() []byte { return metaKey("owed/" + s.name) }

// loadOwed follows the loading of the stream's progress.
func (s *stream) loadOwed() error {
	value, err := s.index.get(s.owedKey())
	owed, _ := binary.Uvarint(value)
	if owed <= uint64(s.height) {
		owed = 0
	}
	s.owed.Store(owed)
	return err
}

// settleOwed lets the archive prune again, once all that a rewind deleted has been indexed anew and stored.
func (s *stream) settleOwed() error {
	if owed := s.owed.Load(); owed == 0 || uint64(s.height) < owed {
		return nil
	}
	if err := s.seal(); err != nil {
		return err
	}
	s.owed.Store(0)
	return nil
}

// needsOldBlocks reports whether the archive has the only copy of something that the index should hold, or is to be judged by.
func (x *Index) needsOldBlocks() bool {
	owes := func(s *stream) bool { return s.owed.Load() != 0 }
	// An index that is ahead is judged by blocks that are still to come. So a node that has no room to get those may prune.
	isStillAhead := x.readTo.Load() > uint64(x.openedAt) && x.archive.Height() == x.openedAt
	return x.replacing.Load() || x.unconfirmed.Load() && !isStillAhead || slices.ContainsFunc(x.streams(), owes)
}

// readableFrom is the height from which the archive can give again all that the stream has read.
func (s *stream) readableFrom() (unit.Height, error) {
	a := s.index.archive
	first, err := a.WholeFrom(s == s.index.orders)
	if err != nil || s != s.index.orders {
		return first, err
	}
	// The index may be older than the archive, whose book may have skipped blocks that the index has read.
	for h := min(s.height, a.Height()); h >= first; h-- {
		held, err := a.Holds(archive.Terms, h)
		if err != nil {
			return 0, err
		}
		if held || s.hasMissed(h) {
			continue
		}
		_, _, err = s.fetch(h)
		if notKept(err) || errors.Is(err, archive.ErrNotYet) {
			return h + 1, nil
		} else if err != nil {
			return 0, err
		}
	}
	return first, nil
}

func (p *progress) hasMissed(h unit.Height) bool {
	return slices.ContainsFunc(p.holes, func(missed hole) bool { return missed.low <= h && h <= missed.high })
}

// turningPoint returns the stream's progress as it was before a whole minute, and that minute. No segment spans two
// minutes. The minute is the first, from about since on, after which the archive has all that the stream needs.
func (s *stream) turningPoint(since unit.Time) (p progress, cut unit.Time, err error) {
	a := s.index.archive
	if s.height > a.Height()+s.index.genesis.Rules.Blocks(archive.MaxUnsaved) {
		return s.progress, endOfTime, nil // The archive has been replaced by one that lacks these blocks.
	}
	first, err := s.readableFrom()
	if err != nil {
		return p, 0, err
	}
	return s.turningPointFrom(first, since)
}

// turningPointFrom is turningPoint for an archive that has all that is needed from the height first on.
func (s *stream) turningPointFrom(first unit.Height, since unit.Time) (p progress, cut unit.Time, err error) {
	a := s.index.archive
	since = max(since, s.index.floors.Load().lasting)
	if first == 1 && since <= s.first {
		return progress{}, 0, nil
	}
	from, err := s.searchBefore(first, since)
	var last *archive.Record // the last block so far that is not empty
	for h := from; err == nil && h <= min(s.height, a.Height()); h++ {
		var r *archive.Record
		r, err = a.Block(h)
		if err != nil || r.Empty() {
			continue
		}
		cut = truncate(r.Time, minute)
		if last != nil && last.Time < cut && cut >= since {
			return s.progress.before(last, cut), cut, nil
		}
		last = r
	}
	if notKept(err) { // It has been pruned meanwhile.
		err = nil
	}
	return s.progress, endOfTime, err
}

// searchBefore returns a height from first on. It is that of a block before a time, if there is one, and near the last such.
func (s *stream) searchBefore(first unit.Height, at unit.Time) (unit.Height, error) {
	low, high := first, s.index.archive.Height()
	for low+1 < high {
		middle := low + (high-low)/2
		r, err := s.index.archive.Block(middle)
		if err != nil {
			return low, err
		}
		if !r.Empty() && r.Time < at { // The time of an empty block is not the exchange's.
			low = middle
		} else {
			high = middle
		}
	}
	return low, nil
}

// before is p as it was after the block of record last, which is the last before the time cut.
func (p progress) before(last *archive.Record, cut unit.Time) progress {
	earlier := progress{height: last.Height, first: min(p.first, last.Time), time: last.Time, root: last.Header.Ledger}
	for _, h := range p.holes {
		if h.From < cut {
			h.To, h.high = min(h.To, cut-1), min(h.high, last.Height)
			if h.high < h.low {
				h.low, h.high = 0, 0
			}
			earlier.holes = append(earlier.holes, h)
		}
	}
	for _, h := range p.unfilledGaps {
		if h.From < cut {
			h.To = min(h.To, cut-1)
			earlier.unfilledGaps = append(earlier.unfilledGaps, h)
		}
	}
	return earlier
}

// deleteFrom deletes the entries of one kind from a whole minute on, and any candle that reaches into that time.
func (s *stream) deleteFrom(b *kv.Batch, k kind, cut unit.Time) error {
	if i := slices.IndexFunc(grains, func(g grain) bool { return g.kind == k }); i >= 0 {
		cut = truncate(cut, grains[i].span)
	}
	for epoch := range s.epochs(k, cut) {
		start, end := k.keysOf(epoch)
		var err error
		if epoch >= cut {
			err = b.DeleteRange(start, end, nil)
		} else {
			err = s.index.deleteEndsOfSeries(b, k, epoch, cut)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteEndsOfSeries deletes from each series of one kind what it has in an epoch from the time cut on.
func (x *Index) deleteEndsOfSeries(b *kv.Batch, k kind, epoch, cut unit.Time) error {
	start, end := k.keysOf(epoch)
	keys, err := x.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nameDamage(err)
	}
	for found := keys.First(); found && err == nil; {
		one := series{k, unit.Address(keys.Key()[len(start):])}
		after := append(one.appendKey(nil, epoch+k.table().epoch-1), 0)
		err = errors.Join(b.DeleteRange(one.appendKey(nil, cut), after, nil), trimBundle(b, keys, one, cut))
		found = keys.SeekGE(after)
	}
	return nameDamage(errors.Join(err, keys.Close()))
}

// restartCandles makes each market's candles of the hour and of the day of cut from the shorter ones before it.
func (x *Index) restartCandles(b *kv.Batch, cut unit.Time) error {
	for m := range x.markets() {
		var sum Candle
		for i := len(grains) - 1; i > 0; i-- {
			shorter, longer := grains[i], grains[i-1]
			sum.Start = truncate(cut, longer.span)
			for at := sum.Start; at+shorter.span <= cut; at += shorter.span {
				if err := x.mergeStored(&sum, inMarket(shorter.kind, unit.Market(m)).appendKey(nil, at)); err != nil {
					return err
				}
			}
			if sum.Trades == 0 {
				continue
			}
			if err := b.Set(inMarket(longer.kind, unit.Market(m)).appendKey(nil, sum.Start), sum.encode(), nil); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *Index) mergeStored(sum *Candle, key []byte) error {
	stored, err := x.get(key)
	if err != nil || stored == nil {
		return err
	}
	var c Candle
	if err := c.decode(stored); err != nil {
		return err
	}
	sum.merge(&c)
	return nil
}
