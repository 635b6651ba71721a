package archive

// This file lists the heights of which a cold store has lost something, so that they can be fetched again.

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LostFiles lists those that the cold store has been found to have lost, in whole or in part. It reads no disk.
func (a *Archive) LostFiles() (all []volume.Sealed) {
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		all = append(all, c.volumes.Lost()...)
	}
	return all
}

// LostHeights gives, lowest first, the runs of heights whose item of Blocks or Endings still refers to a lost file.
// It does not ask the store.
func (a *Archive) LostHeights(part Part) ([]Gap, error) {
	s, c := a.ledgerStore, a.ledgerStore.classOf([]byte{blockSpace})
	if part == Endings {
		s, c = a.bookStore, a.bookStore.classOf([]byte{endingsSpace})
	}
	var runs []Gap
	for _, file := range c.volumes.Lost() {
		for _, space := range c.spaces {
			err := s.scan(space, func(it *pebble.Iterator) {
				for it.SeekGE(numbered(space, file.Low)); it.Valid() && uint64(heightOf(it.Key())) <= file.High; it.Next() {
					if h := heightOf(it.Key()); file.Holds(it.Value()) {
						runs = appendRun(runs, h, h)
					}
				}
			})
			if err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(runs, func(a, b Gap) int { return cmp.Compare(a.From, b.From) })
	var joined []Gap
	for _, run := range runs {
		joined = appendRun(joined, run.From, run.To)
	}
	return joined, nil
}

// appendRun joins a run to the last one if it begins within that, or just after it.
func appendRun(runs []Gap, from, to unit.Height) []Gap {
	if last := len(runs) - 1; last >= 0 && runs[last].From <= from && from <= runs[last].To+1 {
		runs[last].To = max(runs[last].To, to)
		return runs
	}
	return append(runs, Gap{from, to})
}
