package ledger_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// FuzzCheckHeader certifies whatever header decodes. Voters must refuse it
// unless it differs only in what the witnesses vouch for.
func FuzzCheckHeader(f *testing.F) {
	c, r := busyBlock(f)
	f.Add(r.Header.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := wire.Decode[block.Header](data)
		if err != nil {
			return
		}
		_, err = c.vote(*header, r.Body)
		header.Body, header.Statements, header.Book = r.Header.Body, r.Header.Statements, r.Header.Book
		if (err == nil) != (*header == r.Header) {
			t.Errorf("verdict %v on %+v", err, header)
		}
	})
}

// FuzzLoad puts one record among a busy ledger's. If that changes the records,
// it must fail to load or change the root.
func FuzzLoad(f *testing.F) {
	_, r := busyBlock(f)
	honest := map[string][]byte{}
	r.State.Changes(nil, func(key, value []byte) {
		honest[string(key)] = slices.Clone(value)
		f.Add(slices.Clone(key), slices.Clone(value))
	})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		records := maps.Clone(honest)
		records[string(key)] = value
		state, err := ledger.Load(r.State.Genesis(), func(yield func(key, value []byte) bool) {
			for key, value := range records {
				if !yield([]byte(key), value) {
					return
				}
			}
		})
		if same := maps.EqualFunc(records, honest, slices.Equal); same != (err == nil && state.Root() == r.State.Root()) {
			t.Errorf("record %x of %x, unchanged: %v, loads with error %v", key, value, same, err)
		}
	})
}

// The number of order records sets how many the next block reviews, and the root does not cover it.
func TestARepeatedRecordChangesNothingInALoadedLedger(t *testing.T) {
	_, r := busyBlock(t)
	state, err := ledger.Load(r.State.Genesis(), func(yield func(key, value []byte) bool) {
		for range 2 {
			r.State.Changes(nil, func(key, value []byte) { yield(key, value) })
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if state.Root() != r.State.Root() || state.Records() != r.State.Records() {
		t.Errorf("it has %d records, and the true ledger %d", state.Records(), r.State.Records())
	}
}

func TestRootOfAgreesWithTheLedger(t *testing.T) {
	_, r := busyBlock(t)
	root, err := ledger.RootOf(r.State.Genesis(), func(yield func(key, value []byte) bool) {
		r.State.Changes(nil, func(key, value []byte) { yield(key, value) })
	})
	if err != nil || root != r.State.Root() {
		t.Errorf("the records give %v and the error %v, but the root is %v", root, err, r.State.Root())
	}
}
