package book

// This file lets a checkpoint leave out the orders that earlier ones have, which are its bases. The first is whole, and
// each of the others is a delta on those before it. So an order's evidence is written once between two whole checkpoints.
//
// Most resting orders are minutes old, and nearly all of their bytes are signatures and hashes. An order changes only
// in its sizes and its visibility: any other change makes it arrive anew. So of an order that had arrived by the time
// of a base, a delta has just the ID and those. A delta is for a node's own disk. Peers compare whole checkpoints.

import (
	"bytes"
	"cmp"
	"io"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// MaxBases is how many a delta may have.
	MaxBases = 16
	// keptFrame stands in a delta for an orderFrame of its first base, and each kind below it for one of the next base.
	// They are clear of those of a whole checkpoint.
	keptFrame = 127
)

func isKept(kind byte) bool { return keptFrame-MaxBases < kind && kind <= keptFrame }

// Arrivals is how many orders had ever arrived in the checkpoint's book.
func (c *Checkpoint) Arrivals() uint64 { return c.head.arrivals }

func (c *Checkpoint) appendKept(f []byte, r ref) []byte {
	was := c.sizesOf(r)
	return wire.AppendUint(wire.AppendInt(wire.AppendInt(f, was.size), was.size-was.left), was.visibility)
}

// readKept makes an orderFrame of f, which has the order's ID.
func (d *frameDecoder) readKept(f *frame, r *wire.Reader) {
	if r.Err() != nil {
		return
	}
	var old *frame
	if base := int(keptFrame - f.kind); base < len(d.bases) {
		old = d.bases[base].find(*d.account, f.order.ID)
	}
	if old == nil {
		r.Fail("order %d is not in the base", f.order.ID)
		return
	}
	f.kind, f.order, f.arrival = orderFrame, old.order, old.arrival
	f.order.Size = wire.Int[unit.Lots](r)
	f.order.Left = f.order.Size - wire.Int[unit.Lots](r)
	f.order.Visibility = wire.UpTo(r, Hidden)
	if f.arrival > d.head.arrivals {
		r.Fail("the base is the later checkpoint")
	}
	d.keepEvidence(f, old.order.Evidence, r)
}

// A baseReader goes once through the orders of a base, which another goroutine decodes.
type baseReader struct {
	decoder *frameDecoder
	group   *frameGroup // being read, or nil
	next    int         // of its frames
	account unit.Address
}

func newBaseReader(r io.Reader) *baseReader {
	b := &baseReader{decoder: newFrameDecoder(r)}
	b.decoder.isBase = true
	go b.decoder.run()
	return b
}

// find passes over all that comes before an order. It returns nil if the base lacks it. The frame lasts until the next call.
func (b *baseReader) find(account unit.Address, id unit.ID) *frame {
	for f := b.nextFrame(); f != nil; f = b.nextFrame() {
		switch f.kind {
		case accountFrame:
			b.account = f.note.account
		case orderFrame:
			switch cmp.Or(bytes.Compare(b.account[:], account[:]), cmp.Compare(f.order.ID, id)) {
			case 0:
				return f
			case 1:
				return nil
			}
		}
	}
	return nil
}

func (b *baseReader) nextFrame() *frame {
	for b.group == nil || b.next == len(b.group.frames) {
		if b.group != nil {
			b.decoder.spare <- b.group
		}
		if b.group, b.next = <-b.decoder.decoded, 0; b.group == nil {
			return nil
		}
	}
	b.next++
	return &b.group.frames[b.next-1]
}

// finish reads the base to its end, and so ends the other goroutine.
func (b *baseReader) finish() error {
	for f := b.nextFrame(); f != nil; {
		f = b.nextFrame()
	}
	return b.decoder.err
}
