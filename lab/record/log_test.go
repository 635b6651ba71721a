package record

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTheLogGivesBackEveryEntryAndReportsATornOne(t *testing.T) {
	want := []Entry{
		&Sent{1, 2, 3, 4, 5, 6, true, []byte{7}, unit.Address{8}, 12, 9, []envelope.Action{{Kind: envelope.Cancel, Target: 10}, {Kind: envelope.CancelAll}}, true, 11},
		&Receipts{1, 2, []Receipt{{3, refusal.Overloaded}}},
		&Commit{1, 2, 3, &block.Header{Height: 3}, []byte{4}, [][]byte{{5}, {6}}},
		&Commit{1, 2, 4, nil, []byte{5}, nil},
		&Delivery{1, 2, 3, []HeldFill{{block.Fill{Size: 4}, 5, true, false}}, []block.Statement{{First: 6, Outcomes: []block.Outcome{{ID: 7}}}}},
		&Gap{1, 2, 3, 4, 5, true},
		&Failover{1, 2, 3, 4, NoBlocks, 5, "six"},
		&Forgery{1, 2, 3, "four", []byte{5}},
	}
	run := &Run{Dir: t.TempDir()}
	w, err := newWriter(run.Dir, manifest{})
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range want {
		w.Add(e)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	read := func() (got []Entry, failure error) {
		for e, err := range run.Entries() {
			if failure = err; err == nil {
				got = append(got, e)
			}
		}
		return got, failure
	}
	if got, err := read(); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, %v", got, err)
	}

	path := filepath.Join(run.Dir, clientsFile)
	readAs := func(contents []byte) ([]Entry, error) {
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
		return read()
	}
	packed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for size := len(packed) - 1; size > 0; size-- {
		if got, err := readAs(packed[:size]); err == nil || len(got) > 0 && !reflect.DeepEqual(got, want[:len(got)]) {
			t.Errorf("the log's first %d bytes gave %v and error %v", size, got, err)
		}
	}
	plain, err := listUnpacker.DecodeAll(packed, nil)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := readAs(listPacker.EncodeAll(plain[:len(plain)-1], nil)); err == nil || len(got) != len(want)-1 {
		t.Errorf("a log with a torn entry gave %d entries and error %v", len(got), err)
	}
}
