package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// FuzzRecords reads the same bytes back from disk as a block and as its outcomes.
func FuzzRecords(f *testing.F) {
	a, err := Open("data", Options{FS: vfs.NewMem()})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = a.Close() })
	record := &Record{Height: 1, Commit: []byte("commit"), RawHeader: new(block.Header).Append(nil), Fills: make([]block.Fill, 2)}
	if err := a.ledgerStore.write(record.put); err != nil {
		f.Fatal(err)
	}
	saved, err := a.ledgerStore.get(numbered(blockSpace, record.Height))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(saved)
	f.Add((&Outcomes{Height: 1, Statements: []block.Statement{{Outcomes: make([]block.Outcome, 2)}}}).bytes())
	f.Add(wire.AppendList(wire.AppendUint(nil, uint8(0)), make([]block.Level, 1)))
	f.Fuzz(func(t *testing.T, value []byte) {
		if a.ledgerStore.write(func(b *batch) { b.put(numbered(blockSpace, record.Height), value) }) != nil ||
			a.bookStore.write(func(b *batch) {
				b.put(partKey(bookSpace, record.Height, statementsPart), value)
				b.put(partKey(bookSpace, record.Height, restPart), value)
				b.put(partKey(fetchedSpace, record.Height, statementsPart), value)
			}) != nil {
			t.Fatal("cannot write")
		}
		if r, err := a.readBlock(record.Height); err == nil && r.FillTree().Len() != len(r.Fills) {
			t.Errorf("cannot prove the fills of %x", value)
		}
		if r, err := DecodeRecord(record.Height, value); err == nil && r.Matches(make([]byte, 32)) {
			t.Errorf("%x passes for a block that it is not", value)
		}
		if o, err := a.readFetched(record.Height); err == nil && o.decode() == nil && o.StatementTree().Len() != len(o.Statements) {
			t.Errorf("cannot prove the fetched statements of %x", value)
		}
		if b, err := a.readBook(record.Height); err == nil && b.StatementTree().Len() != len(b.Statements) {
			t.Errorf("cannot prove the statements of %x", value)
		}
	})
}
