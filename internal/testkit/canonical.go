package testkit

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Canonical is the body of a decoder's fuzz target: b either fails to decode
// as a T, or is the one encoding of that T.
func Canonical[T any, P wire.Item[T]](t testing.TB, b []byte) {
	if m, err := wire.Decode[T, P](b); err == nil && !bytes.Equal(P(m).Append(nil), b) {
		t.Errorf("%T has two encodings", m)
	}
}
