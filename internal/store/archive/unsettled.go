package archive

// This file notes which items of the past are known to be here or not to be needed, so that a start need not look again.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Span is the numbers from Low to High, both included.
type Span struct{ Low, High uint64 }

// Append encodes s.
func (s *Span) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, s.Low), s.High) }

// Read decodes s.
func (s *Span) Read(r *wire.Reader) { s.Low, s.High = wire.Uint[uint64](r), wire.Uint[uint64](r) }

// Spans is a set of numbers from 1 on, in rising order. No method changes it.
type Spans []Span

// Everything has every number.
func Everything() Spans { return Spans{{1, math.MaxInt64}} }

// UpTo is the span that ends with the highest number up to top, or zero.
func (all Spans) UpTo(top uint64) Span {
	above := sort.Search(len(all), func(i int) bool { return all[i].Low > top })
	if above == 0 {
		return Span{}
	}
	return Span{all[above-1].Low, min(all[above-1].High, top)}
}

// Within has only the numbers that are in a span.
func (all Spans) Within(bounds Span) (some Spans) {
	for _, s := range all {
		if s = (Span{max(s.Low, bounds.Low), min(s.High, bounds.High)}); s.Low <= s.High {
			some = append(some, s)
		}
	}
	return some
}

// Without lacks the numbers from low to high.
func (all Spans) Without(low, high uint64) Spans {
	return slices.Concat(all.Within(Span{1, low - 1}), all.Within(Span{max(low, high+1), math.MaxInt64}))
}

func (all Spans) count() (numbers uint64) {
	for _, s := range all {
		numbers += s.High - s.Low + 1
	}
	return numbers
}

// maxNotedSpans bounds a note. The lowest spans are joined, which costs only a longer look at the next start.
const maxNotedSpans = 1024

// unsettledKey holds the number below the first span, and then the spans. a55afadd wrote and reads only that number.
func unsettledKey(part Part) []byte { return []byte{metaSpace, 's', byte(part)} }

// notingStores are those that have a part's note. A store whose log is damaged loses its newest writes
// without a word, and must then lose the note with them. So it is in each store on which the part depends.
func (a *Archive) notingStores(part Part) []*store {
	if part >= Statements {
		return []*store{a.ledgerStore, a.bookStore}
	}
	return []*store{a.ledgerStore}
}

// Unsettled has every number whose item of a part may be lacking, as last given to SetUnsettled. Its last span has no end.
func (a *Archive) Unsettled(part Part) (widest Spans, err error) {
	for _, s := range a.notingStores(part) {
		value, err := s.get(unsettledKey(part))
		if err != nil {
			return nil, fmt.Errorf("archive: which %v are lacking: %w", part, err)
		}
		below, length := binary.Uvarint(value)
		noted := Everything()
		if spans := wire.List[Span](wire.NewReader(value[max(length, 0):]), maxNotedSpans); len(spans) > 0 {
			noted = spans
		} else if part == Receipts || part == Headers || !a.hasPassedOver() {
			noted = noted.Without(1, below)
		}
		if noted.count() > widest.count() {
			widest = noted
		}
	}
	return widest, nil
}

// hasPassedOver reports whether a note without spans may cover items that are lacking. Its writer listed those apart.
func (a *Archive) hasPassedOver() bool {
	_, hasGap, gapErr := a.Gap()
	forgone, err := a.bookStore.lastHeight(forgoneSpace)
	return hasGap || forgone != 0 || errors.Join(gapErr, err) != nil
}

// SetUnsettled first makes durable all that has been published, since that may be why an item is settled.
func (a *Archive) SetUnsettled(part Part, spans Spans) error {
	if extra := len(spans) - maxNotedSpans; extra > 0 {
		spans = append(Spans{{spans[0].Low, spans[extra].High}}, spans[extra+1:]...)
	}
	err := a.SyncBooks()
	for _, s := range a.notingStores(part) {
		if err == nil {
			err = s.write(func(b *batch) {
				b.put(unsettledKey(part), wire.AppendList(binary.AppendUvarint(nil, spans[0].Low-1), spans))
			})
		}
	}
	return err
}

// SettledTo is the number up to which no item of a part is unsettled.
func (a *Archive) SettledTo(part Part) (uint64, error) {
	unsettled, err := a.Unsettled(part)
	if err != nil {
		return 0, err
	}
	return unsettled[0].Low - 1, nil
}
