package block

import (
	"bytes"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// BookDigests commit a block to those results of its match that are neither in its body nor under its header's roots.
// A node that has missed them can therefore take them from any one peer. Only the witnesses vouch for them.
// They are zero in a reset, and in a block of protocol 1.
type BookDigests struct {
	Terms   unit.Hash // of the terms of the outcomes' orders, and the changes of depth
	Endings unit.Hash // of the finished orders
}

// A body's digests end the byte string that begins with its Closed bits, because clients of protocol 1 would refuse a
// new field. They are followed by digestsMark, in which that string cannot otherwise end.
const digestsMark = "\x00\x00\x00"

// DigestsBytes is how much of that string the digests take.
const DigestsBytes = 2*len(unit.Hash{}) + len(digestsMark)

// joinTo returns the string with d at its end, or as it is if d is zero.
func (d *BookDigests) joinTo(front []byte) []byte {
	if *d == (BookDigests{}) {
		return front
	}
	return slices.Concat(front, d.Terms[:], d.Endings[:], []byte(digestsMark))
}

// cutFrom undoes joinTo: it sets d, and returns the rest of the string.
func (d *BookDigests) cutFrom(joined []byte, r *wire.Reader) (front []byte) {
	*d = BookDigests{}
	start := len(joined) - DigestsBytes
	if start < 0 || !bytes.HasSuffix(joined, []byte(digestsMark)) {
		return joined
	}
	d.Terms = unit.Hash(joined[start:])
	d.Endings = unit.Hash(joined[start+len(d.Terms):])
	if *d == (BookDigests{}) {
		r.Fail("the book's digests are zero, and so should be left out")
	}
	return joined[:start]
}
