package history

// This file finds the finished orders with a client ID or an ID, among the millions that a busy account has.
//
// There are too many orders for a key each. So each stored chunk of orders has a Bloom filter of its client IDs, in a series
// of its own, at two bytes a name. A search reads the filters, and only those chunks that may have the name.
// Chunks that were stored before the index kept filters are searched as bytes, which needs no decoding.
//
// An ID says when its order was signed, and nearly all orders end soon after that. So a search by ID reads the chunks of that
// time, and only the few orders that live longer have their IDs in the filters too.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// nameFilter has so many bits for each name. Its encoding is that of Pebble's own tables, and so does not change.
const nameFilter = bloom.FilterPolicy(16)

// maxSkimmedBytes bounds the filters and chunks of one series that a search looks at. As filters, that is over 100 million orders.
const maxSkimmedBytes = 256 << 20

// longLife is how long after its signing an order must end, for its ID to be in a filter.
const longLife = minute

// An idRange is count IDs from first.
type idRange struct{ first, count unit.ID }

// nameOfID is an ID as a key of a filter. If a client ID happens to equal it, a search only reads one chunk more.
func nameOfID(id unit.ID) (name unit.ClientID) {
	binary.BigEndian.PutUint64(name[:], uint64(id))
	return name
}

// filterKinds has the kind of the filters for each kind of chunk that has them.
var filterKinds = map[kind]kind{filledOrders: filledNames, unfilledOrders: unfilledNames}

// filteredFromKey holds the time from which every chunk of orders that needs a filter has one. It is stored with each segment.
func (s *stream) filteredFromKey() []byte { return metaKey("filtered/" + s.name) }

// loadFilteredFrom follows the loading of the stream's progress. An index without the key has no filters yet.
func (s *stream) loadFilteredFrom() error {
	s.filteredFrom = s.time + 1
	value, err := s.index.get(s.filteredFromKey())
	if value == nil {
		return err
	}
	r := wire.NewReader(value)
	s.filteredFrom = wire.Int[unit.Time](r)
	if err := r.Close(); err != nil {
		return fmt.Errorf("%w: the start of its filters is %w", errUnfit, err)
	}
	return nil
}

func newFilterWriter() pebble.FilterWriter { return nameFilter.NewWriter(pebble.TableFilter) }

// putFilter adds the filter of a chunk that starts at that time, if the chunk needs one.
func putFilter(b *kv.Batch, filter pebble.FilterWriter, s series, start unit.Time, c *chunk) error {
	filters, isFiltered := filterKinds[s.kind]
	if !isFiltered || len(c.names) == 0 {
		return nil
	}
	for i := range c.names {
		filter.AddKey(c.names[i][:])
	}
	return b.Set(series{filters, s.subject}.appendKey(nil, start), filter.Finish(wire.AppendInt(nil, start)), nil)
}

// mayHaveName reports whether a chunk or an entry can have an order that w asks for.
func (w *window) mayHaveName(encoded []byte) bool {
	return w.name == (unit.ClientID{}) || bytes.Contains(encoded, w.name[:])
}

// mayHaveID reports whether an entry is an order with an ID that w asks for, if w asks for any.
func (w *window) mayHaveID(e entry) bool {
	if w.ids.count == 0 {
		return true
	}
	id := readID(wire.NewReader(e.payload), e.Place)
	return id >= w.ids.first && id-w.ids.first < w.ids.count
}

// filterKeys lists what a search looks for in the filters, and gives the time from which they are sure to have it.
func (v *view) filterKeys(w window) (keys []unit.ClientID, from unit.Time) {
	if w.ids.count == 0 {
		return []unit.ClientID{w.name}, v.filteredFrom
	}
	for i := range w.ids.count {
		keys = append(keys, nameOfID(w.ids.first+i))
	}
	lastSigned := (min(w.ids.first, unit.MaxID) + w.ids.count).Time()
	return keys, max(v.filteredFrom, lastSigned+longLife)
}

// walkFiltered is walk for a window with a name or with IDs. It leaves out most chunks that have no such order.
func (v *view) walkFiltered(s series, w window, visit func(chunk []byte) bool) error {
	chunks, err := v.store.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	defer chunks.Close()

	keys, filteredFrom := v.filterKeys(w)
	skimmed, going := 0, true
	var readErr error
	visitChunk := func(chunk []byte) bool {
		skimmed += len(chunk)
		going = visit(chunk)
		return going && skimmed <= maxSkimmedBytes
	}
	visitFilter := func(value []byte) bool {
		skimmed += len(value)
		r := wire.NewReader(value)
		start := wire.Int[unit.Time](r)
		mayHave := func(key unit.ClientID) bool { return nameFilter.MayContain(pebble.TableFilter, r.Rest(), key[:]) }
		if !slices.ContainsFunc(keys, mayHave) {
			return skimmed <= maxSkimmedBytes
		}
		// The chunk can be absent, where a damaged index was salvaged. That time is then a gap.
		var goesOn bool
		goesOn, readErr = v.walkEpoch(chunks, s, window{from: start, to: start}, visitChunk)
		return goesOn
	}

	filtered, older := w, w
	filtered.from = max(w.from, filteredFrom)
	older.to = min(w.to, filteredFrom-1)
	walkNewer := func() error {
		err := v.walk(series{filterKinds[s.kind], s.subject}, filtered, visitFilter)
		return cmp.Or(err, readErr)
	}
	walkOlder := func() error { return v.walk(s, older, visitChunk) }
	first, second := walkNewer, walkOlder
	if w.oldest {
		first, second = walkOlder, walkNewer
	}
	err = first()
	if err == nil && going && skimmed <= maxSkimmedBytes {
		err = second()
	}
	if err == nil && going && skimmed > maxSkimmedBytes {
		return errTooManyOrders
	}
	return err
}
