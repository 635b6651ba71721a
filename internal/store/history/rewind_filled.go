package history

// This file takes the stream of orders further back than its outcomes reach. The archive keeps the endings of filled
// orders for as long as their blocks, so those can be indexed anew. The unfilled orders of that time stay as they are.

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rewindFilled follows a rewind of the stream of orders, and is one write as that is.
func (s *stream) rewindFilled() error {
	if s.height == 0 || s.height > s.index.archive.Height() {
		return nil
	}
	if err := s.seal(); err != nil {
		return err
	}
	first, err := s.endingsFrom()
	if err != nil {
		return err
	}
	p, cut, err := s.turningPointFrom(first, 0)
	if err != nil || p.height >= s.height {
		return err
	}
	p.unfilledGaps = s.unfilledGaps
	for _, h := range s.holes {
		if from, to := max(h.From, cut), min(h.To, s.time); h.Cause == Missed && from <= to {
			p.noteUnfilledGap(Gap{from, to, Missed}, s.index.floors.Load().fleeting)
		}
	}
	b := s.index.db.NewBatch()
	defer b.Close()
	for _, k := range []kind{filledOrders, twapOrders, filledNames} {
		if err := s.deleteFrom(b, k, cut); err != nil {
			return err
		}
	}
	if err := s.putUnfilledFrom(b, max(s.unfilledFrom, s.time+1)); err != nil {
		return err
	}
	return s.commitRewind(b, p)
}

// endingsFrom is the height from which the archive gives the endings of every block that the stream has read.
// It reads them all, since a reference does not show that the cold store has one.
func (s *stream) endingsFrom() (unit.Height, error) {
	a := s.index.archive
	first, err := a.WholeFrom(false)
	if err != nil {
		return 0, err
	}
	for h := s.height; h >= max(first, 1); h-- {
		record, err := a.Block(h)
		if err == nil && !record.Empty() {
			_, err = a.Endings(record)
		}
		if err != nil && !notKept(err) {
			return 0, err
		} else if err != nil && !s.hasMissed(h) {
			return h + 1, nil
		}
	}
	return first, nil
}

func (s *stream) unfilledFromKey() []byte { return metaKey("unfilled from/" + s.name) }

func (s *stream) putUnfilledFrom(b *kv.Batch, from unit.Time) error {
	return b.Set(s.unfilledFromKey(), binary.AppendVarint(nil, int64(from)), nil)
}

func (s *stream) loadUnfilledFrom() error {
	value, err := s.index.get(s.unfilledFromKey())
	from, _ := binary.Varint(value)
	s.unfilledFrom = unit.Time(from)
	return err
}
