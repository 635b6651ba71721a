// Package wiretest checks the properties that every wire encoding must have.
package wiretest

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// RoundTrip checks that v decodes to itself, and that neither a part of its
// encoding nor a longer one decodes at all.
func RoundTrip[T any, P wire.Item[T]](t *testing.T, v T) {
	t.Helper()
	encoded := P(&v).Append(nil)
	got, err := wire.Decode[T, P](encoded)
	if err != nil || !reflect.DeepEqual(*got, v) {
		t.Fatalf("%+v came back as %+v, %v", v, got, err)
	}
	for n := range encoded {
		if _, err := wire.Decode[T, P](encoded[:n]); !errors.Is(err, wire.ErrMalformed) {
			t.Fatalf("%d of the %d bytes of %+v: %v", n, len(encoded), v, err)
		}
	}
	if _, err := wire.Decode[T, P](append(encoded, 0)); !errors.Is(err, wire.ErrMalformed) {
		t.Fatalf("%+v and one more byte: %v", v, err)
	}
}

// Fuzz checks that no input panics T's decoder, and that an input that it
// accepts is the one encoding of its value.
func Fuzz[T any, P wire.Item[T]](f *testing.F, seeds ...T) {
	for i := range seeds {
		f.Add(P(&seeds[i]).Append(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		v, err := wire.Decode[T, P](input)
		if err != nil {
			return
		}
		if again := P(v).Append(nil); !bytes.Equal(again, input) {
			t.Fatalf("%x decodes to %+v, whose encoding is %x", input, *v, again)
		}
	})
}
