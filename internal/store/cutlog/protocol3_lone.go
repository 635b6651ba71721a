package cutlog

// This file writes cuts as release a55afadd reads them, each in a file of its own. A network may go back to that release
// for as long as it has protocol 3.

import (
	"slices"
	"strconv"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// WriteLoneCuts gives each cut above a height such a file, unless it has one. The log must be closed afterwards.
// The next start frees those files with their cuts.
func (l *Log) WriteLoneCuts(above unit.Height) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	records, lastName := slices.Clone(l.cuts[l.firstAbove(above):]), 0
	for _, s := range l.segments {
		if number, err := strconv.Atoi(s.name); err == nil {
			lastName = max(lastName, number)
		}
	}
	l.mu.Unlock()
	for _, r := range records {
		hasFile := func(other *record) bool {
			return other.in.isLoneCut() && other.label == r.label && len(r.entries) > 0 && other.lists(r.entries[0].hash)
		}
		if slices.ContainsFunc(records, hasFile) {
			continue
		}
		lastName++
		if err := l.writeLoneCut(&segment{name: strconv.Itoa(lastName)}, r.label, l.read(placesOf([]*record{r}))); err != nil {
			return err
		}
	}
	return nil
}

func (r *record) lists(hash unit.Hash) bool {
	return slices.ContainsFunc(r.entries, func(e entry) bool { return e.hash == hash })
}

func (l *Log) writeLoneCut(file *segment, of label, batches []*lane.Batch) error {
	t, parts := &table{label: of}, [][]byte{nil}
	for _, b := range batches {
		t.rows, parts = append(t.rows, row{hash: b.Hash, length: len(b.Raw)}), append(parts, b.Raw)
	}
	parts[0] = file.head(t)
	draft, err := durable.NewDraftOn(l.disk, l.path(file))
	if err != nil {
		return err
	}
	defer draft.Close()
	if _, err := draft.Write(slices.Concat(parts...)); err != nil {
		return err
	}
	return draft.Commit()
}
