package record

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// FuzzEntry checks that an entry which is read can be written and read again.
func FuzzEntry(f *testing.F) {
	tagged := func(e Entry) []byte { return e.Append([]byte{e.tag()}) }
	read := func(b []byte) (Entry, error) {
		return readEntry(bufio.NewReader(bytes.NewReader(wire.AppendBytes(nil, b))))
	}
	for _, newEntry := range entryOfTag {
		f.Add(tagged(newEntry()))
	}
	f.Add(tagged(&Delivery{1, 2, 3, []HeldFill{{block.Fill{Size: 4}, 5, true, false}}, []block.Statement{{First: 6}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		e, err := read(b)
		if err != nil {
			return
		}
		if again, err := read(tagged(e)); err != nil || !reflect.DeepEqual(again, e) {
			t.Errorf("%+v came back as %+v, %v", e, again, err)
		}
	})
}
